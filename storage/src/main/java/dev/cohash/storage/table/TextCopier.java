package dev.cohash.storage.table;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.segment.BoundsBuilder;
import dev.cohash.storage.segment.StoredColumn;
import dev.cohash.storage.segment.TextEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Copies rows of a text column that the shared dictionary does not hold. A row's code, the offset
 * of its entry and the entry are three dependent loads, so each is a loop of its own, in which the
 * cache misses of many rows overlap. Not thread-safe.
 */
final class TextCopier {
  /** A larger array could end the process, which has no other account of it. */
  private static final long MAX_BYTE_COUNT =
      Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

  private final int columnIndex;

  /** Consecutive rows {@code [start, end)} of a result, which are NULL or in {@code entries}. */
  private record SegmentRows(TextEntries entries, int start, int end) {}

  private final List<SegmentRows> segments = new ArrayList<>();

  /** By row: its code, and then the position of its entry; -1 for NULL. */
  private long[] positions = {};

  private int[] lengths = {};

  TextCopier(int columnIndex) {
    this.columnIndex = columnIndex;
  }

  /** Returns the rows at {@code ordinals(0)} to {@code ordinals(count - 1)}; -1 gives NULL. */
  TextVector copyRows(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    readCodes(table, ordinals, count);
    return copyEntries(count);
  }

  /** Like {@link #copyRows} for {@code [start, start + count)}, whose codes it unpacks together. */
  TextVector copyRange(TableSnapshot table, int start, int count) {
    int segmentIndex = table.findSegment(start);
    StoredColumn column =
        count > 0 && start + count <= table.getSegmentStart(segmentIndex + 1)
            ? table.getSegment(segmentIndex).findColumn(columnIndex)
            : null;
    if (column == null) {
      return copyRows(table, index -> start + index, count);
    }
    beginResult(count);
    segments.add(new SegmentRows(requireNonNull(column.entries()), 0, count));
    int firstIndex = start - table.getSegmentStart(segmentIndex);
    column.values().decodeLongs(firstIndex, count, positions, 0, new BoundsBuilder());
    if (column.values().hasNulls()) {
      boolean[] nulls = new boolean[count];
      column.values().markNulls(firstIndex, count, nulls, 0);
      for (int row = 0; row < count; row++) {
        positions[row] |= -(nulls[row] ? 1 : 0);
      }
    }
    return copyEntries(count);
  }

  /** Returns the bytes that {@link #copyRows} would copy. */
  long measureBytes(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    readCodes(table, ordinals, count);
    return locateEntries(count);
  }

  private void beginResult(int count) {
    segments.clear();
    if (lengths.length < count) {
      lengths = new int[count];
      positions = new long[count + BitUnpacker.ARRAY_PADDING];
    }
  }

  /** Replaces the codes by positions, fills {@link #lengths}, and returns their sum. */
  private long locateEntries(int count) {
    Arrays.fill(lengths, 0, count, 0);
    for (SegmentRows rows : segments) {
      rows.entries.locateEntries(positions, rows.start, rows.end, lengths);
    }
    long byteCount = 0;
    for (int row = 0; row < count; row++) {
      byteCount += lengths[row];
    }
    return byteCount;
  }

  private TextVector copyEntries(int count) {
    long byteCount = locateEntries(count);
    if (byteCount > MAX_BYTE_COUNT && count > 1) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%d values of a text column have %d bytes; a node reads at most %d bytes at a time"
              .formatted(count, byteCount, MAX_BYTE_COUNT),
          "Join fewer rows of the column, or give the nodes a larger heap.");
    }
    int[] offsets = new int[count + 1];
    int[] codes = new int[count];
    boolean[] nulls = new boolean[count];
    long signs = 0;
    for (int row = 0, offset = 0; row < count; row++) {
      offset += lengths[row];
      offsets[row + 1] = offset;
      codes[row] = row;
      nulls[row] = positions[row] < 0;
      signs |= positions[row];
    }
    byte[] bytes = new byte[offsets[count] + TextEntries.TARGET_PADDING];
    for (SegmentRows rows : segments) {
      rows.entries.copyEntries(positions, rows.start, rows.end, offsets, bytes);
    }
    return new TextVector(
        codes, signs < 0 ? nulls : null, new TextDictionary(bytes, offsets, count));
  }

  private void readCodes(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    beginResult(count);
    for (int row = 0; row < count; row++) {
      positions[row] = ordinals.applyAsInt(row);
    }
    for (int start = 0, end; start < count; start = end) {
      end = positions[start] < 0 ? start + 1 : readSegmentCodes(table, start, count);
    }
  }

  /**
   * Replaces ordinals by codes from row {@code start} on; returns the first row of another segment.
   */
  private int readSegmentCodes(TableSnapshot table, int start, int count) {
    int segmentIndex = table.findSegment((int) positions[start]);
    int firstOrdinal = table.getSegmentStart(segmentIndex);
    int endOrdinal = table.getSegmentStart(segmentIndex + 1);
    int end = start;
    do {
      positions[end++] -= firstOrdinal;
    } while (end < count && positions[end] >= firstOrdinal && positions[end] < endOrdinal);
    StoredColumn column = table.getSegment(segmentIndex).findColumn(columnIndex);
    // A numeric column has entries only in the segments that have wide values.
    if (column == null || column.entries() == null) {
      Arrays.fill(positions, start, end, -1);
    } else {
      column.values().translateIndexes(positions, start, end);
      segments.add(new SegmentRows(requireNonNull(column.entries()), start, end));
    }
    return end;
  }
}
