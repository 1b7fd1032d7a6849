package dev.cohash.storage.table;

import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.kernel.RowPicker;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.StoredColumn;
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

  /** Returns the parent ordinal of one row. */
  public static int readParent(TableSnapshot table, int ordinal) {
    int segmentIndex = table.findSegment(ordinal);
    int index = ordinal - table.getSegmentStart(segmentIndex);
    StoredColumn column = table.getSegment(segmentIndex).findColumn(TableLayout.PARENT_COLUMN);
    return column == null || column.values().isNull(index)
        ? -1
        : (int) column.values().readValue(index);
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

  /**
   * Writes the live rows of a range whose parent is in {@code parents} to {@code ordinals}; returns
   * their count.
   */
  public int selectChildren(
      TableSnapshot table, Bitmap parents, int start, int count, int[] ordinals) {
    if (!mayHaveChildren(table, parents, start, count)) {
      return 0;
    }
    int[] parentOrdinals = readRange(table, start, count);
    int childCount = 0;
    for (int index = 0; index < count; index++) {
      if (parentOrdinals[index] >= 0 && parents.isSet(parentOrdinals[index])) {
        ordinals[childCount++] = start + index;
      }
    }
    return table.retainLiveRows(ordinals, childCount);
  }

  /** Returns the live rows whose parent is in {@code parents}. */
  public static Bitmap findChildren(TableSnapshot table, Bitmap parents) {
    Bitmap children = new Bitmap();
    if (parents.isEmpty()) {
      return children;
    }
    ParentReader reader = new ParentReader();
    int[] block = new int[Math.min(TableSnapshot.BLOCK_ROW_COUNT, table.getOrdinalCount())];
    for (int end = table.getOrdinalCount(), start; end > 0; end = start) {
      start = table.getBlockGroupStart(end - 1);
      if (end - start == PackedLongs.GROUP_ROW_COUNT
          && !reader.mayHaveChildren(table, parents, start, end - start)) {
        continue;
      }
      start = table.getBlockStart(end - 1);
      int count = reader.selectChildren(table, parents, start, end - start, block);
      for (int index = 0; index < count; index++) {
        children.setBit(block[index]);
      }
    }
    return children;
  }

  /** Returns false if the bounds of a range exclude all of {@code parents}. */
  private boolean mayHaveChildren(TableSnapshot table, Bitmap parents, int start, int count) {
    ValueBounds bounds = readBounds(table, start, count);
    return bounds.min() <= bounds.max()
        && parents.findSetBit((int) bounds.min(), (int) bounds.max() + 1) >= 0;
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
