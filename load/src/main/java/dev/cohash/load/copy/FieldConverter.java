package dev.cohash.load.copy;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.ColumnParser;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.RowLocation;
import dev.cohash.common.vector.Batch;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Converts the fields of successive pages to the values of a table's columns. */
final class FieldConverter {
  private final Table table;
  private final ColumnParser[] parsers;

  /** The field of each column, or -1. */
  private final int[] fieldIndexes;

  private final long[] lineNumbers;
  private int rowCount;

  FieldConverter(
      Table table,
      List<Integer> columnIndexes,
      int maxRowCount,
      ZoneId timeZone,
      DateOrder dateOrder) {
    this.table = table;
    parsers =
        table.getColumnTypes().stream()
            .map(type -> new ColumnParser(type, maxRowCount, timeZone, dateOrder))
            .toArray(ColumnParser[]::new);
    fieldIndexes = IntStream.range(0, parsers.length).map(columnIndexes::indexOf).toArray();
    lineNumbers = new long[maxRowCount];
  }

  void appendRows(FieldPage page) {
    for (int rowIndex = 0; rowIndex < page.lineNumbers().length; rowIndex++) {
      lineNumbers[rowCount++] = page.lineNumbers()[rowIndex];
      for (int columnIndex = 0; columnIndex < parsers.length; columnIndex++) {
        appendValue(page, rowIndex, columnIndex);
      }
    }
  }

  CopyBlock.ParsedRows buildRows() {
    return new CopyBlock.ParsedRows(
        new Batch(
            table.getColumnTypes(),
            Arrays.stream(parsers).map(ColumnParser::buildVector).toList(),
            rowCount),
        Arrays.copyOf(lineNumbers, rowCount));
  }

  private void appendValue(FieldPage page, int rowIndex, int columnIndex) {
    int fieldIndex = fieldIndexes[columnIndex];
    int end = fieldIndex < 0 ? -1 : page.getEnd(rowIndex, fieldIndex);
    if (end < 0) {
      parsers[columnIndex].appendNull();
      return;
    }
    try {
      parsers[columnIndex].appendText(page.text(), page.getStart(rowIndex, fieldIndex), end);
    } catch (SqlException e) {
      String location =
          RowLocation.describeValue(
              table,
              page.lineNumbers()[rowIndex],
              List.of(columnIndex),
              Objects.requireNonNull(page.getField(rowIndex, fieldIndex)));
      throw new SqlException(e.getSqlState(), location + ": " + e.getMessage(), e.getHint(), e);
    }
  }
}
