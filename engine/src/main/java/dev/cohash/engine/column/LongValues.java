package dev.cohash.engine.column;

import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;

/** Kernels over long-encoded values. */
public final class LongValues {
  private static final long LOWEST_EXPONENT_BIT = 1L << 52;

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
    double[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      output[row] = encodeDouble(values[row]);
    }
    return new LongVector(output, vector.nulls());
  }

  /** As {@link #encodeDoubles}, but -0 is less than 0, so that decoding restores its sign. */
  public static LongVector encodeSignedDoubles(DoubleVector vector, int rowCount, long[] output) {
    double[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      output[row] = encodeSignedDouble(values[row]);
    }
    return new LongVector(output, vector.nulls());
  }

  public static long encodeDouble(double value) {
    return encodeSignedDouble(value + 0.0);
  }

  private static long encodeSignedDouble(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits ^ (bits >> 63 >>> 1);
  }

  /** Inverts {@link #encodeSignedDoubles}. */
  public static DoubleVector decodeDoubles(LongVector vector, int rowCount, double[] output) {
    long[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      output[row] = Double.longBitsToDouble(values[row] ^ (values[row] >> 63 >>> 1));
    }
    return new DoubleVector(output, vector.nulls());
  }

  /** Incrementing the exponent carries into the sign bit only if all of its bits are set. */
  public static boolean containsNonFinite(double[] values, int rowCount) {
    long carries = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      carries |=
          (Double.doubleToRawLongBits(values[rowIndex]) & Long.MAX_VALUE) + LOWEST_EXPONENT_BIT;
    }
    return carries < 0;
  }
}
