package dev.cohash.engine.expression.graph;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
import org.jspecify.annotations.Nullable;

/** The batch that the nodes of one compiled expression graph are evaluating. */
public final class BatchCursor {
  private ColumnSource source =
      columnIndex -> {
        throw new IllegalStateException("column " + columnIndex + " was read before bindRows");
      };
  private int rowCount;
  private long batchNumber;

  public void bindRows(ColumnSource source, int rowCount) {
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

  public int getRowCount() {
    return rowCount;
  }

  public long getBatchNumber() {
    return batchNumber;
  }
}
