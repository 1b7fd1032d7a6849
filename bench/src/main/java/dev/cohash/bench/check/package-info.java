/** Compares answers with a reference database. */
@NullMarked
package dev.cohash.bench.check;

import org.jspecify.annotations.NullMarked;
