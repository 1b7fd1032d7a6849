/** Table scans, with block pruning and lazy decoding. */
@NullMarked
package dev.cohash.engine.scan;

import org.jspecify.annotations.NullMarked;
