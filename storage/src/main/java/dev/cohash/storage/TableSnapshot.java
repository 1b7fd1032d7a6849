package dev.cohash.storage;

/**
 * The rows of one table in a {@link PartitionSnapshot}, numbered by ordinals from 0. The rows are
 * stored in consecutive segments; readers accept ranges and ordinals that span segments.
 */
public final class TableSnapshot {
  /** Bounds are kept per block of this many rows, counted from the start of each segment. */
  public static final int BLOCK_ROW_COUNT = 1024;

  private TableSnapshot() {}

  /** Returns the size of the ordinal space, which includes deleted rows. */
  public int getOrdinalCount() {
    throw new UnsupportedOperationException();
  }

  public int getSegmentCount() {
    throw new UnsupportedOperationException();
  }

  /** Returns the first ordinal of a segment, or the ordinal count for the segment count. */
  public int getSegmentStart(int segmentIndex) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns whether parent ordinals ascend within each segment. Otherwise the table is sorted by
   * its own date or timestamp column, or has no parent.
   */
  public boolean isSortedByParent() {
    throw new UnsupportedOperationException();
  }

  public boolean hasDeletedRows() {
    throw new UnsupportedOperationException();
  }

  /** Returns whether a scan must skip a row. The parent of a live row is never deleted. */
  public boolean isDeleted(int ordinal) {
    throw new UnsupportedOperationException();
  }

  /**
   * Writes the live ordinals in {@code [start, start + count)} to {@code ordinals}; returns their
   * count.
   */
  public int selectLiveRows(int start, int count, int[] ordinals) {
    throw new UnsupportedOperationException();
  }
}
