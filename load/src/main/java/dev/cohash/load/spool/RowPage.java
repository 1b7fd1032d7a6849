package dev.cohash.load.spool;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.load.RowLocation;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.load.copy.CopyParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Rows with all columns of {@code table}, and the input line of each. */
public record RowPage(Table table, ConflictAction onConflict, Batch rows, long[] lineNumbers) {
  /** Returns a page of rows that are no lines of any text. Errors name each by its position. */
  public static RowPage numberRows(Table table, ConflictAction onConflict, Batch rows) {
    return new RowPage(
        table,
        onConflict,
        rows,
        LongStream.rangeClosed(1, rows.rowCount()).map(RowLocation::encodeRowNumber).toArray());
  }

  public RowPage fillDefaults(ColumnDefaults defaults) {
    defaults.values().forEach(this::checkDefaultLength);
    return new RowPage(table, onConflict, defaults.fillRows(rows), lineNumbers);
  }

  /** The export of a longer value would not load back. */
  private void checkDefaultLength(int columnIndex, Object value) {
    if (value instanceof String text && CopyParser.exceedsFieldLimit(text)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the default of column \"%s\" of table \"%s\" has more than %d characters"
              .formatted(
                  table.columns().get(columnIndex).name(),
                  table.name(),
                  CopyParser.MAX_FIELD_CHARS));
    }
  }

  /** Returns these rows with NULL in the columns that {@code widerTable} has gained. */
  public RowPage extendRows(Table widerTable) {
    List<DataType> types = widerTable.getColumnTypes();
    List<DataType> addedTypes = types.subList(rows.columns().size(), types.size());
    Batch nullRow =
        Batch.fromRows(addedTypes, List.of(Arrays.asList(new Object[addedTypes.size()])));
    List<Vector> columns = new ArrayList<>(rows.columns());
    columns.addAll(nullRow.selectRows(new int[rows.rowCount()]).columns());
    return new RowPage(
        widerTable, onConflict, new Batch(types, columns, rows.rowCount()), lineNumbers);
  }

  public Batch getKeys() {
    return rows.selectColumns(table.primaryKey());
  }

  public RowPage selectRows(int[] rowIndexes) {
    return new RowPage(
        table,
        onConflict,
        rows.selectRows(rowIndexes),
        Arrays.stream(rowIndexes).mapToLong(index -> lineNumbers[index]).toArray());
  }

  public void checkNotNullConstraints() {
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      boolean[] nulls = rows.columns().get(columnIndex).nulls();
      for (int rowIndex = 0;
          nulls != null
              && !table.columns().get(columnIndex).nullable()
              && rowIndex < rows.rowCount();
          rowIndex++) {
        if (nulls[rowIndex]) {
          throw new SqlException(
              SqlState.NOT_NULL_VIOLATION,
              describeRow(rowIndex, List.of(columnIndex))
                  + ": null value violates not-null constraint");
        }
      }
    }
  }

  /** Returns the error for a row whose primary key is taken, for {@code reason}. */
  public SqlException createKeyConflict(int rowIndex, String reason) {
    return KeyViolations.createKeyConflict(
        table, onConflict, describeRow(rowIndex, table.primaryKey()), reason);
  }

  public String describeRow(int rowIndex, List<Integer> columnIndexes) {
    return RowLocation.describeRow(table, lineNumbers[rowIndex], columnIndexes, rows, rowIndex);
  }
}
