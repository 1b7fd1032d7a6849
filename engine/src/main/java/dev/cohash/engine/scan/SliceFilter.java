package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Operator;

/**
 * Keeps the rows whose root ordinal lies in the current morsel. A row without a root belongs to the
 * first morsel.
 */
public final class SliceFilter extends ForwardingOperator {
  private final Operator input;
  private final int ordinalColumnIndex;
  private final MorselCursor morsel;
  private final long[] ordinals = new long[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];

  public SliceFilter(Operator input, int ordinalColumnIndex, MorselCursor morsel) {
    this.input = input;
    this.ordinalColumnIndex = ordinalColumnIndex;
    this.morsel = morsel;
  }

  @Override
  public void openCursor() {
    input.openCursor();
  }

  @Override
  public int nextChunk() {
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      int selectedCount = selectRows((LongVector) input.getColumn(ordinalColumnIndex), rowCount);
      if (selectedCount > 0) {
        input.retainRows(selection, selectedCount);
        return selectedCount;
      }
    }
    return 0;
  }

  @Override
  protected Operator getDelegate() {
    return input;
  }

  private int selectRows(LongVector column, int rowCount) {
    Kernels kernels = Kernels.getCurrent();
    long[] values = column.values();
    if (column.nulls() != null) {
      kernels.packField(values, column.nulls(), 0, 0, 0, 0, rowCount, ordinals);
      values = ordinals;
    }
    return kernels.selectRange(
        values, morsel.getStart(), morsel.getEnd() - 1L, rowCount, selection);
  }
}
