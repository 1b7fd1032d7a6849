package dev.cohash.engine.operator;

import java.util.List;

/** Returns the rows of each input in turn. */
public final class UnionOperator extends ForwardingOperator {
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
  protected Operator getDelegate() {
    return inputs.get(inputIndex);
  }
}
