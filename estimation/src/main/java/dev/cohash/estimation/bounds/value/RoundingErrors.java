package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;

/**
 * Keeps bounds valid although several values of an exact type may have one encoding. A point is
 * encoded as the nearest double, and equal bounds vouch for the estimate. So bounds are widened
 * before arithmetic or a comparison reads them, and wherever they merge values that may differ.
 */
public final class RoundingErrors {
  /** Exceeds the relative error of bounds that were summed as doubles. */
  public static final double SUM_ERROR = 1e-9;

  /** At least 4 units in the last place, which covers an encoding and one operation on it. */
  private static final double ENCODING_ERROR = 0x1p-50;

  /** Below this, a double holds each integer and the sum of any two. */
  private static final double MAX_EXACT_INTEGER = 0x1p52;

  private RoundingErrors() {}

  /** Returns {@code range}, with each end widened that may stand for several values. */
  public static Range widenRange(DataType type, Range range) {
    return range.isEmpty()
        ? range
        : new Range(
            widenEnd(range.low(), getExactLimit(type), -ENCODING_ERROR),
            widenEnd(range.high(), getExactLimit(type), ENCODING_ERROR));
  }

  /**
   * As {@link #widenRange}, for the encodings of seen values. A numeric of many digits may have
   * been rounded to any double, even to 0.
   */
  public static Range widenSeenRange(DataType type, Range range) {
    boolean hasAnyDigits =
        type.kind() == TypeKind.NUMERIC && (!type.hasLongEncoding() || getExactLimit(type) == 0);
    return hasAnyDigits
        ? new Range(
            Math.nextDown(widenEnd(range.low(), 0, -ENCODING_ERROR)),
            Math.nextUp(widenEnd(range.high(), 0, ENCODING_ERROR)))
        : widenRange(type, range);
  }

  /** Returns {@code value}, with each bound widened that may stand for several values. */
  public static BoundedValue widenBounds(BoundedValue value) {
    DataType type = value.estimate().type();
    return value.replaceBounds(
        widenEnd(type, value.low(), -ENCODING_ERROR), widenEnd(type, value.high(), ENCODING_ERROR));
  }

  /** As {@link #widenBounds}, except in the rows in which {@code isExact} holds. */
  public static BoundedValue widenUnless(Expression isExact, BoundedValue value) {
    BoundedValue widened = widenBounds(value);
    return value.replaceBounds(
        selectCase(isExact, value.low(), widened.low()),
        selectCase(isExact, value.high(), widened.high()));
  }

  /** Widens a sum of {@code type}, or a term of it, if it is large enough to absorb other terms. */
  public static BoundedValue widenSummand(DataType type, BoundedValue value) {
    return value.replaceBounds(
        widenEnd(value.low(), getExactLimit(type), -SUM_ERROR),
        widenEnd(value.high(), getExactLimit(type), SUM_ERROR));
  }

  /**
   * Returns bounds of {@code expression} for a test at an exact threshold. They include the nearest
   * values of a fractional type, which arithmetic on doubles misses: {@code 0.3 * 3 < 0.9}.
   */
  public static BoundedValue widenForThreshold(Expression expression, BoundedValue value) {
    Expression operand = expression;
    while (operand instanceof Call call
        && call.function() == ScalarFunction.CAST
        && ValueEncoding.isSmoothCast(call)) {
      operand = call.arguments().getFirst();
    }
    BoundedValue widened = widenBounds(value);
    double unitsPerOne = countUnitsPerOne(operand.type());
    if (unitsPerOne <= 1 || unitsPerOne > MAX_EXACT_INTEGER) {
      return widened;
    }
    return value.replaceBounds(
        createLeast(widened.low(), roundToUnit(value.low(), unitsPerOne)),
        createGreatest(widened.high(), roundToUnit(value.high(), unitsPerOne)));
  }

  private static Expression roundToUnit(Expression end, double unitsPerOne) {
    Literal factor = createDouble(unitsPerOne);
    return createQuotient(applyFunction(ScalarFunction.ROUND, createProduct(end, factor)), factor);
  }

  private static double countUnitsPerOne(DataType type) {
    return type.kind() == TypeKind.NUMERIC
        ? Math.pow(10, type.scale())
        : Math.rint(1 / ValueEncoding.getUnit(type));
  }

  /** Returns the magnitude up to which the values of {@code type} have distinct encodings. */
  private static double getExactLimit(DataType type) {
    return switch (type.kind()) {
      case NUMERIC ->
          type.scale() > 0
              ? ValueEncoding.MAX_EXACT_UNITS / countUnitsPerOne(type)
              : MAX_EXACT_INTEGER;
      case BIGINT, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> MAX_EXACT_INTEGER / countUnitsPerOne(type);
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /** A numeric without a scale has any number of digits, so each of its fractions is rounded. */
  private static Expression widenEnd(DataType type, Expression end, double relativeShift) {
    Expression widened = widenEnd(end, getExactLimit(type), relativeShift);
    return type.kind() == TypeKind.NUMERIC && !type.hasLongEncoding()
        ? selectCase(
            isLess(applyFunction(ScalarFunction.FLOOR, end), end),
            widenEnd(end, 0, relativeShift),
            widened)
        : widened;
  }

  /** Moves an end beyond {@code limit} upward if {@code relativeShift} is positive. */
  private static Expression widenEnd(Expression end, double limit, double relativeShift) {
    if (limit == Double.POSITIVE_INFINITY) {
      return end;
    }
    if (end instanceof Literal literal) {
      return literal.value() instanceof Double value
          ? createDouble(widenEnd(value, limit, relativeShift))
          : end;
    }
    return selectCase(
        isLess(createDouble(limit), applyFunction(ScalarFunction.ABS, end)),
        createProduct(
            end,
            selectCase(
                isLess(DoubleExpressions.ZERO, end),
                createDouble(1 + relativeShift),
                createDouble(1 - relativeShift))),
        end);
  }

  private static double widenEnd(double end, double limit, double relativeShift) {
    return Math.abs(end) > limit ? end * (1 + Math.signum(end) * relativeShift) : end;
  }
}
