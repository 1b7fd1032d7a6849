package dev.cohash.engine.kernel;

import dev.cohash.engine.fused.RowOperations;
import org.jspecify.annotations.Nullable;

/** The reference kernels. Their static forms start at any row, to finish the SIMD loops. */
final class ScalarKernels implements Kernels {
  @Override
  public boolean prefersFlags() {
    return false;
  }

  @Override
  public int flagLongs(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int rowCount,
      boolean[] flags) {
    return flagLongs(values, nulls, min, max, 0, rowCount, flags);
  }

  static int flagLongs(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int start,
      int end,
      boolean[] flags) {
    int flaggedCount = 0;
    for (int row = start; row < end; row++) {
      int isRejected = testOutside(values[row] - min, max - min) | readFlag(nulls, row);
      flags[row] = isRejected == 0;
      flaggedCount += 1 - isRejected;
    }
    return flaggedCount;
  }

  @Override
  public int flagInts(int[] values, int min, int max, int rowCount, boolean[] flags) {
    return flagInts(values, min, max, 0, rowCount, flags);
  }

  static int flagInts(int[] values, long min, long max, int start, int end, boolean[] flags) {
    int flaggedCount = 0;
    for (int row = start; row < end; row++) {
      int isRejected = testOutside(values[row] - min, max - min);
      flags[row] = isRejected == 0;
      flaggedCount += 1 - isRejected;
    }
    return flaggedCount;
  }

  @Override
  public int flagMatches(int[] values, int rowCount, boolean[] flags) {
    return flagMatches(values, 0, rowCount, flags, 0);
  }

  static int flagMatches(int[] values, int start, int end, boolean[] flags, int initialCount) {
    var _ = flagInts(values, 0, Integer.MAX_VALUE, start, end, flags);
    return compactInts(values, flags, start, end, values, initialCount);
  }

  @Override
  public void expandFlags(boolean[] values, int rowCount, boolean[] flags) {
    expandFlags(values, 0, rowCount, flags, 0);
  }

  static void expandFlags(boolean[] values, int start, int end, boolean[] flags, int initialCount) {
    for (int row = start, count = initialCount; row < end; row++) {
      flags[row] = flags[row] && values[count++];
    }
  }

  @Override
  public int compactInts(int[] values, boolean[] flags, int rowCount, int[] output) {
    return compactInts(values, flags, 0, rowCount, output, 0);
  }

  static int compactInts(
      int[] values, boolean[] flags, int start, int end, int[] output, int initialCount) {
    int count = initialCount;
    for (int row = start; row < end; row++) {
      output[count] = values[row];
      count += readFlag(flags, row);
    }
    return count;
  }

  @Override
  public void compactLongs(long[] values, boolean[] flags, int rowCount, long[] output) {
    compactLongs(values, flags, 0, rowCount, output, 0);
  }

  static void compactLongs(
      long[] values, boolean[] flags, int start, int end, long[] output, int initialCount) {
    int count = initialCount;
    for (int row = start; row < end; row++) {
      output[count] = values[row];
      count += readFlag(flags, row);
    }
  }

  @Override
  public void compactDoubles(double[] values, boolean[] flags, int rowCount, double[] output) {
    compactDoubles(values, flags, 0, rowCount, output, 0);
  }

  static void compactDoubles(
      double[] values, boolean[] flags, int start, int end, double[] output, int initialCount) {
    int count = initialCount;
    for (int row = start; row < end; row++) {
      output[count] = values[row];
      count += readFlag(flags, row);
    }
  }

  @Override
  public void compactBooleans(boolean[] values, boolean[] flags, int rowCount, boolean[] output) {
    compactBooleans(values, flags, 0, rowCount, output, 0);
  }

  static void compactBooleans(
      boolean[] values, boolean[] flags, int start, int end, boolean[] output, int initialCount) {
    int count = initialCount;
    for (int row = start; row < end; row++) {
      output[count] = values[row];
      count += readFlag(flags, row);
    }
  }

  @Override
  public int selectRange(long[] values, long min, long max, int rowCount, int[] selection) {
    return selectRange(values, min, max, 0, rowCount, selection, 0);
  }

