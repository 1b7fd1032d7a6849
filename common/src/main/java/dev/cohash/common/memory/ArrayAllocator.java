package dev.cohash.common.memory;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Grows arrays geometrically, and accounts for the added bytes. */
public abstract class ArrayAllocator {
  /** For arrays whose owner bounds their size by other means. */
  public static final ArrayAllocator UNACCOUNTED =
      new ArrayAllocator() {
        @Override
        public void reserveBytes(long byteCount) {}
      };

  /** The estimated size of a boxed value and the reference to it. */
  public static final int BOXED_VALUE_BYTES = 64;

  /** Long enough for the gather kernels to load a small table into registers. */
  private static final int MIN_ARRAY_LENGTH = 32;

  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  /** Charges {@code byteCount} bytes before they are allocated, and may wait for them. */
  public abstract void reserveBytes(long byteCount);

  /** Returns {@code array}, or a zero-extended copy that has at least {@code length} elements. */
  public final long[] growArray(long[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Long.BYTES));
  }

  public final double[] growArray(double[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Double.BYTES));
  }

  public final int[] growArray(int[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, Integer.BYTES));
  }

  public final byte[] growArray(byte[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, 1));
  }

  public final boolean[] growArray(boolean[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, 1));
  }

  public final @Nullable Object[] growArray(@Nullable Object[] array, long length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, reserveGrowth(array.length, length, BOXED_VALUE_BYTES));
  }

  /** Returns {@code requiredLength}, or fails with SQLSTATE 54000 if no array is that long. */
  public static int checkLength(long requiredLength) {
    if (requiredLength > MAX_ARRAY_LENGTH) {
      throw MemoryPool.createLimitError(
          "query needs an array of %d elements; the limit is %d"
              .formatted(requiredLength, MAX_ARRAY_LENGTH));
    }
    return (int) requiredLength;
  }

  private int reserveGrowth(int length, long requiredLength, int elementBytes) {
    int newLength =
        Math.clamp(
            Math.max(checkLength(requiredLength), 2L * length), MIN_ARRAY_LENGTH, MAX_ARRAY_LENGTH);
    reserveBytes(
        ArrayFootprint.computeBytes((long) newLength * elementBytes)
            - ArrayFootprint.computeBytes((long) length * elementBytes));
    return newLength;
  }
}
