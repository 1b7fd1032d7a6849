package dev.cohash.engine.scan;

import dev.cohash.engine.column.Chunks;
import dev.cohash.storage.PartitionSnapshot;
import dev.cohash.storage.TableSnapshot;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Divides a partition into morsels, and hands each to one worker. A morsel is a range of the rows
 * of one table, together with their rows in some child tables.
 */
public final class MorselQueue {
  private static final int MORSEL_ROW_COUNT = 16 * Chunks.CHUNK_SIZE;

  /** With children, the tables of one morsel's joins and groupings should fit the L2 cache. */
  private static final int PARENT_MORSEL_ROW_COUNT = 2 * Chunks.CHUNK_SIZE;

  private final int tableId;
  private final Set<Integer> childTableIds;
  private final Supplier<PartitionSnapshot> partitions;
  private final AtomicInteger nextMorselIndex = new AtomicInteger();
  private int morselRowCount;
  private int morselCount;
  private long rowCount;

  /** {@code partitions} returns the current partition. */
  public MorselQueue(
      int tableId, Set<Integer> childTableIds, Supplier<PartitionSnapshot> partitions) {
    this.tableId = tableId;
    this.childTableIds = childTableIds;
    this.partitions = partitions;
  }

  /** Refills the queue from the current partition. No worker may be running. */
  public void resetQueue() {
    PartitionSnapshot partition = partitions.get();
    morselRowCount = childTableIds.isEmpty() ? MORSEL_ROW_COUNT : PARENT_MORSEL_ROW_COUNT;
    int ordinalCount = partition.getTable(tableId).getOrdinalCount();
    rowCount = ordinalCount;
    morselCount = Math.max(1, Math.ceilDiv(ordinalCount, morselRowCount));
    for (int childTableId : childTableIds) {
      TableSnapshot child = partition.getTable(childTableId);
      rowCount += child.getOrdinalCount();
      if (child.getOrdinalCount() > 0 && !child.isSortedByParent()) {
        morselCount = 1;
      }
    }
    nextMorselIndex.set(0);
  }

  public void discardMorsels() {
    nextMorselIndex.set(morselCount);
  }

  public int getUsefulWorkerCount(int minRowsPerWorker) {
    return Math.clamp(rowCount / minRowsPerWorker, 1, morselCount);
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