  static int selectRange(
      long[] values, long min, long max, int start, int end, int[] selection, int initialCount) {
    int selectedCount = initialCount;
    for (int row = start; row < end; row++) {
      selection[selectedCount] = row;
      selectedCount += 1 - testOutside(values[row] - min, max - min);
    }
    return selectedCount;
  }

  @Override
  public int selectNegative(int[] values, int rowCount, int[] selection) {
    return selectNegative(values, 0, rowCount, selection, 0);
  }

  static int selectNegative(int[] values, int start, int end, int[] selection, int initialCount) {
    int selectedCount = initialCount;
    for (int row = start; row < end; row++) {
      selection[selectedCount] = row;
      selectedCount += values[row] >>> 31;
    }
    return selectedCount;
  }

  @Override
  public int selectFlags(boolean[] flags, int rowCount, int[] selection) {
    return selectFlags(flags, 0, rowCount, selection, 0);
  }

  static int selectFlags(boolean[] flags, int start, int end, int[] selection, int initialCount) {
    int selectedCount = initialCount;
    for (int row = start; row < end; row++) {
      selection[selectedCount] = row;
      selectedCount += readFlag(flags, row);
    }
    return selectedCount;
  }

  @Override
  public int compactMatches(int[] values, int rowCount, int[] selection) {
    return compactMatches(values, 0, rowCount, selection, 0);
  }

  static int compactMatches(int[] values, int start, int end, int[] selection, int initialCount) {
    int selectedCount = initialCount;
    for (int row = start; row < end; row++) {
      int value = values[row];
      selection[selectedCount] = row;
      values[selectedCount] = value;
      selectedCount += ~value >>> 31;
    }
    return selectedCount;
  }

  @Override
  public int combineBits(int[] values, int rowCount) {
    return combineBits(values, 0, rowCount);
  }

  static int combineBits(int[] values, int start, int end) {
    int bits = 0;
    for (int row = start; row < end; row++) {
      bits |= values[row];
    }
    return bits;
  }

  @Override
  public void gatherInts(int[] values, int[] indexes, int rowCount, int[] output) {
    gatherInts(values, indexes, 0, rowCount, output);
  }

  static void gatherInts(int[] values, int[] indexes, int start, int end, int[] output) {
    for (int row = start; row < end; row++) {
      output[row] = values[indexes[row]];
    }
  }

  @Override
  public void gatherLongs(long[] values, int[] indexes, int rowCount, long[] output) {
    gatherLongs(values, indexes, 0, rowCount, output);
  }

  static void gatherLongs(long[] values, int[] indexes, int start, int end, long[] output) {
    for (int row = start; row < end; row++) {
      output[row] = values[indexes[row]];
    }
  }

  @Override
  public void replaceFlagged(
      int[] values, boolean[] flags, int replacement, int rowCount, int[] output) {
    replaceFlagged(values, flags, replacement, 0, rowCount, output);
  }

  static void replaceFlagged(
      int[] values, boolean[] flags, int replacement, int start, int end, int[] output) {
    for (int row = start; row < end; row++) {
      output[row] = values[row] ^ ((values[row] ^ replacement) & -readFlag(flags, row));
    }
  }

  @Override
  public long sumLongs(long[] values, int start, int end) {
    return sumRange(values, start, end);
  }

  static long sumRange(long[] values, int start, int end) {
    long sum = 0;
    for (int row = start; row < end; row++) {
      sum += values[row];
    }
    return sum;
  }

  @Override
  public Bounds computeBounds(long[] values, int rowCount) {
    return extendBounds(values, 0, rowCount, Long.MAX_VALUE, Long.MIN_VALUE);
  }

  @Override
  public Bounds computeIntBounds(int[] values, int rowCount) {
    return extendIntBounds(values, 0, rowCount, Integer.MAX_VALUE, Integer.MIN_VALUE);
  }

  @Override
  public boolean isAscending(int[] values, int rowCount) {
    return isAscending(values, 1, rowCount);
  }

