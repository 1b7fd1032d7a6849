package dev.cohash.engine.expression.graph;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import org.jspecify.annotations.Nullable;

/** An input column. */
public final class ColumnNode extends Node {
  private final int columnIndex;

  public ColumnNode(BatchCursor cursor, int columnIndex) {
    super(cursor);
    this.columnIndex = columnIndex;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    return cursor.getColumn(columnIndex);
  }

  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    return cursor.findOffsets(columnIndex);
  }

  @Override
  public @Nullable Codes findCodes() {
    return cursor.findCodes(columnIndex);
  }
}
