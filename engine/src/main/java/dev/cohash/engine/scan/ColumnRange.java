package dev.cohash.engine.scan;

import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.ValueBounds;

/**
 * Accepts the rows whose long-encoded value is not NULL and lies in {@code [min, max]}.
 *
 * @param outputIndex the position of the column among the outputs of the scan
 */
public record ColumnRange(int outputIndex, long min, long max) {
  ColumnRange intersectRange(ColumnRange other) {
    return new ColumnRange(outputIndex, Math.max(min, other.min), Math.min(max, other.max));
  }

  boolean acceptsNone(ValueBounds bounds) {
    return Math.max(min, bounds.min()) > Math.min(max, bounds.max());
  }

  boolean acceptsAll(ValueBounds bounds) {
    return !bounds.mayHaveNulls() && bounds.min() >= min && bounds.max() <= max;
  }

  /** Writes the indexes of the accepted rows to {@code selection}, and returns their count. */
  int selectRows(LongVector column, int rowCount, int[] selection) {
    if (min > max) {
      return 0;
    }
    long[] values = column.values();
    boolean[] nulls = column.nulls();
    // Offsetting by Long.MIN_VALUE turns the two comparisons into one unsigned comparison.
    long offset = min + Long.MIN_VALUE;
    long limit = max - offset;
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[selectedCount] = row;
      selectedCount += values[row] - offset <= limit & (nulls == null || !nulls[row]) ? 1 : 0;
    }
    return selectedCount;
  }
}
