/** Reads the rows of one table of a partition, across its segments. */
@NullMarked
package dev.cohash.storage.table;

import org.jspecify.annotations.NullMarked;
