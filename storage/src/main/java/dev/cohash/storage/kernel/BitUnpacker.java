package dev.cohash.storage.kernel;

import static dev.cohash.storage.file.Bytes.LONG;
import static dev.cohash.storage.kernel.DecodingWorkload.TIERING;

import java.lang.foreign.MemorySegment;

/**
 * Expands bit-packed values. The kernels read up to 64 bytes past the last value, which the
 * directory of a run provides, and overwrite up to {@link #ARRAY_PADDING} elements past the last
 * result.
 */
public final class BitUnpacker {
  public static final int ARRAY_PADDING = 16;

  /** Integers below this magnitude are accepted by {@link #divideToDoubles}. */
  public static final long MAX_DIVIDEND = 1L << 51;

  private BitUnpacker() {}

  /** Returns the {@code width} bits at {@code bitOffset}. */
  public static long readValue(MemorySegment memory, long bitOffset, int width) {
    return memory.get(LONG, bitOffset >>> 3) >>> (bitOffset & 7) & createMask(width);
  }

  /**
   * Adds {@code base} to {@code count} values from {@code bitOffset}; stores them from {@code
   * target}.
   */
  public static void unpackLongs(
      MemorySegment memory,
      long bitOffset,
      int width,
      long base,
      int count,
      long[] values,
      int target) {
    if (TIERING.chooseSimd()) {
      SimdKernels.unpackLongs(memory, bitOffset, width, base, count, values, target);
      return;
    }
    long[] words = copyWords(memory, bitOffset, width, count);
    long mask = createMask(width);
    int end = target + count;
    int bit = (int) bitOffset & 7;
    for (; width <= 16 && target < end; target += 4, bit += 4 * width) {
      long bits = extractBits(words, bit);
      values[target] = base + (bits & mask);
      values[target + 1] = base + (bits >>> width & mask);
      values[target + 2] = base + (bits >>> (2 * width) & mask);
      values[target + 3] = base + (bits >>> (3 * width) & mask);
    }
    for (; width <= 32 && target < end; target += 2, bit += 2 * width) {
      long bits = extractBits(words, bit);
      values[target] = base + (bits & mask);
      values[target + 1] = base + (bits >>> width & mask);
    }
    for (; target < end; target++, bit += width) {
      values[target] = base + (extractBits(words, bit) & mask);
    }
  }

  /** As {@link #unpackLongs}, for values that fit in an int. */
  public static void unpackInts(
      MemorySegment memory,
      long bitOffset,
      int width,
      int base,
      int count,
      int[] values,
      int target) {
    if (TIERING.chooseSimd() && width <= PackedValues.MAX_WIDTH) {
      SimdKernels.unpackInts(memory, bitOffset, width, base, count, values, target);
      return;
    }
    long[] words = copyWords(memory, bitOffset, width, count);
    long mask = createMask(width);
    int end = target + count;
    int bit = (int) bitOffset & 7;
    for (; width <= 16 && target < end; target += 4, bit += 4 * width) {
      long bits = extractBits(words, bit);
      values[target] = base + (int) (bits & mask);
      values[target + 1] = base + (int) (bits >>> width & mask);
      values[target + 2] = base + (int) (bits >>> (2 * width) & mask);
      values[target + 3] = base + (int) (bits >>> (3 * width) & mask);
    }
    for (; target < end; target += 2, bit += 2 * width) {
      long bits = extractBits(words, bit);
      values[target] = base + (int) (bits & mask);
      values[target + 1] = base + (int) (bits >>> width & mask);
    }
  }

  /**
   * Sets {@code flags[target + i]}, which is clear, for each set bit {@code i} in {@code [start,
   * end)}.
   */
  public static void markBits(long bits, int start, int end, boolean[] flags, int target) {
    if (end - start == Long.SIZE && TIERING.chooseSimd()) {
      SimdKernels.expandBits(bits, flags, target);
      return;
    }
    for (bits &= -1L << start & -1L >>> -end; bits != 0; bits &= bits - 1) {
      flags[target + Long.numberOfTrailingZeros(bits)] = true;
    }
  }

  /** Replaces each of {@code codes[start, end)} by its entry of {@code translation}. */
  public static void translateCodes(int[] translation, int[] codes, int start, int end) {
    int index =
        TIERING.chooseSimd() ? SimdKernels.translateCodes(translation, codes, start, end) : start;
    for (; index < end; index++) {
      codes[index] = translation[codes[index]];
    }
  }

  /** Replaces each of {@code values[start, end)} by the bits of its quotient as a double. */
  public static void divideToDoubles(long[] values, int start, int end, double divisor) {
    int index =
        TIERING.chooseSimd() ? SimdKernels.divideToDoubles(values, start, end, divisor) : start;
    for (; index < end; index++) {
      values[index] = Double.doubleToRawLongBits(values[index] / divisor);
    }
  }

  /** Returns {@code width} one bits, for a width from 0 to 64, without a branch. */
  static long createMask(int width) {
    return (1L << (width >>> 1) << (width - (width >>> 1))) - 1;
  }

  /**
   * One bulk copy spares each value the checks of a memory access, which are slow until compiled.
   */
  private static long[] copyWords(MemorySegment memory, long bitOffset, int width, int count) {
    long[] words = new long[count * width / Long.SIZE + 3];
    MemorySegment.copy(memory, LONG, bitOffset >>> 3, words, 0, words.length);
    return words;
  }

  private static long extractBits(long[] words, int bit) {
    return words[bit >>> 6] >>> bit | words[(bit >>> 6) + 1] << 1 << ~bit;
  }
}
