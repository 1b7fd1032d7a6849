package dev.cohash.engine.expression;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;
import static com.google.common.math.LongMath.saturatedSubtract;

import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Arithmetic on two long-encoded vectors. Their bounds replace per-row overflow checks. */
final class ArithmeticNode extends CallNode {
  ArithmeticNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  /** Returns whether bounds computed with saturating arithmetic may have overflowed. */
  static boolean isSaturated(long min, long max) {
    return min == Long.MIN_VALUE || max == Long.MAX_VALUE;
  }

  @Override
  @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(0) instanceof LongVector left
        && evaluateArgument(1) instanceof LongVector right)) {
      return null;
    }
    Vector result = combineValues(left, right, rowCount);
    return result != null
        ? result
        : combineValues(
            LongKernels.tightenBounds(left, rowCount),
            LongKernels.tightenBounds(right, rowCount),
            rowCount);
  }

  private @Nullable Vector combineValues(LongVector left, LongVector right, int rowCount) {
    long min;
    long max;
    switch (call.function()) {
      case ADD -> {
        min = saturatedAdd(left.min(), right.min());
        max = saturatedAdd(left.max(), right.max());
      }
      case SUBTRACT -> {
        min = saturatedSubtract(left.min(), right.max());
        max = saturatedSubtract(left.max(), right.min());
      }
      case MULTIPLY -> {
        long lowLow = saturatedMultiply(left.min(), right.min());
        long lowHigh = saturatedMultiply(left.min(), right.max());
        long highLow = saturatedMultiply(left.max(), right.min());
        long highHigh = saturatedMultiply(left.max(), right.max());
        min = Math.min(Math.min(lowLow, lowHigh), Math.min(highLow, highHigh));
        max = Math.max(Math.max(lowLow, lowHigh), Math.max(highLow, highHigh));
      }
      default -> {
        max = Math.max(left.max(), saturatedSubtract(0, left.min()));
        min = left.min() >= 0 && right.min() >= 0 ? 0 : -max;
      }
    }
    if (isSaturated(min, max)
        || min < TypeLimits.getMinEncoded(call.type())
        || max > TypeLimits.getMaxEncoded(call.type())) {
      return null;
    }
    long[] result = buffers.getLongs(rowCount);
    switch (call.function()) {
      case ADD -> addValues(left.values(), right.values(), result, rowCount);
      case SUBTRACT -> subtractValues(left.values(), right.values(), result, rowCount);
      case MULTIPLY -> multiplyValues(left.values(), right.values(), result, rowCount);
      default -> divideValues(left.values(), right.values(), result, rowCount);
    }
    return new LongVector(
        result, buffers.mergeNulls(left.nulls(), right.nulls(), rowCount), min, max);
  }

  private static void addValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] + right[rowIndex];
    }
  }

  private static void subtractValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] - right[rowIndex];
    }
  }

  private static void multiplyValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] * right[rowIndex];
    }
  }

  private void divideValues(long[] left, long[] right, long[] result, int rowCount) {
    boolean isModulo = call.function() == ScalarFunction.MODULO;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long divisor = right[rowIndex];
      if (divisor == 0) {
        computeRow(rowIndex);
        result[rowIndex] = 0;
      } else {
        result[rowIndex] = isModulo ? left[rowIndex] % divisor : left[rowIndex] / divisor;
      }
    }
  }
}
