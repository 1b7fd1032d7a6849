package dev.cohash.storage.segment;

import static dev.cohash.storage.file.Bytes.LONG;

import java.lang.foreign.MemorySegment;

/** Kernels that expand bit-packed values. */
final class BitUnpacker {
  private BitUnpacker() {}

  /** Returns {@code width} one bits, for a width from 0 to 64, without a branch. */
  static long createMask(int width) {
    return (1L << (width >>> 1) << (width - (width >>> 1))) - 1;
  }

  /**
   * Adds {@code base} to values {@code [first, first + count)} of those packed at {@code offset},
   * and stores them from {@code values[target]}.
   */
  static void unpackValues(
      MemorySegment memory,
      long offset,
      int width,
      long base,
      int first,
      int count,
      long[] values,
      int target) {
    long mask = createMask(width);
    for (int index = 0; index < count; index++) {
      int bitOffset = (first + index) * width;
      long word = memory.get(LONG, offset + (bitOffset >>> 3));
      values[target + index] = base + (word >>> (bitOffset & 7) & mask);
    }
  }
}
