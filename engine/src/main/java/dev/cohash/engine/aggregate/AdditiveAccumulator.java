package dev.cohash.engine.aggregate;

import dev.cohash.common.vector.LongVector;

/** An accumulator whose results for disjoint sets of rows add up. */
interface AdditiveAccumulator extends Accumulator {
  /** Adds to the group of each of {@code rows} a result that was computed elsewhere. */
  void addPartialResults(GroupedRows rows, LongVector results);
}
