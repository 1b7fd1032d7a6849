/** The columnar segment format, replica store and compaction. */
@NullMarked
package dev.cohash.storage;

import org.jspecify.annotations.NullMarked;
