package dev.cohash.storage;

import dev.cohash.common.manifest.PartitionStatistics;

/**
 * One partition at one content id. Immutable and thread-safe. It needs no closing: its files stay
 * mapped while it is reachable, whatever is applied, compacted or dropped meanwhile.
 */
public final class PartitionSnapshot {
  private PartitionSnapshot() {}

  /** Returns a partition without rows, whose content id is 0. */
  public static PartitionSnapshot createEmpty(int partitionIndex) {
    throw new UnsupportedOperationException();
  }

  public int getPartitionIndex() {
    throw new UnsupportedOperationException();
  }

  public long getContentId() {
    throw new UnsupportedOperationException();
  }

  public PartitionStatistics getStatistics() {
    throw new UnsupportedOperationException();
  }

  /** Returns a table, which is empty if this partition has none of its rows. */
  public TableSnapshot getTable(int tableId) {
    throw new UnsupportedOperationException();
  }
}
