package dev.cohash.storage.table;

import static java.util.Objects.requireNonNull;

import dev.cohash.storage.kernel.PackedValues;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.TableLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a long-encoded column as 32-bit offsets from its minimum, which halves the work
 * of each pass, and applies a selection while it unpacks. A selection is an array of flags, one per
 * row of the range. Not thread-safe.
 */
public final class OffsetReader {
  private final int columnIndex;
  private final ColumnDecoder boundsReader;
  private TableSnapshot table = TableSnapshot.EMPTY;
  private int start;
  private int count;
  private long min;

  private interface BlockVisitor {
    /** {@code row} is the index in the range of the first of {@code values}. */
    int visitValues(PackedValues values, int row, int selectedCount);
  }

  OffsetReader(int columnIndex, ColumnDecoder boundsReader) {
    this.columnIndex = columnIndex;
    this.boundsReader = boundsReader;
  }

  /** Returns whether a selection is faster here than on decoded values. */
  public static boolean hasFastSelections() {
    return PackedValues.usesSimd();
  }

  /**
   * Moves to rows {@code [start, start + count)} and returns their bounds, or null if they cannot
   * be read as offsets: for a wide span, a segment without the column, or a key that only the
   * parent stores. A NULL row has any offset; see {@link #readNulls}.
   */
  public @Nullable ValueBounds openRange(TableSnapshot table, int start, int count) {
    ValueBounds bounds = boundsReader.readBounds(table, start, count);
    this.table = table;
    this.start = start;
    this.count = count;
    min = bounds.min();
    return min <= bounds.max()
            && (bounds.max() - min) >>> PackedValues.MAX_WIDTH == 0
            && table.findOmittedKeySource(columnIndex) == TableLayout.NONE
            && (!bounds.mayHaveNulls() || isStoredInAllSegments())
        ? bounds
        : null;
  }

  /** Writes whether each row of the range is NULL. */
  public void readNulls(boolean[] nulls) {
    Arrays.fill(nulls, 0, count, false);
    int segmentIndex = table.findSegment(start);
    for (int row = 0; row < count; segmentIndex++) {
      int firstIndex = start - table.getSegmentStart(segmentIndex);
      int endRow = Math.min(count, table.getSegmentStart(segmentIndex + 1) - start);
      getValues(segmentIndex).markNulls(firstIndex + row, endRow - row, nulls, row);
      row = endRow;
    }
  }

  /**
   * Clears the flags of the rows outside {@code [low, high]}, which lies within the bounds, and
   * returns how many flags remain set.
   */
  public int selectRange(long low, long high, boolean[] flags) {
    return visitBlocks(
        (values, row, selectedCount) ->
            selectedCount + values.selectRange((int) (low - min), (int) (high - low), flags, row));
  }

  /**
   * Writes the offsets of the flagged rows, or of all if {@code flags} is null. {@code output}
   * needs {@link BitUnpacker#ARRAY_PADDING} beyond the row count of the range.
   */
  public void readOffsets(boolean @Nullable [] flags, int[] output) {
    var _ =
        visitBlocks(
            (values, row, selectedCount) ->
                selectedCount + values.unpackSelected(flags, row, output, selectedCount));
  }

  private boolean isStoredInAllSegments() {
    for (int index = table.findSegment(start);
        index < table.getSegmentCount() && table.getSegmentStart(index) < start + count;
        index++) {
      if (table.getSegment(index).findColumn(columnIndex) == null) {
        return false;
      }
    }
    return true;
  }

  private PackedLongs getValues(int segmentIndex) {
    return requireNonNull(table.getSegment(segmentIndex).findColumn(columnIndex)).values();
  }

  private int visitBlocks(BlockVisitor visitor) {
    int selectedCount = 0;
    int segmentIndex = table.findSegment(start);
    for (int row = 0; row < count; segmentIndex++) {
      int firstIndex = start - table.getSegmentStart(segmentIndex);
      int endRow = Math.min(count, table.getSegmentStart(segmentIndex + 1) - start);
      PackedLongs packed = getValues(segmentIndex);
      packed.loadRange(firstIndex + row, endRow - row);
      while (row < endRow) {
        PackedValues values = packed.getBlockValues(firstIndex + row, firstIndex + endRow, min);
        selectedCount = visitor.visitValues(values, row, selectedCount);
        row += values.count();
      }
    }
    return selectedCount;
  }
}
