package dev.cohash.load.copy;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.VectorBuilder;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records that are split into fields but not yet converted.
 *
 * @param columnIndexes the table column of each field of a record
 * @param text all fields, in row-major order
 * @param fieldEnds the end of each field in {@code text}; its complement for NULL
 * @param lineNumbers the line of the input on which each record starts
 */
public record FieldChunk(
    Table table, List<Integer> columnIndexes, char[] text, int[] fieldEnds, long[] lineNumbers) {
  /** Returns the rows with all columns of the table; those without a field are NULL. */
  public Batch convertFields(ZoneId timeZone, DateOrder dateOrder) {
    Column[] columns = table.columns().toArray(Column[]::new);
    VectorBuilder[] builders =
        table.getColumnTypes().stream().map(VectorBuilder::new).toArray(VectorBuilder[]::new);
    int[] fieldIndexes = new int[columns.length];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      fieldIndexes[columnIndex] = columnIndexes.indexOf(columnIndex);
    }
    for (int rowIndex = 0; rowIndex < lineNumbers.length; rowIndex++) {
      for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
        int fieldIndex = fieldIndexes[columnIndex];
        String field = fieldIndex < 0 ? null : getField(rowIndex, fieldIndex);
        if (field == null) {
          builders[columnIndex].appendNull();
          continue;
        }
        try {
          TextFormat.appendParsed(
              builders[columnIndex], columns[columnIndex].type(), field, timeZone, dateOrder);
        } catch (SqlException e) {
          String location =
              RowLocation.describeValue(table, lineNumbers[rowIndex], List.of(columnIndex), field);
          throw new SqlException(e.getSqlState(), location + ": " + e.getMessage(), e.getHint(), e);
        }
      }
    }
    return new Batch(
        table.getColumnTypes(),
        List.of(builders).stream().map(VectorBuilder::build).toList(),
        lineNumbers.length);
  }

  public @Nullable String getField(int rowIndex, int fieldIndex) {
    int index = rowIndex * columnIndexes.size() + fieldIndex;
    int previousEnd = index == 0 ? 0 : fieldEnds[index - 1];
    int start = previousEnd < 0 ? ~previousEnd : previousEnd;
    return fieldEnds[index] < 0 ? null : new String(text, start, fieldEnds[index] - start);
  }
}
