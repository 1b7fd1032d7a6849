package dev.cohash.engine.scan;

import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Operator;

/** Reopens its input for each morsel of a queue that is its own. */
public final class MorselLoopOperator extends ForwardingOperator {
  private final Operator input;
  private final MorselCursor cursor;

  private int rowCount;

  public MorselLoopOperator(Operator input, MorselCursor cursor) {
    this.input = input;
    this.cursor = cursor;
  }

  @Override
  public void openCursor() {
    cursor.getQueue().resetQueue();
    rowCount = 0;
  }

  @Override
  public int nextChunk() {
    if (rowCount > 0) {
      rowCount = input.nextChunk();
    }
    while (rowCount == 0 && cursor.getQueue().takeMorsel(cursor)) {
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
