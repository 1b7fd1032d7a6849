/** One immutable version of a partition: its runs, tables and statistics. */
@NullMarked
package dev.cohash.storage.partition;

import org.jspecify.annotations.NullMarked;
