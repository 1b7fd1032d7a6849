package dev.cohash.common.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The values, by column index, of the columns that a statement omits and that have a default. */
public record ColumnDefaults(Map<Integer, Object> values) {
  public static final ColumnDefaults NONE = new ColumnDefaults(Map.of());

  /** Returns {@code rows}, which have all columns of the table, with those columns filled. */
  public Batch fillRows(Batch rows) {
    List<Vector> columns = new ArrayList<>(rows.columns());
    values.forEach(
        (columnIndex, value) -> {
          Batch row =
              Batch.fromRows(List.of(rows.types().get(columnIndex)), List.of(List.of(value)));
          int[] firstRows = new int[rows.rowCount()];
          columns.set(
              columnIndex,
              row.columns().getFirst() instanceof TextVector text
                  ? new TextVector(firstRows, null, text.dictionary())
                  : row.selectRows(firstRows).columns().getFirst());
        });
    return new Batch(rows.types(), columns, rows.rowCount());
  }
}
