package dev.cohash.engine.operator;

import dev.cohash.common.vector.Vector;
import java.util.List;

/** Returns the rows of each input in turn. */
public final class UnionOperator implements Operator {
  private final List<Operator> inputs;
  private int inputIndex;

  public UnionOperator(List<Operator> inputs) {
    this.inputs = inputs;
  }

  @Override
  public void openCursor() {
    inputIndex = 0;
    inputs.getFirst().openCursor();
  }

  @Override
  public int nextChunk() {
    int rowCount = inputs.get(inputIndex).nextChunk();
    while (rowCount == 0 && inputIndex + 1 < inputs.size()) {
      Operator input = inputs.get(++inputIndex);
      input.openCursor();
      rowCount = input.nextChunk();
    }
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return inputs.get(inputIndex).getColumn(columnIndex);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    inputs.get(inputIndex).retainRows(selection, rowCount);
  }
}
