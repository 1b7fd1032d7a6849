package dev.cohash.common.load;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.vector.Batch;
import java.time.ZoneOffset;
import java.util.List;

/** Names the table, line, column and value of a rejected row. */
public final class RowLocation {
  /** The line number of a row that a node computed, which has no position in any input. */
  public static final long NO_LINE = 0;

  private static final int MAX_VALUE_LENGTH = 200;

  private RowLocation() {}

  /**
   * Returns what stands for the line number of a statement's row at the 1-based {@code rowNumber}.
   */
  public static long encodeRowNumber(long rowNumber) {
    return -rowNumber;
  }

  private static String formatPosition(long lineNumber) {
    return lineNumber == NO_LINE
        ? ""
        : "%s %d, ".formatted(lineNumber < 0 ? "row" : "line", Math.abs(lineNumber));
  }

  /** Describes some columns of one of {@code rows}, which has all columns of {@code table}. */
  public static String describeRow(
      Table table, long lineNumber, List<Integer> columnIndexes, Batch rows, int rowIndex) {
    String values =
        columnIndexes.stream()
            .map(
                columnIndex -> {
                  Object value = rows.getValue(rowIndex, columnIndex);
                  return value == null
                      ? "NULL"
                      : TextFormat.formatValue(
                          rows.types().get(columnIndex), value, ZoneOffset.UTC);
                })
            .collect(joining(", "));
    return describeValue(table, lineNumber, columnIndexes, values);
  }

  public static String describeValue(
      Table table, long lineNumber, List<Integer> columnIndexes, String value) {
    String columnNames =
        columnIndexes.stream()
            .map(index -> '"' + table.columns().get(index).name() + '"')
            .collect(joining(", "));
    return "table \"%s\", %s%s %s, value (%s)"
        .formatted(
            table.name(),
            formatPosition(lineNumber),
            columnIndexes.size() == 1 ? "column" : "columns",
            columnNames,
            Ascii.truncate(value, MAX_VALUE_LENGTH, "..."));
  }
}
