package dev.cohash.engine.operator;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.storage.table.ValueBounds;
import org.jspecify.annotations.Nullable;

/** An operator whose chunks are those of its input, or subsets of them. */
public abstract class ForwardingOperator implements Operator {
  /** Returns the operator that holds the current chunk. */
  protected abstract Operator getDelegate();

  @Override
  public final Vector getColumn(int columnIndex) {
    return getDelegate().getColumn(columnIndex);
  }

  @Override
  public final @Nullable Offsets findOffsets(int columnIndex) {
    return getDelegate().findOffsets(columnIndex);
  }

  @Override
  public final void retainRows(int[] selection, int rowCount) {
    getDelegate().retainRows(selection, rowCount);
  }

  @Override
  public final void retainRows(RowSelection rows) {
    getDelegate().retainRows(rows);
  }

  @Override
  public final @Nullable Codes findCodes(int columnIndex) {
    return getDelegate().findCodes(columnIndex);
  }

  @Override
  public final @Nullable ValueBounds findBounds(int columnIndex) {
    return getDelegate().findBounds(columnIndex);
  }

  @Override
  public final @Nullable StoredRows findStoredRows(int columnIndex) {
    return getDelegate().findStoredRows(columnIndex);
  }
}
