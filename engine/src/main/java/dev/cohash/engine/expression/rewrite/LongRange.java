package dev.cohash.engine.expression.rewrite;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The condition that the long encoding of {@code operand} is in {@code [low, high]}, or not. */
public record LongRange(Expression operand, long low, long high, boolean isNegated) {
  private static final BigDecimal MAX_LIMIT = BigDecimal.valueOf(Long.MAX_VALUE - 1);

  /**
   * Returns the encodings of {@code operand} that satisfy {@code comparison}, whose own operand may
   * be a lossless cast of it.
   */
  public static LongRange convertComparison(Expression operand, ConstantComparison comparison) {
    BigDecimal limit = toEncodedUnits(operand.type(), comparison.getValue());
    BigInteger floor = limit.setScale(0, RoundingMode.FLOOR).toBigInteger();
    BigInteger ceiling = limit.setScale(0, RoundingMode.CEILING).toBigInteger();
    BigInteger low = BigInteger.valueOf(Long.MIN_VALUE);
    BigInteger high = BigInteger.valueOf(Long.MAX_VALUE);
    boolean isNegated = comparison.function() == ScalarFunction.NOT_EQUAL;
    boolean isOpen = comparison.isStrict() && !isNegated;
    if (comparison.isLowerBound() || isNegated) {
      low = low.max(isOpen ? floor.add(BigInteger.ONE) : ceiling);
    }
    if (comparison.isUpperBound() || isNegated) {
      high = high.min(isOpen ? ceiling.subtract(BigInteger.ONE) : floor);
    }
    return low.compareTo(high) > 0
        ? new LongRange(operand, 1, 0, isNegated)
        : new LongRange(operand, low.longValueExact(), high.longValueExact(), isNegated);
  }

  /** Returns the range that {@code condition} tests, or null if it is not a range test. */
  public static @Nullable LongRange findRange(Expression condition) {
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
  public static BigDecimal toEncodedUnits(DataType type, Object value) {
    return switch (value) {
      case BigDecimal decimal -> decimal.scaleByPowerOfTen(type.scale());
      case Long integer -> BigDecimal.valueOf(integer).scaleByPowerOfTen(type.scale());
      default -> BigDecimal.valueOf(LongEncoding.encodeValue(type, value));
    };
  }

  /** A wide numeric can exceed a limit that no long encoding does, so such a limit has no range. */
  private static @Nullable LongRange parseComparison(Call call) {
    ConstantComparison comparison = ConstantComparison.matchPredicate(call).orElse(null);
    if (comparison == null || !comparison.operand().type().hasLongEncoding()) {
      return null;
    }
    BigDecimal limit = toEncodedUnits(comparison.operand().type(), comparison.getValue());
    return limit.abs().compareTo(MAX_LIMIT) > 0
        ? null
        : convertComparison(comparison.operand(), comparison);
  }
}
