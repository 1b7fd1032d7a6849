package dev.cohash.storage;

import dev.cohash.storage.segment.TableLayout;

/**
 * Decodes the join index of a colocated table: for each row, the ordinal of its parent row in the
 * same snapshot, or -1 if the parent key is NULL. A result is valid until the next call. Not
 * thread-safe.
 */
public final class ParentReader {
  private final LongDecoder decoder = new LongDecoder(TableLayout.PARENT_COLUMN);
  private int[] parents = {};

  /** Returns the parent ordinals of rows {@code [start, start + count)}. */
  public int[] readRange(TableSnapshot table, int start, int count) {
    decoder.decodeRange(table, start, count);
    return narrowResult(count);
  }

  /** Returns the parent ordinals of the first {@code count} {@code ordinals}; -1 gives -1. */
  public int[] gatherRows(TableSnapshot table, int[] ordinals, int count) {
    decoder.decodeRows(table, ordinals, count);
    return narrowResult(count);
  }

  /** Returns bounds of the parent ordinals of a range; -1 counts as NULL. */
  public ValueBounds readBounds(TableSnapshot table, int start, int count) {
    return decoder.readBounds(table, start, count);
  }

  private int[] narrowResult(int count) {
    long[] values = decoder.getValues();
    parents = parents.length < count ? new int[values.length] : parents;
    for (int index = 0; index < count; index++) {
      parents[index] = (int) values[index];
    }
    boolean[] nulls = decoder.getNulls();
    if (nulls != null) {
      for (int index = 0; index < count; index++) {
        parents[index] |= nulls[index] ? -1 : 0;
      }
    }
    return parents;
  }
}
