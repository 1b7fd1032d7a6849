package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Division by a constant of at least 2, as multiplication by its reciprocal (Granlund and
 * Montgomery): integer division, modulo, rounding, and casts to a smaller scale or to date.
 */
final class ConstantDivisionNode extends UnaryLongNode {
  private final long divisor;
  private final long reciprocal;
  private final int shift;

  /** Added to the magnitude of a value, so that truncation rounds in the requested direction. */
  private final long positiveBias;

  private final long negativeBias;

  ConstantDivisionNode(NodeFactory factory, Call call, long divisor, RoundingMode rounding) {
    super(factory, call);
    this.divisor = divisor;
    shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(divisor - 1);
    reciprocal =
        BigInteger.ONE.shiftLeft(Long.SIZE + shift).divide(BigInteger.valueOf(divisor)).longValue()
            + 1;
    long nearestBias = rounding == RoundingMode.HALF_UP ? divisor / 2 : 0;
    positiveBias = rounding == RoundingMode.CEILING ? divisor - 1 : nearestBias;
    negativeBias = rounding == RoundingMode.FLOOR ? divisor - 1 : nearestBias;
  }

  @Override
  @Nullable Vector mapValues(LongVector input, int rowCount) {
    if (input.max() > Long.MAX_VALUE - divisor || input.min() < divisor - Long.MAX_VALUE) {
      return null;
    }
    long min = divideValue(input.min());
    long max = divideValue(input.max());
    boolean isModulo = call.function() == ScalarFunction.MODULO;
    if (!isModulo && !isInRange(min, max)) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    if (input.min() >= 0) {
      divideMagnitudes(values, positiveBias, reciprocal, shift, result, rowCount);
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] = divideValue(values[rowIndex]);
      }
    }
    if (isModulo) {
      subtractMultiples(values, divisor, result, rowCount);
      min = Math.clamp(input.min(), 1 - divisor, 0);
      max = Math.clamp(input.max(), 0, divisor - 1);
    }
    return new LongVector(result, input.nulls(), min, max);
  }

  private long divideValue(long value) {
    long sign = value >> 63;
    long magnitude = (value ^ sign) - sign + ((sign & negativeBias) | (~sign & positiveBias));
    return ((Math.unsignedMultiplyHigh(magnitude, reciprocal) >>> shift) ^ sign) - sign;
  }

  private static void divideMagnitudes(
      long[] values, long bias, long reciprocal, int shift, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = Math.unsignedMultiplyHigh(values[rowIndex] + bias, reciprocal) >>> shift;
    }
  }

  private static void subtractMultiples(
      long[] values, long divisor, long[] quotients, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      quotients[rowIndex] = values[rowIndex] - quotients[rowIndex] * divisor;
    }
  }
}
