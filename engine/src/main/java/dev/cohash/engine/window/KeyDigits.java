package dev.cohash.engine.window;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.Offsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A composite key as arrays of non-negative ints, most significant first. A narrow column is one
 * digit and is not copied, a wide one takes up to three, and NULL flags take one more.
 */
final class KeyDigits {
  /**
   * @param sign 1 if the digit ascends with the key, and -1 if it descends
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Digit(int[] values, int max, int sign) {}

  private static final int DIGIT_BIT_COUNT = Integer.SIZE - 1;

  private final ExecutionLimits limits;
  private final List<Digit> digits = new ArrayList<>();
  private final List<int[]> buffers = new ArrayList<>();
  private int usedBufferCount;

  KeyDigits(ExecutionLimits limits) {
    this.limits = limits;
  }

  List<Digit> getDigits() {
    return digits;
  }

  void clearDigits() {
    digits.clear();
    usedBufferCount = 0;
  }

  /** Appends values in {@code [0, max]}. A constant needs no digit. */
  void appendDigit(int[] values, int max, int sign) {
    if (max > 0) {
      digits.add(new Digit(values, max, sign));
    }
  }

  void appendColumn(BufferedColumn column, boolean descending, boolean nullsFirst, int rowCount) {
    int sign = descending ? -1 : 1;
    Offsets offsets = column.findOffsets();
    if (offsets != null) {
      appendDigit(offsets.values(), (int) (offsets.max() - offsets.min()), sign);
      return;
    }
    LongVector codes = column.getOrderCodes();
    boolean[] nulls = codes.nulls();
    int[] nullFlags = nulls == null ? null : reserveBuffer(rowCount);
    if (nulls != null && nullFlags != null) {
      for (int row = 0; row < rowCount; row++) {
        nullFlags[row] = nulls[row] ? 1 : 0;
      }
      appendDigit(nullFlags, 1, nullsFirst ? -1 : 1);
    }
    long span = codes.min() < codes.max() ? codes.max() - codes.min() : 0;
    for (int bitCount = Long.SIZE - Long.numberOfLeadingZeros(span); bitCount > 0; ) {
      int shift = Math.max(0, bitCount - DIGIT_BIT_COUNT);
      int mask = -1 >>> (Integer.SIZE - (bitCount - shift));
      int[] values = reserveBuffer(rowCount);
      extractBits(codes.values(), codes.min(), shift, mask, rowCount, values);
      for (int row = 0; nullFlags != null && row < rowCount; row++) {
        values[row] &= nullFlags[row] - 1;
      }
      appendDigit(values, mask, sign);
      bitCount = shift;
    }
  }

  /** Returns whether the key of {@code row} is less than that of {@code otherRow}. */
  boolean precedesRow(int row, int otherRow) {
    for (Digit digit : digits) {
      int difference = digit.values[row] - digit.values[otherRow];
      if (difference != 0) {
        return difference * digit.sign < 0;
      }
    }
    return false;
  }

  private static void extractBits(
      long[] codes, long min, int shift, int mask, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = (int) ((codes[row] - min) >>> shift) & mask;
    }
  }

  private int[] reserveBuffer(int rowCount) {
    if (usedBufferCount == buffers.size()) {
      buffers.add(new int[0]);
    }
    buffers.set(usedBufferCount, limits.growArray(buffers.get(usedBufferCount), rowCount));
    return buffers.get(usedBufferCount++);
  }
}
