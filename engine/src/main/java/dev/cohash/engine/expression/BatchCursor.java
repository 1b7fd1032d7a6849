package dev.cohash.engine.expression;

import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The batch that the nodes of one compiled expression graph are evaluating. */
final class BatchCursor {
  private ColumnSource source =
      columnIndex -> {
        throw new IllegalStateException("column " + columnIndex + " was read before bindRows");
      };
  private int rowCount;
  private long batchNumber;

  void bindRows(ColumnSource source, int rowCount) {
    this.source = source;
    this.rowCount = rowCount;
    batchNumber++;
  }

  Vector getColumn(int columnIndex) {
    return source.getColumn(columnIndex);
  }

  @Nullable Offsets findOffsets(int columnIndex) {
    return source.findOffsets(columnIndex);
  }

  @Nullable Codes findCodes(int columnIndex) {
    return source.findCodes(columnIndex);
  }

  int getRowCount() {
    return rowCount;
  }

  long getBatchNumber() {
    return batchNumber;
  }
}
