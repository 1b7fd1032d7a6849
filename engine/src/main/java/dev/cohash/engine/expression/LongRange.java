package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.engine.expression.scalar.ScalarFunctions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The condition that the long encoding of {@code operand} is in {@code [low, high]}, or not. */
record LongRange(Expression operand, long low, long high, boolean isNegated) {
  private static final BigDecimal MAX_LIMIT = BigDecimal.valueOf(Long.MAX_VALUE - 1);

  /** Returns the range that {@code condition} tests, or null if it is not a range test. */
  static @Nullable LongRange findRange(Expression condition) {
    if (!(condition instanceof Call call)) {
      return null;
    }
    return switch (call.function()) {
      case NOT -> new LongRange(call.arguments().getFirst(), 0, 0, false);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          parseComparison(call);
      case AND ->
          call.arguments().size() == 2
              ? intersectRanges(
                  findRange(call.arguments().getFirst()), findRange(call.arguments().getLast()))
              : null;
      default -> null;
    };
  }

  static @Nullable LongRange intersectRanges(@Nullable LongRange left, @Nullable LongRange right) {
    if (left == null
        || right == null
        || left.isNegated
        || right.isNegated
        || !left.operand.equals(right.operand)) {
      return null;
    }
    return new LongRange(
        left.operand, Math.max(left.low, right.low), Math.min(left.high, right.high), false);
  }

  /** Returns {@code value} in the units of the long encoding of {@code type}, exactly. */
  static BigDecimal toEncodedUnits(DataType type, Object value) {
    return switch (value) {
      case BigDecimal decimal -> decimal.scaleByPowerOfTen(type.scale());
      case Long integer -> BigDecimal.valueOf(integer).scaleByPowerOfTen(type.scale());
      default -> BigDecimal.valueOf(LongEncoding.encodeValue(type, value));
    };
  }

  private static @Nullable LongRange parseComparison(Call call) {
    int operandIndex = CallRewriter.findOnlyVariableArgument(call);
    if (operandIndex < 0) {
      return null;
    }
    Expression operand = call.arguments().get(operandIndex);
    Object constant = ((Literal) call.arguments().get(1 - operandIndex)).value();
    if (constant == null || !operand.type().hasLongEncoding()) {
      return null;
    }
    BigDecimal limit = toEncodedUnits(operand.type(), constant);
    if (limit.abs().compareTo(MAX_LIMIT) > 0) {
      return null;
    }
    long floor = limit.setScale(0, RoundingMode.FLOOR).longValue();
    long ceiling = limit.setScale(0, RoundingMode.CEILING).longValue();
    ScalarFunction comparison = call.function();
    int direction = operandIndex == 0 ? 1 : -1;
    boolean matchesBelow = ScalarFunctions.matchesOrder(comparison, -direction);
    boolean matchesEqual = ScalarFunctions.matchesOrder(comparison, 0);
    if (matchesBelow == ScalarFunctions.matchesOrder(comparison, direction)) {
      return new LongRange(operand, ceiling, floor, !matchesEqual);
    }
    return matchesBelow
        ? new LongRange(operand, Long.MIN_VALUE, matchesEqual ? floor : ceiling - 1, false)
        : new LongRange(operand, matchesEqual ? ceiling : floor + 1, Long.MAX_VALUE, false);
  }
}
