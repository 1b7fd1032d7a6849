package dev.cohash.storage;

/**
 * Decodes the join index of a colocated table: for each row, the ordinal of its parent row in the
 * same snapshot, or -1 if the parent key is NULL. A result is valid until the next call. Not
 * thread-safe.
 */
public final class ParentReader {
  /** Returns the parent ordinals of rows {@code [start, start + count)}. */
  public int[] readRange(TableSnapshot table, int start, int count) {
    throw new UnsupportedOperationException();
  }

  /** Returns the parent ordinals of the first {@code count} {@code ordinals}; -1 gives -1. */
  public int[] gatherRows(TableSnapshot table, int[] ordinals, int count) {
    throw new UnsupportedOperationException();
  }

  /** Returns bounds of the parent ordinals of a range; -1 counts as NULL. */
  public ValueBounds readBounds(TableSnapshot table, int start, int count) {
    throw new UnsupportedOperationException();
  }
}
