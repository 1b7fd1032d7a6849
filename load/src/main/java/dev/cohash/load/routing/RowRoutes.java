package dev.cohash.load.routing;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import dev.cohash.load.spool.ScratchMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The partition of each row of a {@link TableRows}, or {@code KeyIndex.ABSENT}, and whether the
 * batch creates its parent. Threads may write different rows concurrently.
 */
final class RowRoutes {
  private final MemorySegment partitions;
  private final MemorySegment newParentFlags;

  RowRoutes(long rowCount, ScratchMemory memory) {
    partitions = memory.allocateZeroes(rowCount * Integer.BYTES);
    newParentFlags = memory.allocateZeroes(rowCount);
  }

  int getPartition(long rowNumber) {
    return partitions.getAtIndex(JAVA_INT_UNALIGNED, rowNumber);
  }

  void setPartition(long rowNumber, int partitionIndex) {
    partitions.setAtIndex(JAVA_INT_UNALIGNED, rowNumber, partitionIndex);
  }

  int[] getPartitions(long firstRowNumber, int rowCount) {
    return partitions
        .asSlice(firstRowNumber * Integer.BYTES, (long) rowCount * Integer.BYTES)
        .toArray(JAVA_INT_UNALIGNED);
  }

  void setPartitions(long firstRowNumber, int[] values) {
    MemorySegment.copy(
        values, 0, partitions, JAVA_INT_UNALIGNED, firstRowNumber * Integer.BYTES, values.length);
  }

  void setPartitions(long[] rowNumbers, int[] values) {
    for (int position = 0; position < values.length; position++) {
      setPartition(rowNumbers[position], values[position]);
    }
  }

  /** Returns 1 for each row whose parent is new, and 0 for the others. */
  byte[] getNewParentFlags(long firstRowNumber, int rowCount) {
    return newParentFlags.asSlice(firstRowNumber, rowCount).toArray(ValueLayout.JAVA_BYTE);
  }

  void setNewParentFlags(long firstRowNumber, byte[] flags) {
    newParentFlags.asSlice(firstRowNumber).copyFrom(MemorySegment.ofArray(flags));
  }
}
