package dev.cohash.load.spool;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides rows into pages that fit the heap and a message, however long their values are. */
public final class PageSizes {
  /** A page has at most about this many bytes, or one row. */
  public static final long MAX_BYTE_COUNT = 8 << 20;

  /** Consecutive rows of a batch. */
  public record Range(int start, int end, long byteCount) {
    public int[] listRowIndexes() {
      return IntStream.range(start, end).toArray();
    }
  }

  private PageSizes() {}

  /** Returns ranges that cover {@code rows} in order, each of at most {@code maxRowCount} rows. */
  public static List<Range> divideRows(Batch rows, int maxRowCount) {
    List<Vector> variableColumns = listVariableColumns(rows);
    List<Range> ranges = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      long rowByteCount = (long) Long.BYTES * rows.columns().size();
      for (Vector column : variableColumns) {
        rowByteCount += measureValue(column, rowIndex);
      }
      if (rowIndex > start
          && (rowIndex - start == maxRowCount || byteCount + rowByteCount > MAX_BYTE_COUNT)) {
        ranges.add(new Range(start, rowIndex, byteCount));
        start = rowIndex;
        byteCount = 0;
      }
      byteCount += rowByteCount;
    }
    if (start < rows.rowCount()) {
      ranges.add(new Range(start, rows.rowCount(), byteCount));
    }
    return ranges;
  }

  public static long measureRows(Batch rows) {
    return divideRows(rows, Integer.MAX_VALUE).stream().mapToLong(Range::byteCount).sum();
  }

  private static List<Vector> listVariableColumns(Batch rows) {
    return rows.columns().stream()
        .filter(column -> column instanceof TextVector || column instanceof ObjectVector)
        .toList();
  }

  private static int measureValue(Vector column, int rowIndex) {
    if (column.isNull(rowIndex)) {
      return 0;
    }
    return switch (column) {
      case TextVector(int[] codes, _, TextDictionary dictionary) ->
          dictionary.getEnd(codes[rowIndex]) - dictionary.getStart(codes[rowIndex]);
      case ObjectVector objects when objects.values()[rowIndex] instanceof BigDecimal number ->
          number.precision();
      default -> 0;
    };
  }
}
