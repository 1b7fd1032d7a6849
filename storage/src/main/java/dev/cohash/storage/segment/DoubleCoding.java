package dev.cohash.storage.segment;

import dev.cohash.storage.kernel.BitUnpacker;
import org.jspecify.annotations.Nullable;

/**
 * Turns a block of doubles into longs that pack well, without loss. Each block names its coding:
 *
 * <pre>
 * 0      the 64 bits of each value
 * 1      the 32 bits of each value as a float
 * 2 + e  the integer n for which n / 10^e is the value, as for most doubles parsed from text
 * </pre>
 */
final class DoubleCoding {
  private static final int RAW = 0;
  private static final int FLOAT = 1;
  private static final int FIRST_DECIMAL = 2;
  private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

  private DoubleCoding() {}

  /**
   * Stores the longs for {@code doubles[start, start + count)} from index 0; returns their coding.
   */
  static int encodeBlock(
      double[] doubles, boolean @Nullable [] nulls, int start, int count, long[] longs) {
    for (int coding = FIRST_DECIMAL; coding < FIRST_DECIMAL + POWERS_OF_TEN.length; coding++) {
      if (tryCoding(coding, doubles, nulls, start, count, longs)) {
        return coding;
      }
    }
    if (tryCoding(FLOAT, doubles, nulls, start, count, longs)) {
      return FLOAT;
    }
    for (int index = 0; index < count; index++) {
      longs[index] = Double.doubleToRawLongBits(doubles[start + index]);
    }
    return RAW;
  }

  /** Replaces {@code values[start, end)} by the bits of the doubles that they stand for. */
  static void decodeValues(int coding, long[] values, int start, int end) {
    if (coding >= FIRST_DECIMAL) {
      BitUnpacker.divideToDoubles(values, start, end, POWERS_OF_TEN[coding - FIRST_DECIMAL]);
    } else if (coding == FLOAT) {
      for (int index = start; index < end; index++) {
        values[index] = decodeValue(FLOAT, values[index]);
      }
    }
  }

  private static long decodeValue(int coding, long value) {
    return Double.doubleToRawLongBits(
        coding == FLOAT
            ? Float.intBitsToFloat((int) value)
            : value / POWERS_OF_TEN[coding - FIRST_DECIMAL]);
  }

  private static boolean tryCoding(
      int coding,
      double[] doubles,
      boolean @Nullable [] nulls,
      int start,
      int count,
      long[] longs) {
    for (int index = 0; index < count; index++) {
      if (nulls == null || !nulls[start + index]) {
        double value = doubles[start + index];
        longs[index] =
            coding == FLOAT
                ? Float.floatToRawIntBits((float) value)
                : Math.round(value * POWERS_OF_TEN[coding - FIRST_DECIMAL]);
        if (longs[index] >= BitUnpacker.MAX_DIVIDEND
            || longs[index] <= -BitUnpacker.MAX_DIVIDEND
            || decodeValue(coding, longs[index]) != Double.doubleToRawLongBits(value)) {
          return false;
        }
      }
    }
    return true;
  }
}
