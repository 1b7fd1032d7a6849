package dev.cohash.engine.column;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** Concatenates chunks into a batch, with one {@link ColumnAppender} per column. */
public final class RowAppender {
  private final List<DataType> types;
  private final ColumnAppender[] columns;
  private int rowCount;

  public RowAppender(List<DataType> types, ExecutionLimits limits) {
    this.types = types;
    columns =
        types.stream().map(type -> new ColumnAppender(type, limits)).toArray(ColumnAppender[]::new);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Removes all rows, and invalidates the results of {@link #getBatch}. */
  public void clearRows() {
    for (ColumnAppender column : columns) {
      column.clearRows();
    }
    rowCount = 0;
  }

  public void appendRows(ColumnSource source, int addedCount) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendRows(source.getColumn(columnIndex), addedCount);
    }
    rowCount = Math.addExact(rowCount, addedCount);
  }

  public Batch getBatch() {
    List<Vector> vectors = new ArrayList<>(columns.length);
    for (ColumnAppender column : columns) {
      vectors.add(column.getVector());
    }
    return new Batch(types, vectors, rowCount);
  }
}
