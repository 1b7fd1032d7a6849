package dev.cohash.estimation.bounds;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import java.util.Map;

/** Recognizes the aggregate calls whose result is decided by a few of their input rows. */
public final class ExtremeCalls {
  private static final double QUARTILE_DISTANCE = 0.25;

  private ExtremeCalls() {}

  /** Ignores an extreme of zeros, by which a formula detects NaN. */
  static boolean isExtreme(AggregateCall call) {
    return (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX)
        && RangeEvaluator.evaluateRange(call.arguments().getFirst(), Map.of()).getMagnitude() > 0;
  }

  /** Returns whether {@code call} is an extreme, or a percentile beyond a quartile. */
  public static boolean selectsOuterValue(AggregateCall call) {
    return isExtreme(call)
        || Math.abs(QuantileBounder.findFraction(call).orElse(0.5) - 0.5) > QUARTILE_DISTANCE;
  }
}
