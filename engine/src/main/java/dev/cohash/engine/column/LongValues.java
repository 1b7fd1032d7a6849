package dev.cohash.engine.column;

import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;

/** Kernels over long-encoded values. */
public final class LongValues {

  private LongValues() {}

  /** Returns {@code vector} with tight bounds; {@code min > max} if every row is NULL. */
  public static LongVector tightenBounds(LongVector vector, int rowCount) {
    long[] values = vector.values();
    boolean[] nulls = vector.nulls();
    if (nulls == null) {
      Kernels.Bounds bounds = Kernels.getCurrent().computeBounds(values, rowCount);
      return new LongVector(values, null, bounds.min(), bounds.max());
    }
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (!nulls[row]) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    return new LongVector(values, nulls, min, max);
  }

  /** Returns an upper bound of the absolute values in {@code vector}. */
  public static double getMaxMagnitude(LongVector vector) {
    return Math.max(Math.abs((double) vector.min()), Math.abs((double) vector.max()));
  }

  /** Encodes doubles as longs with PostgreSQL's order: -0 equals 0, and NaN is the greatest. */
  public static LongVector encodeDoubles(DoubleVector vector, int rowCount, long[] output) {
    Kernels.getCurrent().encodeDoubles(vector.values(), 0.0, rowCount, output);
    return new LongVector(output, vector.nulls());
  }

  /** As {@link #encodeDoubles}, but -0 is less than 0, so that decoding restores its sign. */
  public static LongVector encodeSignedDoubles(DoubleVector vector, int rowCount, long[] output) {
    Kernels.getCurrent().encodeDoubles(vector.values(), -0.0, rowCount, output);
    return new LongVector(output, vector.nulls());
  }

  public static long encodeDouble(double value) {
    return Kernels.encodeDouble(value + 0.0);
  }

  /** Inverts {@link #encodeSignedDoubles}. */
  public static DoubleVector decodeDoubles(LongVector vector, int rowCount, double[] output) {
    long[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      output[row] = Double.longBitsToDouble(values[row] ^ (values[row] >> 63 >>> 1));
    }
    return new DoubleVector(output, vector.nulls());
  }

  public static boolean containsNonFinite(double[] values, int rowCount) {
    long maxBits = Kernels.getCurrent().computeMagnitudeBounds(values, rowCount).max();
    return !Double.isFinite(Double.longBitsToDouble(maxBits));
  }
}