  static boolean isAscending(int[] values, int start, int end) {
    for (int row = start; row < end; row++) {
      if (values[row] <= values[row - 1]) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void computePrefixSums(long[] values, long addend, int rowCount, long[] output) {
    computePrefixSums(values, addend, 0, rowCount, output);
  }

  static void computePrefixSums(long[] values, long addend, int start, int end, long[] output) {
    long sum = start == 0 ? 0 : output[start - 1];
    for (int row = start; row < end; row++) {
      sum += values[row] + addend;
      output[row] = sum;
    }
  }

  @Override
  public int flagSetBits(
      int[] bitmap, int[] bitIndexes, int rowCount, boolean[] flags, int[] scratch) {
    return flagSetBits(bitmap, bitIndexes, 0, rowCount, flags, 0);
  }

  static int flagSetBits(
      int[] bitmap, int[] bitIndexes, int start, int end, boolean[] flags, int initialCount) {
    for (int row = start; row < end; row++) {
      flags[row] = (bitmap[bitIndexes[row] >>> 5] >>> bitIndexes[row] & 1) != 0;
    }
    return compactInts(bitIndexes, flags, start, end, bitIndexes, initialCount);
  }

  static Bounds extendIntBounds(int[] values, int start, int end, int initialMin, int initialMax) {
    int min = initialMin;
    int max = initialMax;
    for (int row = start; row < end; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    return new Bounds(min, max);
  }

  @Override
  public int getMaxMaskedSlotCount() {
    return 0;
  }

  @Override
  public void addToFourSlots(
      long[] values, int[] slots, int firstSlot, int start, int end, long[] sums) {
    addRangeToFourSlots(values, slots, firstSlot, start, end, sums);
  }

  static void addRangeToFourSlots(
      long[] values, int[] slots, int firstSlot, int start, int end, long[] sums) {
    for (int row = start; row < end; row++) {
      if ((slots[row] - firstSlot) >>> 2 == 0) {
        sums[slots[row]] += values[row];
      }
    }
  }

  @Override
  public boolean addSlices(
      double[] terms, int start, int end, double highRounder, double lowRounder, double[] sums) {
    return addRangeSlices(terms, start, end, highRounder, lowRounder, sums) != 0;
  }

  /** Returns the bitwise OR of the magnitudes of the rests. */
  static long addRangeSlices(
      double[] terms, int start, int end, double highRounder, double lowRounder, double[] sums) {
    double highSum = 0;
    double lowSum = 0;
    long restBits = 0;
    for (int row = start; row < end; row++) {
      double high = (terms[row] + highRounder) - highRounder;
      double rest = terms[row] - high;
      double low = (rest + lowRounder) - lowRounder;
      terms[row] = rest - low;
      restBits |= Double.doubleToRawLongBits(rest - low);
      highSum += high;
      lowSum += low;
    }
    sums[0] += highSum;
    sums[1] += lowSum;
    return restBits & Long.MAX_VALUE;
  }

  @Override
  public void shiftLeft(long[] values, long[] distances, int rowCount, long[] output) {
    shiftLeft(values, distances, 0, rowCount, output);
  }

  static void shiftLeft(long[] values, long[] distances, int start, int end, long[] output) {
    for (int row = start; row < end; row++) {
      output[row] = values[row] << distances[row];
    }
  }

  static Bounds extendBounds(long[] values, int start, int end, long initialMin, long initialMax) {
    long min = initialMin;
    long max = initialMax;
    for (int row = start; row < end; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    return new Bounds(min, max);
  }

  @Override
  public Bounds computeMagnitudeBounds(double[] values, int rowCount) {
    return extendMagnitudeBounds(values, 0, rowCount, Long.MAX_VALUE, 0);
  }

  static Bounds extendMagnitudeBounds(
      double[] values, int start, int end, long initialMin, long initialMax) {
    long min = initialMin;
    long max = initialMax;
    for (int row = start; row < end; row++) {
      long bits = Double.doubleToRawLongBits(values[row]) & Long.MAX_VALUE;
      min = bits < min && bits != 0 ? bits : min;
      max = bits > max ? bits : max;
    }
    return new Bounds(min, max);
  }

  @Override
  public void encodeDoubles(double[] values, double addend, int rowCount, long[] output) {
    encodeDoubles(values, addend, 0, rowCount, output);
  }

  static void encodeDoubles(double[] values, double addend, int start, int end, long[] output) {
    for (int row = start; row < end; row++) {
      output[row] = Kernels.encodeDouble(values[row] + addend);
    }
  }

  @Override
  public void computeBins(
      int[] values, int base, int bitCount, int addend, int rowCount, int[] output) {
    computeBins(values, base, bitCount, addend, 0, rowCount, output);
  }

  static void computeBins(
      int[] values, int base, int bitCount, int addend, int start, int end, int[] output) {
    int linearLimit = 1 << bitCount;
    int limitBits = Float.floatToRawIntBits((float) linearLimit);
    for (int row = start; row < end; row++) {
      int distance = values[row] + base;
      int magnitude = Math.abs(distance);
      int bits = Float.floatToRawIntBits((float) (magnitude + Math.max(linearLimit, magnitude)));
      output[row] =
          (((bits - limitBits) >> (Float.PRECISION - 1 - bitCount)) ^ (distance >> 31)) + addend;
    }
  }

  @Override
  public void blendDoubles(
      double[] values, long[] levels, long minLevel, int rowCount, double[] output) {
    blendDoubles(values, levels, minLevel, 0, rowCount, output);
  }

  static void blendDoubles(
      double[] values, long[] levels, long minLevel, int start, int end, double[] output) {
    for (int row = start; row < end; row++) {
      long keepsOutput = (levels[row] - minLevel) >>> 63;
      output[row] =
          Double.longBitsToDouble(
              RowOperations.selectValue(
                  keepsOutput,
                  Double.doubleToRawLongBits(output[row]),
                  Double.doubleToRawLongBits(values[row])));
    }
  }

  @Override
  public void widenInts(int[] values, long base, int rowCount, long[] output) {
    widenInts(values, base, 0, rowCount, output);
  }

  static void widenInts(int[] values, long base, int start, int end, long[] output) {
    for (int row = start; row < end; row++) {
      output[row] = base + values[row];
    }
  }

  @Override
  public void widenFlags(boolean[] flags, int rowCount, long[] output) {
    widenFlags(flags, 0, rowCount, output);
  }

  static void widenFlags(boolean[] flags, int start, int end, long[] output) {
    for (int row = start; row < end; row++) {
      output[row] = readFlag(flags, row);
    }
  }

  @Override
  public void computeOffsets(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int outlierOffset,
      int rowCount,
      int[] output) {
    computeOffsets(values, nulls, min, max, outlierOffset, 0, rowCount, output);
  }

  static void computeOffsets(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int outlierOffset,
      int start,
      int end,
      int[] output) {
    for (int row = start; row < end; row++) {
      long offset = values[row] - min;
      int outlierMask = -(testOutside(offset, max - min) | readFlag(nulls, row));
      output[row] = ((int) offset & ~outlierMask) | (outlierOffset & outlierMask);
    }
  }

  @Override
  public void packField(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      int shift,
      long nullBits,
      long keptBits,
      int rowCount,
      long[] output) {
    packField(values, nulls, min, shift, nullBits, keptBits, 0, rowCount, output);
  }

  static void packField(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      int shift,
      long nullBits,
      long keptBits,
      int start,
      int end,
      long[] output) {
    if (nulls == null) {
      for (int row = start; row < end; row++) {
        output[row] = (output[row] & keptBits) | (values[row] - min) << shift;
      }
      return;
    }
    for (int row = start; row < end; row++) {
      long nullMask = -readFlag(nulls, row);
      long field = ((values[row] - min) << shift & ~nullMask) | (nullBits & nullMask);
      output[row] = (output[row] & keptBits) | field;
    }
  }

  @Override
  public int selectRunStarts(int[] values, int rowCount, int[] selection) {
    selection[0] = 0;
    return selectRunStarts(values, 1, rowCount, selection, 1);
  }

  static int selectRunStarts(int[] values, int start, int end, int[] selection, int initialCount) {
    int selectedCount = initialCount;
    for (int row = start; row < end; row++) {
      int difference = values[row] ^ values[row - 1];
      selection[selectedCount] = row;
      selectedCount += (difference | -difference) >>> 31;
    }
    return selectedCount;
  }

  /** Returns 1 if {@code offset} exceeds {@code span} as an unsigned number, without a branch. */
  private static int testOutside(long offset, long span) {
    return (int) (((~span & offset) | (~(span ^ offset) & (span - offset))) >>> 63);
  }

  private static int readFlag(boolean @Nullable [] flags, int row) {
    return flags != null && flags[row] ? 1 : 0;
  }
}
