package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.value.Range;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * The encoded estimate and the bounds of one aggregate call, by group index.
 *
 * @param isUnvalidated holds for a distinct count that may be biased, and for a total without a
 *     term
 */
record CallEstimate(
    IntToDoubleFunction estimates, IntFunction<Range> ranges, IntPredicate isUnvalidated) {
  CallEstimate(IntToDoubleFunction estimates, IntFunction<Range> ranges) {
    this(estimates, ranges, _ -> false);
  }
}
