/** Temporary files for the rows of queries that do not fit in memory. */
@NullMarked
package dev.cohash.storage.spill;

import org.jspecify.annotations.NullMarked;
