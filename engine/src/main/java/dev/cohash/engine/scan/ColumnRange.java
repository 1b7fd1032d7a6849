package dev.cohash.engine.scan;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.storage.ValueBounds;

/**
 * Accepts the rows whose long-encoded value is not NULL and lies in {@code [min, max]}.
 *
 * @param outputIndex the position of the column among the outputs of the scan
 */
public record ColumnRange(int outputIndex, long min, long max) {
  ColumnRange intersectRange(ColumnRange other) {
    long greaterMin = Math.max(min, other.min);
    long lesserMax = Math.min(max, other.max);
    return new ColumnRange(outputIndex, greaterMin, lesserMax);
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
    int selectedCount =
        Kernels.getCurrent().selectRange(column.values(), min, max, rowCount, selection);
    boolean[] nulls = column.nulls();
    if (nulls == null) {
      return selectedCount;
    }
    int nonNullCount = 0;
    for (int index = 0; index < selectedCount; index++) {
      selection[nonNullCount] = selection[index];
      nonNullCount += nulls[selection[index]] ? 0 : 1;
    }
    return nonNullCount;
  }
}
