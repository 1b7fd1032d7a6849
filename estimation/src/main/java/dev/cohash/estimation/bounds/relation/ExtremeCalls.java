package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import java.util.Map;
import java.util.OptionalDouble;

/** Recognizes the aggregate calls whose result is decided by a few of their input rows. */
public final class ExtremeCalls {
  private static final double QUARTILE_DISTANCE = 0.25;

  private ExtremeCalls() {}

  /** Ignores an extreme of zeros, by which a formula detects NaN. */
  public static boolean isExtreme(AggregateCall call) {
    return (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX)
        && RangeEvaluator.evaluateRange(call.arguments().getFirst(), Map.of()).getMagnitude() > 0;
  }

  /** Returns whether {@code call} is an extreme, or a percentile beyond a quartile. */
  public static boolean selectsOuterValue(AggregateCall call) {
    return isExtreme(call)
        || Math.abs(ExtremeCalls.findFraction(call).orElse(0.5) - 0.5) > QUARTILE_DISTANCE;
  }

  /**
   * Returns the fraction of a percentile call in ascending order, unless it is NULL or another
   * function.
   */
  public static OptionalDouble findFraction(AggregateCall call) {
    return call.arguments().size() >= 2
            && ConstantEvaluator.evaluateConstant(call.arguments().get(1)) instanceof Number number
        ? OptionalDouble.of(
            number.doubleValue() + (Math.copySign(1, number.doubleValue()) < 0 ? 1 : 0))
        : OptionalDouble.empty();
  }
}
