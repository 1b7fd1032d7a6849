package dev.cohash.engine.expression;

import com.google.common.math.LongMath;
import dev.cohash.common.expression.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** {@code value * factor + addend}: arithmetic with a constant, negation and widening casts. */
final class AffineNode extends UnaryLongNode {
  private final long factor;
  private final long addend;

  AffineNode(NodeFactory factory, Call call, long factor, long addend) {
    super(factory, call);
    this.factor = factor;
    this.addend = addend;
  }

  @Override
  @Nullable Vector mapValues(LongVector input, int rowCount) {
    if (factor == 1 && addend == 0) {
      return isInRange(input.min(), input.max()) ? input : null;
    }
    long first = LongMath.saturatedMultiply(input.min(), factor);
    long last = LongMath.saturatedMultiply(input.max(), factor);
    long min = LongMath.saturatedAdd(Math.min(first, last), addend);
    long max = LongMath.saturatedAdd(Math.max(first, last), addend);
    if (ArithmeticNode.isSaturated(Math.min(first, last), Math.max(first, last))
        || ArithmeticNode.isSaturated(min, max)
        || !isInRange(min, max)) {
      return null;
    }
    long[] result = buffers.getLongs(rowCount);
    multiplyAndAdd(input.values(), factor, addend, result, rowCount);
    return new LongVector(result, input.nulls(), min, max);
  }

  static void multiplyAndAdd(long[] values, long factor, long addend, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = values[rowIndex] * factor + addend;
    }
  }
}
