package dev.cohash.common.vector;

import dev.cohash.common.type.DataType;
import java.util.List;

/** Appends rows to a growing {@link Batch}. Not thread-safe. */
public final class BatchBuilder {
  private final List<DataType> types;
  private final List<VectorBuilder> columns;
  private int rowCount;

  public BatchBuilder(List<DataType> types) {
    this.types = List.copyOf(types);
    this.columns = types.stream().map(VectorBuilder::new).toList();
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Appends one row of boxed values. */
  public void appendValues(List<?> values) {
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      columns.get(columnIndex).appendValue(values.get(columnIndex));
    }
    rowCount++;
  }

  /** Appends rows {@code [start, end)} of {@code source}. */
  public void appendRows(Batch source, int start, int end) {
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      columns.get(columnIndex).appendRows(source.columns().get(columnIndex), start, end);
    }
    rowCount += end - start;
  }

  public Batch build() {
    return new Batch(types, columns.stream().map(VectorBuilder::build).toList(), rowCount);
  }
}
