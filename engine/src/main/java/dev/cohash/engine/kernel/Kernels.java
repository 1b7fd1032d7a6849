package dev.cohash.engine.kernel;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.jspecify.annotations.Nullable;

/**
 * Loops over the first {@code rowCount} elements of primitive arrays. A kernel may overwrite any of
 * the first {@code rowCount} elements of an output, but none after them.
 */
public sealed interface Kernels permits ScalarKernels, SimdKernels {
  /** The least and greatest of some values; {@code min > max} if there is none. */
  record Bounds(long min, long max) {}

  /** Returns the implementation to use for the next chunk. */
  static Kernels getCurrent() {
    return KernelTiering.getKernels();
  }

  /** Returns a long with the order of {@link Double#compare}. */
  static long encodeDouble(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits ^ (bits >> 63 >>> 1);
  }

  /** Returns whether selections are faster as flags than as positions. */
  boolean prefersFlags();

  /** Flags the non-NULL rows in {@code [min, max]}, which is not empty, and returns their count. */
  int flagLongs(
      long[] values, boolean @Nullable [] nulls, long min, long max, int rowCount, boolean[] flags);

  int flagInts(int[] values, int min, int max, int rowCount, boolean[] flags);

  /** Like {@link #compactMatches}, but flags the rows. */
  int flagMatches(int[] values, int rowCount, boolean[] flags);

  /**
   * Copies the flagged rows to {@code output}, which may be {@code values}; returns their count.
   */
  @CanIgnoreReturnValue
  int compactInts(int[] values, boolean[] flags, int rowCount, int[] output);

  void compactLongs(long[] values, boolean[] flags, int rowCount, long[] output);

  void compactDoubles(double[] values, boolean[] flags, int rowCount, double[] output);

  void compactBooleans(boolean[] values, boolean[] flags, int rowCount, boolean[] output);

  /** Replaces the set flags, in order, by the elements of {@code values}, which is no shorter. */
  void expandFlags(boolean[] values, int rowCount, boolean[] flags);

  /** Selects the rows in {@code [min, max]}, which is not empty, and returns their count. */
  int selectRange(long[] values, long min, long max, int rowCount, int[] selection);

  /** Selects the negative rows, and returns their count. */
  int selectNegative(int[] values, int rowCount, int[] selection);

  /** Selects the flagged rows, and returns their count. */
  @CanIgnoreReturnValue
  int selectFlags(boolean[] flags, int rowCount, int[] selection);

  /**
   * Selects the rows that are not negative, moves their values to the front, and returns their
   * count.
   */
  int compactMatches(int[] values, int rowCount, int[] selection);

  /** Returns the bitwise OR of the values. */
  int combineBits(int[] values, int rowCount);

  /**
   * Sets {@code output[i] = values[indexes[i]]}. {@code output} may be {@code indexes}, or {@code
   * values} if the indexes strictly ascend.
   */
  void gatherInts(int[] values, int[] indexes, int rowCount, int[] output);

  void gatherLongs(long[] values, int[] indexes, int rowCount, long[] output);

  /** Copies {@code values}, with {@code replacement} in the flagged rows. */
  void replaceFlagged(int[] values, boolean[] flags, int replacement, int rowCount, int[] output);

  /** Returns the sum of the rows {@code [start, end)}, which may wrap around. */
  long sumLongs(long[] values, int start, int end);

  Bounds computeBounds(long[] values, int rowCount);

  /**
   * Flags the rows whose bit is set in {@code bitmap}, moves their {@code bitIndexes} to the front,
   * and returns their count. Overwrites {@code scratch}.
   */
  int flagSetBits(int[] bitmap, int[] bitIndexes, int rowCount, boolean[] flags, int[] scratch);

  /** Returns whether each value exceeds its predecessor. */
  boolean isAscending(int[] values, int rowCount);

  /**
   * Outputs the sum of {@code value + addend} up to each row. {@code output} may be {@code values}.
   */
  void computePrefixSums(long[] values, long addend, int rowCount, long[] output);

  /** Requires at least one row. */
  Bounds computeIntBounds(int[] values, int rowCount);

  /** Returns the slot count up to which {@link #addToFourSlots} beats one addition per row. */
  int getMaxMaskedSlotCount();

  /**
   * Adds to {@code sums[slot]} each of the rows {@code [start, end)} whose slot is in {@code
   * [firstSlot, firstSlot + 4)}. {@code sums} must have those elements.
   */
  void addToFourSlots(long[] values, int[] slots, int firstSlot, int start, int end, long[] sums);

  /**
   * Cuts each of {@code terms[start, end)} into a high slice, rounded by adding and subtracting
   * {@code highRounder}, a low slice, rounded by {@code lowRounder}, and a rest, which replaces the
   * term. Adds the slices to {@code sums[0]} and {@code sums[1]}, which must be exact in any order,
   * and returns whether a rest is not 0.
   */
  boolean addSlices(
      double[] terms, int start, int end, double highRounder, double lowRounder, double[] sums);

  /** Outputs {@code value << distance}. */
  void shiftLeft(long[] values, long[] distances, int rowCount, long[] output);

  /**
   * Returns the bits of the least magnitude that is not 0, and of the greatest one. NaN is
   * greatest.
   */
  Bounds computeMagnitudeBounds(double[] values, int rowCount);

  /** Outputs {@link #encodeDouble} of {@code value + addend}. */
  void encodeDoubles(double[] values, double addend, int rowCount, long[] output);

  /**
   * Outputs {@code addend} plus the histogram bin of the distance {@code value + base}, with {@code
   * 2^bitCount} bins per power of two. Requires that no distance has a magnitude of {@code 2^23} or
   * more, and a {@code bitCount} of 0 to 23, so that floats are exact.
   */
  void computeBins(int[] values, int base, int bitCount, int addend, int rowCount, int[] output);

  /** Copies the rows whose level is at least {@code minLevel}. */
  void blendDoubles(double[] values, long[] levels, long minLevel, int rowCount, double[] output);

  /** Outputs {@code base + value}. */
  void widenInts(int[] values, long base, int rowCount, long[] output);

  /** Outputs 1 for true and 0 for false. */
  void widenFlags(boolean[] flags, int rowCount, long[] output);

  /**
   * Outputs {@code value - min} for a row in {@code [min, max]}, a non-empty range of at most 2^31
   * values, and {@code outlierOffset} for the other rows and for NULL.
   */
  void computeOffsets(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int outlierOffset,
      int rowCount,
      int[] output);

  /**
   * Sets {@code output} to {@code (value - min) << shift}, or to {@code nullBits} for NULL,
   * combined with those of its previous bits that {@code keptBits} has.
   */
  void packField(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      int shift,
      long nullBits,
      long keptBits,
      int rowCount,
      long[] output);

  /**
   * Selects the first row, which must exist, and each row that differs from its predecessor.
   * Returns their count.
   */
  int selectRunStarts(int[] values, int rowCount, int[] selection);
}
