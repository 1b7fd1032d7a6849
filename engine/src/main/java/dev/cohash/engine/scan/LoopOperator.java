package dev.cohash.engine.scan;

import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Operator;

/** Reopens its input for each bucket or morsel of a cursor. */
public final class LoopOperator extends ForwardingOperator {
  private final Operator input;
  private final LoopCursor cursor;

  private int rowCount;

  public LoopOperator(Operator input, LoopCursor cursor) {
    this.input = input;
    this.cursor = cursor;
  }

  @Override
  public void openCursor() {
    cursor.resetCursor();
    rowCount = 0;
  }

  @Override
  public int nextChunk() {
    if (rowCount > 0) {
      rowCount = input.nextChunk();
    }
    while (rowCount == 0 && cursor.advanceCursor()) {
      input.openCursor();
      rowCount = input.nextChunk();
    }
    return rowCount;
  }

  @Override
  protected Operator getDelegate() {
    return input;
  }
}
