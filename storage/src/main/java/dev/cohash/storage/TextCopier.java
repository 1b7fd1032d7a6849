package dev.cohash.storage;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.segment.StoredColumn;
import dev.cohash.storage.segment.TextEntries;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Copies rows of a text column that the shared dictionary does not hold. A row's code, the offset
 * of its entry and the entry are three dependent loads, so each is a loop of its own, in which the
 * cache misses of many rows overlap. Not thread-safe.
 */
final class TextCopier {
  private final int columnIndex;

  /** By row: the entries of its segment, or null for a NULL row. */
  private @Nullable TextEntries[] entries = {};

  /** By row: its code, and then the position of its entry. */
  private long[] positions = {};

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
    int[] offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      TextEntries source = entries[row];
      int length = source == null ? 0 : source.readLength(positions[row]);
      offsets[row + 1] = Math.addExact(offsets[row], length);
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
    if (positions.length < count) {
      entries = new TextEntries[count];
      positions = new long[count];
    }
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
