package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The absolute value of an integer or a fixed-scale numeric. */
final class AbsoluteNode extends UnaryLongNode {
  AbsoluteNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  @Nullable Vector mapValues(LongVector input, int rowCount) {
    long max = Math.max(input.max(), -input.min());
    if (input.min() == Long.MIN_VALUE || !isInRange(0, max)) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = Math.abs(values[rowIndex]);
    }
    return new LongVector(result, input.nulls(), 0, max);
  }
}
