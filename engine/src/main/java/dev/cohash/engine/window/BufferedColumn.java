package dev.cohash.engine.window;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.sort.OrderCodes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of a window's input. It takes 32 bits a row while its values span fewer than 2^31, and
 * moves to a {@link ColumnAppender} otherwise. The arrays are kept when it is cleared.
 */
final class BufferedColumn {
  private final DataType type;
  private final ExecutionLimits limits;
  private final ColumnAppender wideValues;
  private boolean isNarrow;
  private int rowCount;

  /** The differences from {@link #base}, modulo 2^32. A NULL row holds any value. */
  private int[] offsets = {};

  private long base;
  private long min;
  private long max;
  private boolean[] nulls = {};
  private boolean hasNulls;
  private long[] widenedValues = {};
  private @Nullable Vector vector;
  private @Nullable LongVector orderCodes;

  BufferedColumn(DataType type, ExecutionLimits limits) {
    this.type = type;
    this.limits = limits;
    wideValues = new ColumnAppender(type, limits);
  }

  void clearRows() {
    wideValues.clearRows();
    isNarrow = type.hasLongEncoding();
    rowCount = 0;
    hasNulls = false;
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
    vector = null;
    orderCodes = null;
  }

  /** Appends the first {@code addedCount} rows of a column of {@code source}. */
  void appendRows(ColumnSource source, int columnIndex, int addedCount) {
    if (isNarrow && !appendNarrowRows(source, columnIndex, addedCount)) {
      finishRows();
      wideValues.appendRows(widenRows(), rowCount);
      isNarrow = false;
    }
    if (!isNarrow) {
      wideValues.appendRows(source.getColumn(columnIndex), addedCount);
    }
    rowCount += addedCount;
  }

  /** Must be called after the last row was appended, and before any is read. */
  void finishRows() {
    if (min > max) {
      min = 0;
      max = 0;
    }
    if (isNarrow) {
      addToRange(offsets, (int) (base - min), 0, rowCount);
      base = min;
    }
  }

  /** Returns the column as offsets, or null if it is wide or has a NULL. */
  @Nullable Offsets findOffsets() {
    return isNarrow && !hasNulls ? new Offsets(offsets, min, max) : null;
  }

  Vector getVector() {
    if (vector == null) {
      vector = isNarrow ? widenRows() : wideValues.getVector();
    }
    return vector;
  }

  /** Returns longs that compare as the values do. */
  LongVector getOrderCodes() {
    if (orderCodes == null) {
      orderCodes =
          isNarrow ? (LongVector) getVector() : OrderCodes.encodeValues(getVector(), rowCount);
    }
    return orderCodes;
  }

  private LongVector widenRows() {
    widenedValues = limits.growArray(widenedValues, rowCount);
    Kernels.getCurrent().widenInts(offsets, min, rowCount, widenedValues);
    return new LongVector(widenedValues, hasNulls ? nulls : null, min, max);
  }

  /** Returns false, and appends nothing, if the rows do not fit 32 bits. */
  private boolean appendNarrowRows(ColumnSource source, int columnIndex, int addedCount) {
    Offsets narrow = source.findOffsets(columnIndex);
    if (narrow != null && includeBounds(narrow.min(), narrow.max(), addedCount)) {
      // Two passes, since C2 vectorizes no loop between two int arrays at different offsets.
      System.arraycopy(narrow.values(), 0, offsets, rowCount, addedCount);
      addToRange(offsets, (int) (narrow.min() - base), rowCount, rowCount + addedCount);
      appendNulls(null, addedCount);
      return true;
    }
    if (!(source.getColumn(columnIndex) instanceof LongVector longs)) {
      return false;
    }
    if (!includeBounds(longs.min(), longs.max(), addedCount)) {
      LongVector tight = LongValues.tightenBounds(longs, addedCount);
      if (!includeBounds(tight.min(), tight.max(), addedCount)) {
        return false;
      }
    }
    narrowValues(longs.values(), (int) base, addedCount, offsets, rowCount);
    appendNulls(longs.nulls(), addedCount);
    return true;
  }

  /** Makes room for rows with these bounds, or returns false if the column would be too wide. */
  private boolean includeBounds(long addedMin, long addedMax, int addedCount) {
    if (addedMin <= addedMax) {
      if (!Offsets.canSpan(Math.min(min, addedMin), Math.max(max, addedMax))) {
        return false;
      }
      base = min > max ? addedMin : base;
      min = Math.min(min, addedMin);
      max = Math.max(max, addedMax);
    }
    offsets = limits.growArray(offsets, (long) rowCount + addedCount);
    return true;
  }

  private void appendNulls(boolean @Nullable [] addedNulls, int addedCount) {
    // A filter may have removed the NULLs of a chunk that still has their flags.
    boolean addsNull =
        addedNulls != null
            && (addedNulls[0]
                || !Arrays.equals(addedNulls, 0, addedCount - 1, addedNulls, 1, addedCount));
    if (!addsNull && !hasNulls) {
      return;
    }
    nulls = limits.growArray(nulls, (long) rowCount + addedCount);
    Arrays.fill(nulls, hasNulls ? rowCount : 0, rowCount + addedCount, false);
    if (addedNulls != null) {
      System.arraycopy(addedNulls, 0, nulls, rowCount, addedCount);
    }
    hasNulls = true;
  }

  private static void narrowValues(long[] values, int base, int count, int[] output, int start) {
    for (int row = 0; row < count; row++) {
      output[start + row] = (int) values[row] - base;
    }
  }

  private static void addToRange(int[] values, int addend, int start, int end) {
    if (addend == 0) {
      return;
    }
    for (int row = start; row < end; row++) {
      values[row] += addend;
    }
  }
}
