package dev.cohash.engine.partition;

import dev.cohash.common.vector.Batch;

/**
 * A function from keys to ranges. Keys of one type that are not distinct in SQL have the same
 * range, in every process and vector encoding. Immutable.
 */
public sealed interface Partitioner permits HashPartitioner, RangePartitioner {
  int getRangeCount();

  /** Returns the range index of each row of {@code keys}. */
  int[] findRanges(Batch keys);
}
