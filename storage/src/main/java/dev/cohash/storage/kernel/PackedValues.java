package dev.cohash.storage.kernel;

import static dev.cohash.storage.kernel.DecodingWorkload.TIERING;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive values of one block, each {@code base} plus {@code width} bits. Their flags start at
 * {@code firstFlag}. The scalar loops here finish the SIMD ones, and are their reference.
 */
public record PackedValues(MemorySegment memory, long bitOffset, int width, int base, int count) {
  /** A value of this width, at any bit of a byte, fits in 32 bits. */
  public static final int MAX_WIDTH = 25;

  public static boolean usesSimd() {
    return TIERING.chooseSimd() && SimdKernels.SUPPORTS_SELECTIONS;
  }

  /** Clears the flags of the values outside {@code [low, low + span]}; returns how many remain. */
  public int selectRange(int low, int span, boolean[] flags, int firstFlag) {
    int index = usesSimd() ? SimdKernels.roundToVectors(count) : 0;
    int selectedCount =
        index == 0 ? 0 : SimdKernels.selectRange(this, low - base, span, flags, firstFlag);
    for (; index < count; index++) {
      flags[firstFlag + index] &= Integer.compareUnsigned(readValue(index) - low, span) <= 0;
      selectedCount += flags[firstFlag + index] ? 1 : 0;
    }
    return selectedCount;
  }

  /** Stores the flagged values, or all, from {@code output[target]}, and returns their count. */
  public int unpackSelected(boolean @Nullable [] flags, int firstFlag, int[] output, int target) {
    if (flags == null) {
      BitUnpacker.unpackInts(memory, bitOffset, width, base, count, output, target);
      return count;
    }
    int index = usesSimd() ? SimdKernels.roundToVectors(count) : 0;
    int end =
        index == 0 ? target : SimdKernels.unpackSelected(this, flags, firstFlag, output, target);
    for (; index < count; index++) {
      output[end] = readValue(index);
      end += flags[firstFlag + index] ? 1 : 0;
    }
    return end - target;
  }

  private int readValue(int index) {
    return base + (int) BitUnpacker.readValue(memory, bitOffset + (long) index * width, width);
  }
}
