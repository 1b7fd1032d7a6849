package dev.cohash.engine.sort;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/**
 * A radix sort of non-negative longs, most significant digit first. After the first digit a range
 * fits the cache, and a range that is already in order, such as the rows of one customer in date
 * order, costs one pass.
 */
final class LongSorter {
  private static final int MAX_DIGIT_BIT_COUNT = 11;
  private static final int MAX_INSERTED_COUNT = 48;

  private final ExecutionLimits limits;

  /** The ends of the digits' ranges, for each level of the recursion. */
  private final int[][] endsByDepth = new int[Long.SIZE][];

  private long[] scratch = {};

  LongSorter(ExecutionLimits limits) {
    this.limits = limits;
  }

  void sortValues(long[] values, int start, int end) {
    sortRange(values, start, end, 0);
  }

  static boolean isAscending(long[] values, int start, int end) {
    long descents = 0;
    for (int index = start + 1; index < end; index++) {
      descents |= values[index] - values[index - 1];
    }
    return descents >= 0;
  }

  private void sortRange(long[] values, int start, int end, int depth) {
    if (end - start <= MAX_INSERTED_COUNT) {
      insertValues(values, start, end);
      return;
    }
    if (isAscending(values, start, end)) {
      return;
    }
    long varyingBits = 0;
    for (int index = start + 1; index < end; index++) {
      varyingBits |= values[index] ^ values[index - 1];
    }
    if (end - start > Chunks.CHUNK_SIZE) {
      limits.checkCancellation();
    }
    int bitCount =
        Math.min(MAX_DIGIT_BIT_COUNT, Integer.SIZE - 2 - Integer.numberOfLeadingZeros(end - start));
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(varyingBits) - bitCount);
    if (endsByDepth[depth] == null) {
      endsByDepth[depth] = new int[1 << MAX_DIGIT_BIT_COUNT];
    }
    int[] ends = endsByDepth[depth];
    distributeValues(values, start, end, shift, 1 << bitCount, ends);
    for (int digit = 0, offset = 0; digit < 1 << bitCount; offset = ends[digit++]) {
      if (ends[digit] - offset > 1) {
        sortRange(values, start + offset, start + ends[digit], depth + 1);
      }
    }
  }

  /** A stable counting sort by one digit. */
  private void distributeValues(
      long[] values, int start, int end, int shift, int digitCount, int[] offsets) {
    Arrays.fill(offsets, 0, digitCount, 0);
    for (int index = start; index < end; index++) {
      offsets[(int) (values[index] >>> shift) & (digitCount - 1)]++;
    }
    for (int digit = 0, offset = 0; digit < digitCount; digit++) {
      int count = offsets[digit];
      offsets[digit] = offset;
      offset += count;
    }
    scratch = limits.growArray(scratch, end - start);
    long[] output = scratch;
    for (int index = start; index < end; index++) {
      output[offsets[(int) (values[index] >>> shift) & (digitCount - 1)]++] = values[index];
    }
    System.arraycopy(output, 0, values, start, end - start);
  }

  private static void insertValues(long[] values, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long value = values[index];
      int target = index;
      for (; target > start && values[target - 1] > value; target--) {
        values[target] = values[target - 1];
      }
      values[target] = value;
    }
  }
}
