package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.MINUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;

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
public final class MonthIntervals {
  private static final double DAY_SECONDS = ValueEncoding.getUnit(DataType.DATE);
  private static final double MONTH_SECONDS = 30 * DAY_SECONDS;
  private static final double YEAR_SECONDS = 12 * MONTH_SECONDS;

  private MonthIntervals() {}

  /**
   * An interval of up to {@code magnitude} seconds may have months although its estimate has none.
   * Returns by how much its effect on a time then differs from its encoding: 2 days for each month.
   */
  static Expression boundShiftError(Expression magnitude) {
    return createProduct(countUnits(magnitude, MONTH_SECONDS), createDouble(2 * DAY_SECONDS));
  }

  /**
   * Returns what the years of such an interval add to its field, which is the epoch or the year.
   */
  static Expression boundFieldError(Expression magnitude, boolean isEpoch) {
    return createProduct(
        countUnits(magnitude, YEAR_SECONDS), isEpoch ? createDouble(5.25 * DAY_SECONDS) : ONE);
  }

  private static Expression countUnits(Expression seconds, double unitSeconds) {
    return applyFunction(
        ScalarFunction.FLOOR,
        createQuotient(createGreatest(seconds, ZERO), createDouble(unitSeconds)));
  }

  /** Returns whether {@code expression} is an interval that gets months from a literal. */
  public static boolean hasMonthLiteral(Expression expression) {
    return switch (expression) {
      case Literal literal -> literal.value() instanceof Interval value && value.months() != 0;
      case Call call ->
          call.type().kind() == TypeKind.INTERVAL
              && call.arguments().stream().anyMatch(MonthIntervals::hasMonthLiteral);
      default -> false;
    };
  }

  /** Returns a predicate, never NULL, for whether {@code value} is an interval with months. */
  public static Expression hasMonths(Expression value) {
    if (value instanceof Literal || value.type().kind() != TypeKind.INTERVAL) {
      return toLiteral(hasMonthLiteral(value));
    }
    return isTrue(
        createOr(
            negatePredicate(isEqual(extractField("year", value), ZERO)),
            negatePredicate(isEqual(extractField("month", value), ZERO))));
  }

  /**
   * Returns a predicate, never NULL, for whether {@code value} is an interval whose months, if it
   * has any, may be cancelled by days. The bounds of such a value are open, even if its estimate
   * has no months.
   */
  public static Expression mayHaveMonths(BoundedValue value) {
    return value.estimate().type().kind() == TypeKind.INTERVAL
        ? createOr(
            hasMonths(value.estimate()),
            isTrue(isEqual(value.low(), MINUS_INFINITY)),
            isTrue(isEqual(value.high(), PLUS_INFINITY)))
        : Literal.FALSE;
  }

  /**
   * Opens the bounds of {@code value} where it has months. Days may cancel them in the encoding, so
   * bounds that merge such a value with others would not show that the result may have months.
   */
  public static BoundedValue openForMerging(BoundedValue value) {
    Expression hasMonths = hasMonths(value.estimate());
    return value.replaceBounds(
        selectCase(hasMonths, MINUS_INFINITY, value.low()),
        selectCase(hasMonths, PLUS_INFINITY, value.high()));
  }

  static Expression extractField(String field, Expression interval) {
    return applyFunction(ScalarFunction.EXTRACT, new Literal(DataType.TEXT, field), interval);
  }
}
