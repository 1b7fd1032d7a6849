package dev.cohash.engine.column;

import dev.cohash.common.vector.LongVector;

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
}
