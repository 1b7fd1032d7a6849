package dev.cohash.engine.expression;

import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** An input column. */
final class ColumnNode extends Node {
  private final int columnIndex;

  ColumnNode(BatchCursor cursor, int columnIndex) {
    super(cursor);
    this.columnIndex = columnIndex;
  }

  @Override
  Vector computeVector(int rowCount) {
    return cursor.getColumn(columnIndex);
  }

  @Override
  @Nullable Offsets computeOffsets(int rowCount) {
    return cursor.findOffsets(columnIndex);
  }

  @Override
  @Nullable Codes findCodes() {
    return cursor.findCodes(columnIndex);
  }
}
