package dev.cohash.engine.scan;

import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rules out ranges of rows from block bounds: by the ranges on their own columns, and by those on
 * the ancestors that they must join with. Not thread-safe.
 */
public final class BlockPruner {
  /** Ancestors spread over more rows than this are not examined; some of them will match. */
  private static final int MAX_PARENT_SPAN = 16 * TableSnapshot.BLOCK_ROW_COUNT;

  private final int tableId;
  private final List<Integer> columnIndexes;
  private final List<ColumnRange> ranges;
  private final List<ColumnReader> readers;
  private final @Nullable BlockPruner parent;
  private final ParentReader parentReader = new ParentReader();
  private @Nullable TableSnapshot table;

  /** If {@code parent} is not null, only rows whose parent it accepts are needed. */
  public BlockPruner(ScanFilter filter, @Nullable BlockPruner parent) {
    this.parent = parent != null && parent.canPrune() ? parent : null;
    tableId = filter.scan().tableId();
    columnIndexes = filter.scan().columnIndexes();
    ranges = filter.ranges();
    readers =
        ranges.stream()
            .map(
                range ->
                    new ColumnReader(
                        filter.scan().columnIndexes().get(range.outputIndex()),
                        filter.scan().outputs().get(range.outputIndex()).type()))
            .toList();
  }

  void openPartition(PartitionSnapshot partition) {
    table = partition.getTable(tableId, columnIndexes);
    if (parent != null) {
      parent.openPartition(partition);
    }
  }

  /** Returns true only if none of the rows {@code [start, start + count)} is needed. */
  boolean excludesRows(int start, int count) {
    if (table == null || !canPrune()) {
      return false;
    }
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      ValueBounds bounds = readers.get(rangeIndex).readBounds(table, start, count);
      if (ranges.get(rangeIndex).acceptsNone(bounds)) {
        return true;
      }
    }
    if (parent == null) {
      return false;
    }
    ValueBounds parents = parentReader.readBounds(table, start, count);
    if (parents.min() > parents.max()) {
      return true;
    }
    long span = parents.max() - parents.min() + 1;
    return span <= MAX_PARENT_SPAN && parent.excludesRows((int) parents.min(), (int) span);
  }

  private boolean canPrune() {
    return !ranges.isEmpty() || parent != null;
  }
}
