package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rounds a quotient to the scale of the column that is compared with it: {@code price > 2.3456} is
 * {@code price > 2.34} for a price in cents. The rounded threshold is computed once per group and
 * has a fixed scale, so each row costs a comparison of longs and not one of BigDecimals.
 */
final class ThresholdRounding {
  private ThresholdRounding() {}

  /** Returns {@code call} with a rounded threshold, if {@code precompute} can provide that. */
  static Optional<Expression> roundThreshold(
      Call call, Function<Expression, Optional<Expression>> precompute) {
    if (!call.function().isComparison()) {
      return Optional.empty();
    }
    Expression first = Expressions.stripLosslessCasts(call.arguments().getFirst());
    Expression second = Expressions.stripLosslessCasts(call.arguments().getLast());
    return hasVariableScale(second)
        ? compareWithRounded(call.function(), first, second, precompute)
        : compareWithRounded(call.function().mirrorComparison(), second, first, precompute);
  }

  private static Optional<Expression> compareWithRounded(
      ScalarFunction comparison,
      Expression value,
      Expression threshold,
      Function<Expression, Optional<Expression>> precompute) {
    ScalarFunction rounding =
        switch (comparison) {
          case GREATER, LESS_OR_EQUAL -> ScalarFunction.FLOOR;
          case LESS, GREATER_OR_EQUAL -> ScalarFunction.CEIL;
          default -> null;
        };
    if (rounding == null || !hasVariableScale(threshold) || hasVariableScale(value)) {
      return Optional.empty();
    }
    int scale = value.type().scale();
    Expression units =
        Call.createCall(
            DataType.createNumeric(DataType.UNSPECIFIED, 0),
            rounding,
            scaleByPowerOfTen(threshold, scale));
    return precompute
        .apply(scaleByPowerOfTen(units, -scale))
        .map(rounded -> Expressions.createComparison(comparison, value, rounded));
  }

  private static Expression scaleByPowerOfTen(Expression value, int exponent) {
    BigDecimal factor = BigDecimal.ONE.movePointRight(exponent);
    return exponent == 0
        ? value
        : Expressions.createArithmetic(
            ScalarFunction.MULTIPLY,
            value,
            new Literal(DataType.createNumeric(DataType.UNSPECIFIED, factor.scale()), factor));
  }

  private static boolean hasVariableScale(Expression expression) {
    return expression.type().kind() == TypeKind.NUMERIC
        && expression.type().scale() == DataType.UNSPECIFIED;
  }
}
