package dev.cohash.engine.dimension;

import dev.cohash.common.type.DataType;
import dev.cohash.storage.table.ColumnReader;

/** A stored column, by its index in the table. */
public record TableColumn(int columnIndex, DataType type) {
  public ColumnReader createReader() {
    return new ColumnReader(columnIndex, type);
  }
}
