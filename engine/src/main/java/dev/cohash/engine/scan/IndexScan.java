package dev.cohash.engine.scan;

import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.TableSnapshot;
import java.util.function.Supplier;

/** Returns one chunk after each seek, with the rows that an index join refers to. */
public final class IndexScan extends TableScan {
  private int pendingRowCount;

  public IndexScan(ScanFilter filter, Supplier<PartitionSnapshot> partitions) {
    super(filter, partitions);
  }

  public TableSnapshot getTable() {
    return table;
  }

  public void seekRange(int start, int count) {
    pendingRowCount = chunk.loadRange(table, start, count);
  }

  /** The caller keeps {@code ordinals}, which are live, unchanged until the next seek. */
  public void seekRows(int[] ordinals, int count) {
    pendingRowCount = chunk.loadRows(table, ordinals, count);
  }

  /** Returns how many of the rows sought are not deleted. */
  public int getLiveRowCount() {
    return chunk.getLiveRowCount();
  }

  /** Returns the position of each row among those sought. Valid only if some were discarded. */
  public int[] getRetainedPositions() {
    return chunk.getRetainedPositions();
  }

  @Override
  public int nextChunk() {
    int rowCount = pendingRowCount;
    pendingRowCount = 0;
    return rowCount;
  }
}
