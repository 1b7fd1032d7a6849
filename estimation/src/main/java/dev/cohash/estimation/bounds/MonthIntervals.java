package dev.cohash.estimation.bounds;

import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.DoubleExpressions.toLiteral;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;

/**
 * Finds intervals that have months. Their encoding orders them, but tells neither their fields nor
 * how far they move a date, so interval arithmetic does not apply to them.
 */
final class MonthIntervals {
  private MonthIntervals() {}

  /** Returns whether {@code expression} is an interval that gets months from a literal. */
  static boolean hasMonthLiteral(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value() instanceof Interval value && value.months() != 0;
      case Call call ->
          call.type().kind() == TypeKind.INTERVAL
              && call.arguments().stream().anyMatch(MonthIntervals::hasMonthLiteral);
      default -> false;
    };
  }

  /** Returns a predicate, never NULL, for whether {@code value} is an interval with months. */
  static Expression hasMonths(Expression value) {
    if (value instanceof Literal || value.type().kind() != TypeKind.INTERVAL) {
      return toLiteral(hasMonthLiteral(value));
    }
    return isTrue(
        createOr(
            negatePredicate(isEqual(extractField("year", value), ZERO)),
            negatePredicate(isEqual(extractField("month", value), ZERO))));
  }

  static Expression extractField(String field, Expression interval) {
    return applyFunction(ScalarFunction.EXTRACT, new Literal(DataType.TEXT, field), interval);
  }
}
