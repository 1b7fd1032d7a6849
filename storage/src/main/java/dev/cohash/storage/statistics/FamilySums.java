package dev.cohash.storage.statistics;

import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * One sum for each family of some rows. The sums of a delta, or of up to a million families, are in
 * an array, because an access to a memory segment is not inlined where its class varies.
 */
final class FamilySums {
  private static final int MAX_HEAP_SUM_COUNT = 1 << 20;

  private final IntArray families;
  private final int[] blockFamilies;
  private final double[] heapSums;

  /** Has the sums of the families past {@code heapSums}. */
  private final MemorySegment overflowSums;

  /** {@code memory} is zeroed, and has room for one double per family. */
  FamilySums(IntArray families, MemorySegment memory) {
    this.families = families;
    blockFamilies = new int[Math.min(families.getLength(), TableSnapshot.BLOCK_ROW_COUNT)];
    heapSums = new double[(int) Math.min(memory.byteSize() / Double.BYTES, MAX_HEAP_SUM_COUNT)];
    overflowSums = memory.asSlice((long) heapSums.length * Double.BYTES);
  }

  /** Adds the absolute value of {@code numbers[i]} to the family of row {@code start + i}. */
  void addMagnitudes(int start, int count, double[] numbers) {
    families.copyTo(start, count, blockFamilies);
    for (int index = 0; index < count; index++) {
      int family = blockFamilies[index];
      if (family < heapSums.length) {
        heapSums[family] += Math.abs(numbers[index]);
      } else {
        int offset = family - heapSums.length;
        overflowSums.setAtIndex(
            ValueLayout.JAVA_DOUBLE,
            offset,
            overflowSums.getAtIndex(ValueLayout.JAVA_DOUBLE, offset) + Math.abs(numbers[index]));
      }
    }
  }

  /** Returns an upper bound of the sum of any family, and clears the sums. */
  double takeMaxSum() {
    double maxSum = 0;
    for (int family = StatisticsCollector.UNKNOWN_FAMILY + 1; family < heapSums.length; family++) {
      maxSum = Math.max(maxSum, heapSums[family]);
    }
    for (long offset = 0; offset < overflowSums.byteSize() / Double.BYTES; offset++) {
      maxSum = Math.max(maxSum, overflowSums.getAtIndex(ValueLayout.JAVA_DOUBLE, offset));
    }
    maxSum += heapSums[StatisticsCollector.UNKNOWN_FAMILY];
    Arrays.fill(heapSums, 0);
    overflowSums.fill((byte) 0);
    return maxSum;
  }
}
