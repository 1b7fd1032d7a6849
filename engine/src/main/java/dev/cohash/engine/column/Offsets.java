package dev.cohash.engine.column;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;

/**
 * A long-encoded column without NULLs as 32-bit differences from {@code min}. Row numbers and group
 * slots are ints, so a key in this form is never widened to 64 bits and narrowed again.
 *
 * @param max an upper bound of the column, less than 2^31 above {@code min}
 */
public record Offsets(int[] values, long min, long max) {
  /** Returns whether the values in {@code [min, max]} have offsets. */
  public static boolean canSpan(long min, long max) {
    return min <= max && Long.compareUnsigned(max - min, Integer.MAX_VALUE) <= 0;
  }

  /** Converts a vector whose bounds offsets {@link #canSpan}. A NULL row gets any offset. */
  public static Offsets narrowValues(LongVector vector, int rowCount, int[] output) {
    long[] values = vector.values();
    long min = vector.min();
    for (int row = 0; row < rowCount; row++) {
      output[row] = (int) (values[row] - min);
    }
    return new Offsets(output, min, vector.max());
  }

  /**
   * Writes the offset from {@code min} of each value of a long-encoded column, and {@code
   * outlierOffset} for NULL and outside {@code [min, max]}, which offsets {@link #canSpan}. Returns
   * true only if there is no such row.
   */
  public static boolean rebaseColumn(
      ColumnSource source,
      int columnIndex,
      long min,
      long max,
      int outlierOffset,
      int rowCount,
      int[] output) {
    Offsets offsets = source.findOffsets(columnIndex);
    if (offsets != null && canSpan(Math.min(min, offsets.min), Math.max(max, offsets.max))) {
      Chunks.addToInts(offsets.values, (int) (offsets.min - min), rowCount, output);
      boolean areInside = offsets.min >= min && offsets.max <= max;
      if (!areInside) {
        replaceOutliers(output, (int) (max - min), outlierOffset, rowCount);
      }
      return areInside;
    }
    LongVector column = (LongVector) source.getColumn(columnIndex);
    Kernels.getCurrent()
        .computeOffsets(column.values(), column.nulls(), min, max, outlierOffset, rowCount, output);
    return column.nulls() == null && column.min() >= min && column.max() <= max;
  }

  private static void replaceOutliers(int[] offsets, int maxOffset, int replacement, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int offset = offsets[row];
      offsets[row] = offset ^ ((offset ^ replacement) & (offset | (maxOffset - offset)) >> 31);
    }
  }
}
