package dev.cohash.engine.expression.predicate;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Node;
import org.jspecify.annotations.Nullable;

/** HAS_ERROR: whether the operand fails in a row. */
public final class HasErrorNode extends Node {
  private final Node operand;

  public HasErrorNode(Node operand) {
    super(operand.cursor);
    this.operand = operand;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    operand.evaluateRows();
    @Nullable SqlException[] errors = operand.getErrors();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = errors != null && errors[rowIndex] != null ? 1 : 0;
    }
    return new LongVector(result, null, 0, errors == null ? 0 : 1);
  }
}
