package dev.cohash.storage.table;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.segment.BoundsBuilder;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.StoredColumn;
import dev.cohash.storage.segment.TextEntries;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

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

  /** By row: the entries of its segment, or null for a NULL row. */
  private @Nullable TextEntries[] entries = {};

  /** By row: its code, and then the position of its entry. */
  private long[] positions = {};

  private long[] recentPositions = {};

  TextCopier(int columnIndex) {
    this.columnIndex = columnIndex;
  }

  /** Returns the rows at {@code ordinals(0)} to {@code ordinals(count - 1)}; -1 gives NULL. */
  TextVector copyRows(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    boolean[] nulls = readCodes(table, ordinals, count);
    for (int row = 0; row < count; row++) {
      TextEntries source = entries[row];
      positions[row] = source == null ? 0 : source.findEntry((int) positions[row]);
    }
    return copyEntries(nulls, count);
  }

  /** Like {@link #copyRows} for {@code [start, start + count)}, whose codes it unpacks together. */
  TextVector copyRange(TableSnapshot table, int start, int count) {
    int segmentIndex = table.findSegment(start);
    StoredColumn column =
        count > 0 && start + count <= table.getSegmentStart(segmentIndex + 1)
            ? table.getSegment(segmentIndex).findColumn(columnIndex)
            : null;
    if (column == null || column.values().hasNulls()) {
      return copyRows(table, index -> start + index, count);
    }
    TextEntries source = requireNonNull(column.entries());
    reserveRows(count);
    Arrays.fill(entries, 0, count, source);
    BoundsBuilder codes = new BoundsBuilder();
    column
        .values()
        .decodeLongs(start - table.getSegmentStart(segmentIndex), count, positions, 0, codes);
    // Codes count up, so most rows of a column with few repetitions have one of the last ones.
    int endCode = (int) Math.min(codes.getMax() + 1, source.entryCount());
    int firstCode = Math.max(0, endCode - count - PackedLongs.BLOCK_ROW_COUNT);
    source
        .offsets()
        .decodeLongs(firstCode, endCode - firstCode, recentPositions, 0, new BoundsBuilder());
    for (int row = 0; row < count; row++) {
      int code = (int) positions[row];
      positions[row] =
          code >= firstCode ? recentPositions[code - firstCode] : source.findEntry(code);
    }
    return copyEntries(null, count);
  }

  /** Returns the bytes that {@link #copyRows} would copy. */
  long measureBytes(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    var _ = readCodes(table, ordinals, count);
    long byteCount = 0;
    for (int row = 0; row < count; row++) {
      TextEntries source = entries[row];
      byteCount += source == null ? 0 : source.readLength(source.findEntry((int) positions[row]));
    }
    return byteCount;
  }

  private void reserveRows(int count) {
    if (entries.length < count) {
      entries = new TextEntries[count];
      positions = new long[count + BitUnpacker.ARRAY_PADDING];
      recentPositions = new long[positions.length + PackedLongs.BLOCK_ROW_COUNT];
    }
  }

  private TextVector copyEntries(boolean @Nullable [] nulls, int count) {
    int[] offsets = new int[count + 1];
    long byteCount = 0;
    for (int row = 0; row < count; row++) {
      TextEntries source = entries[row];
      byteCount += source == null ? 0 : source.readLength(positions[row]);
      offsets[row + 1] = (int) byteCount;
    }
    if (byteCount > MAX_BYTE_COUNT && count > 1) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "%d values of a text column have %d bytes; a node reads at most %d bytes at a time"
              .formatted(count, byteCount, MAX_BYTE_COUNT),
          "Join fewer rows of the column, or give the nodes a larger heap.");
    }
    byte[] bytes = new byte[offsets[count]];
    int[] codes = new int[count];
    for (int row = 0; row < count; row++) {
      TextEntries source = entries[row];
      codes[row] = row;
      if (source != null) {
        source.copyEntry(positions[row], offsets[row + 1] - offsets[row], bytes, offsets[row]);
      }
    }
    return new TextVector(codes, nulls, new TextDictionary(bytes, offsets, count));
  }

  /** Returns the NULL flags. */
  private boolean @Nullable [] readCodes(
      TableSnapshot table, IntUnaryOperator ordinals, int count) {
    reserveRows(count);
    boolean[] nulls = null;
    for (int row = 0; row < count; row++) {
      int ordinal = ordinals.applyAsInt(row);
      int segmentIndex = table.findSegment(ordinal);
      int index = ordinal - table.getSegmentStart(segmentIndex);
      StoredColumn column =
          ordinal < 0 ? null : table.getSegment(segmentIndex).findColumn(columnIndex);
      if (column == null || column.values().isNull(index)) {
        nulls = nulls == null ? new boolean[count] : nulls;
        nulls[row] = true;
        entries[row] = null;
      } else {
        entries[row] = column.entries();
        positions[row] = column.values().readValue(index);
      }
    }
    return nulls;
  }
}
