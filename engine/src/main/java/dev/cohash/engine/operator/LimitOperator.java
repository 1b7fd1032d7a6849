package dev.cohash.engine.operator;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.column.Chunks;

/** Skips an offset, and stops reading its input after a count of rows. */
public final class LimitOperator extends ForwardingOperator {
  private final Operator input;
  private final long offset;
  private final long count;
  private final int[] selection = new int[Chunks.CHUNK_SIZE];
  private long remainingOffset;
  private long remainingCount;

  public LimitOperator(Operator input, PlanNode.Limit limit) {
    this.input = input;
    offset = limit.offset();
    count = limit.count() == null ? Long.MAX_VALUE : limit.count();
  }

  @Override
  public void openCursor() {
    remainingOffset = offset;
    remainingCount = count;
    if (count > 0) {
      input.openCursor();
    }
  }

  @Override
  public int nextChunk() {
    int inputRowCount = remainingCount == 0 ? 0 : input.nextChunk();
    while (inputRowCount > 0 && inputRowCount <= remainingOffset) {
      remainingOffset -= inputRowCount;
      inputRowCount = input.nextChunk();
    }
    if (inputRowCount == 0) {
      return 0;
    }
    int rowCount = (int) Math.min(inputRowCount - remainingOffset, remainingCount);
    if (rowCount < inputRowCount) {
      Chunks.fillSequence((int) remainingOffset, rowCount, selection);
      input.retainRows(selection, rowCount);
    }
    remainingOffset = 0;
    remainingCount -= rowCount;
    return rowCount;
  }

  @Override
  protected Operator getDelegate() {
    return input;
  }
}
