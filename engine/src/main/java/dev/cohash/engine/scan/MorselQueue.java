package dev.cohash.engine.scan;

import dev.cohash.engine.column.Chunks;
import dev.cohash.storage.PartitionSnapshot;
import dev.cohash.storage.TableSnapshot;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Divides a partition into morsels, and hands each to one worker. A morsel is a range of the rows
 * of one table, together with their rows in some child tables.
 */
public final class MorselQueue {
  private static final int MORSEL_ROW_COUNT = 16 * Chunks.CHUNK_SIZE;

  /** With children, the tables of one morsel's joins and groupings should fit the L2 cache. */
  private static final int PARENT_MORSEL_ROW_COUNT = 2 * Chunks.CHUNK_SIZE;

  private final int tableId;
  private final Supplier<PartitionSnapshot> partitions;
  private final Function<PartitionSnapshot, Division> divider;
  private final AtomicInteger nextMorselIndex = new AtomicInteger();
  private int morselRowCount;
  private int morselCount;
  private Division division = new Division(1, 0, 1);

  /** {@code scannedRowCount} counts the rows of all tables and morsels. */
  private record Division(int morselRowCount, long scannedRowCount, int maxWorkerCount) {}

  private MorselQueue(
      int tableId,
      Supplier<PartitionSnapshot> partitions,
      Function<PartitionSnapshot, Division> divider) {
    this.tableId = tableId;
    this.partitions = partitions;
    this.divider = divider;
  }

  /** {@code partitions} returns the current partition. */
  public static MorselQueue createForRanges(
      int tableId, Set<Integer> childTableIds, Supplier<PartitionSnapshot> partitions) {
    return new MorselQueue(
        tableId,
        partitions,
        partition -> {
          int morselRowCount = childTableIds.isEmpty() ? MORSEL_ROW_COUNT : PARENT_MORSEL_ROW_COUNT;
          long rowCount = partition.getTable(tableId).getOrdinalCount();
          for (int childTableId : childTableIds) {
            TableSnapshot child = partition.getTable(childTableId);
            rowCount += child.getOrdinalCount();
            if (child.getOrdinalCount() > 0 && !child.isSortedByParent()) {
              morselRowCount = Integer.MAX_VALUE;
            }
          }
          return new Division(morselRowCount, rowCount, Integer.MAX_VALUE);
        });
  }

  /** Returns a queue of a few large morsels, for scans that end in a {@link SliceFilter}. */
  public static MorselQueue createForSlices(
      int tableId,
      Supplier<PartitionSnapshot> partitions,
      int maxWorkerCount,
      ToIntFunction<PartitionSnapshot> sliceCounter) {
    return new MorselQueue(
        tableId,
        partitions,
        partition -> {
          int sliceCount = Math.max(1, sliceCounter.applyAsInt(partition));
          int sliceRowCount =
              Math.ceilDiv(partition.getTable(tableId).getOrdinalCount(), sliceCount);
          return new Division(Math.max(1, sliceRowCount), partition.getRowCount(), maxWorkerCount);
        });
  }

  /** Refills the queue from the current partition. No worker may be running. */
  public void resetQueue() {
    PartitionSnapshot partition = partitions.get();
    division = divider.apply(partition);
    morselRowCount = division.morselRowCount;
    morselCount =
        Math.max(1, Math.ceilDiv(partition.getTable(tableId).getOrdinalCount(), morselRowCount));
    nextMorselIndex.set(0);
  }

  public void discardMorsels() {
    nextMorselIndex.set(morselCount);
  }

  public int getUsefulWorkerCount(int minRowsPerWorker) {
    return Math.clamp(
        division.scannedRowCount / minRowsPerWorker,
        1,
        Math.min(morselCount, division.maxWorkerCount));
  }

  int getTableId() {
    return tableId;
  }

  /** Moves {@code cursor} to the next morsel; returns false if there is none. */
  public boolean takeMorsel(MorselCursor cursor) {
    int morselIndex = nextMorselIndex.getAndIncrement();
    if (morselIndex >= morselCount) {
      return false;
    }
    cursor.setRange(
        morselIndex == 0 ? MorselCursor.UNBOUNDED_START : morselIndex * morselRowCount,
        morselIndex == morselCount - 1
            ? MorselCursor.UNBOUNDED_END
            : (morselIndex + 1) * morselRowCount);
    return true;
  }
}
