package dev.cohash.storage;

import dev.cohash.storage.kernel.RowPicker;
import dev.cohash.storage.segment.TableLayout;

/**
 * Decodes the join index of a colocated table: for each row, the ordinal of its parent row in the
 * same snapshot, or -1 if the parent key is NULL. A result is valid until the next call. Not
 * thread-safe.
 */
public final class ParentReader {
  private final ColumnDecoder decoder =
      new ColumnDecoder(TableLayout.PARENT_COLUMN, ColumnDecoder.Output.INTS);

  /** Returns the parent ordinals of rows {@code [start, start + count)}. */
  public int[] readRange(TableSnapshot table, int start, int count) {
    decoder.decodeRange(table, start, count);
    return finishResult(count);
  }

  /** Returns the parent ordinals of the first {@code count} {@code ordinals}; -1 gives -1. */
  public int[] gatherRows(TableSnapshot table, int[] ordinals, int count) {
    decoder.decodeRows(table, ordinals, count);
    return finishResult(count);
  }

  /** Returns bounds of the parent ordinals of a range; -1 counts as NULL. */
  public ValueBounds readBounds(TableSnapshot table, int start, int count) {
    return decoder.readBounds(table, start, count);
  }

  private int[] finishResult(int count) {
    int[] parents = decoder.getInts();
    boolean[] nulls = decoder.getNulls();
    if (nulls != null) {
      RowPicker.clearNullOrdinals(parents, count, nulls);
    }
    return parents;
  }
}
