package dev.cohash.engine.expression;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;

/** IS NULL. */
final class IsNullNode extends Node {
  private final Node operand;

  IsNullNode(Node operand) {
    super(operand.cursor);
    this.operand = operand;
  }

  @Override
  Vector computeVector(int rowCount) {
    boolean[] nulls = evaluateOperand(operand).nulls();
    long[] result = buffers.getLongs(rowCount);
    if (nulls == null) {
      Arrays.fill(result, 0, rowCount, 0);
      return new LongVector(result, null, 0, 0);
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = LongKernels.toBit(nulls[rowIndex]);
    }
    return new LongVector(result, null, 0, 1);
  }
}
