package dev.cohash.storage;

import static java.util.Objects.checkFromIndexSize;
import static java.util.Objects.checkIndex;

import dev.cohash.storage.segment.BoundsBuilder;
import dev.cohash.storage.segment.ColumnEncoding;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.SharedDictionary;
import dev.cohash.storage.segment.StoredColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a column across segments into reused arrays of longs: its values, the bits of its
 * doubles, or its codes in the shared dictionary.
 */
final class LongDecoder {
  /** Decoding a range and picking from it beats random access up to this many rows per result. */
  private static final int MAX_DENSE_SPAN_PER_ROW = 8;

  private final int columnIndex;
  private final BoundsBuilder bounds = new BoundsBuilder();
  private long[] values = {};
  private boolean[] nulls = {};
  private boolean hasNulls;
  private @Nullable SharedDictionary sharedDictionary;
  private @Nullable LongDecoder spanDecoder;

  LongDecoder(int columnIndex) {
    this.columnIndex = columnIndex;
  }

  long[] getValues() {
    return values;
  }

  boolean @Nullable [] getNulls() {
    return hasNulls ? nulls : null;
  }

  /** Returns bounds of the last result, unless it is text. */
  BoundsBuilder getBounds() {
    return bounds;
  }

  /** Returns the dictionary of the last result, unless that has only NULLs. */
  @Nullable SharedDictionary getSharedDictionary() {
    return sharedDictionary;
  }

  /** Decodes a range; returns false if a segment {@link StoredColumn#needsEntries}. */
  boolean decodeRange(TableSnapshot table, int start, int count) {
    checkFromIndexSize(start, count, table.getOrdinalCount());
    beginResult(count);
    int segmentIndex = table.findSegment(start);
    for (int offset = 0; offset < count; segmentIndex++) {
      int first = start + offset - table.getSegmentStart(segmentIndex);
      int length = Math.min(count, table.getSegmentStart(segmentIndex + 1) - start) - offset;
      StoredColumn column = table.getSegment(segmentIndex).findColumn(columnIndex);
      if (column == null) {
        Arrays.fill(openNulls(count), offset, offset + length, true);
        Arrays.fill(values, offset, offset + length, 0);
      } else if (column.needsEntries()) {
        return false;
      } else {
        decodeSegmentRange(column, first, length, offset, count);
      }
      offset += length;
    }
    return true;
  }

  /** Decodes the rows at {@code ordinals}; returns false as {@link #decodeRange} does. */
  boolean decodeRows(TableSnapshot table, int[] ordinals, int count) {
    int minOrdinal = Integer.MAX_VALUE;
    int maxOrdinal = -1;
    int signs = 0;
    for (int index = 0; index < count; index++) {
      minOrdinal = Math.min(minOrdinal, ordinals[index] & Integer.MAX_VALUE);
      maxOrdinal = Math.max(maxOrdinal, ordinals[index]);
      signs |= ordinals[index];
    }
    beginResult(count);
    if (maxOrdinal < 0) {
      Arrays.fill(openNulls(count), 0, count, true);
      Arrays.fill(values, 0, count, 0);
      return true;
    }
    checkIndex(maxOrdinal, table.getOrdinalCount());
    int span = maxOrdinal - minOrdinal + 1;
    return span / MAX_DENSE_SPAN_PER_ROW <= count
        ? decodeDenseRows(table, ordinals, count, minOrdinal, span, signs < 0)
        : decodeSparseRows(table, ordinals, count);
  }

  ValueBounds readBounds(TableSnapshot table, int start, int count) {
    checkFromIndexSize(start, count, table.getOrdinalCount());
    BoundsBuilder result = new BoundsBuilder();
    int segmentIndex = table.findSegment(start);
    for (int offset = 0; offset < count; segmentIndex++) {
      int first = start + offset - table.getSegmentStart(segmentIndex);
      int length = Math.min(count, table.getSegmentStart(segmentIndex + 1) - start) - offset;
      StoredColumn column = table.getSegment(segmentIndex).findColumn(columnIndex);
      if (column == null) {
        result.addNull();
      } else {
        column.values().addBounds(first, length, result);
        if (column.encoding() == ColumnEncoding.DECIMAL_TEXT) {
          result.addRange(Long.MIN_VALUE, Long.MAX_VALUE);
        }
      }
      offset += length;
    }
    return new ValueBounds(result.getMin(), result.getMax(), result.hasNulls());
  }

  private void decodeSegmentRange(
      StoredColumn column, int first, int length, int offset, int count) {
    PackedLongs packed = column.values();
    packed.decodeValues(first, length, values, offset);
    packed.addBounds(first, length, bounds);
    if (bounds.hasNulls() && packed.hasNulls()) {
      packed.decodeNulls(first, length, openNulls(count), offset);
    }
    char[] sharedCodes = column.sharedCodes();
    if (sharedCodes != null) {
      sharedDictionary = column.sharedDictionary();
      for (int index = offset; index < offset + length; index++) {
        values[index] = sharedCodes[(int) values[index]];
      }
    }
  }

  private boolean decodeDenseRows(
      TableSnapshot table,
      int[] ordinals,
      int count,
      int minOrdinal,
      int span,
      boolean hasNullOrdinals) {
    if (spanDecoder == null) {
      spanDecoder = new LongDecoder(columnIndex);
    }
    if (!spanDecoder.decodeRange(table, minOrdinal, span)) {
      return false;
    }
    long[] spanValues = spanDecoder.values;
    for (int index = 0; index < count; index++) {
      values[index] = spanValues[Math.max(ordinals[index] - minOrdinal, 0)];
    }
    boolean[] spanNulls = spanDecoder.getNulls();
    if (hasNullOrdinals || spanNulls != null) {
      openNulls(count);
      for (int index = 0; index < count; index++) {
        int ordinal = ordinals[index];
        nulls[index] = ordinal < 0 || (spanNulls != null && spanNulls[ordinal - minOrdinal]);
      }
    }
    bounds.addRange(spanDecoder.bounds.getMin(), spanDecoder.bounds.getMax());
    sharedDictionary = spanDecoder.sharedDictionary;
    return true;
  }

  private boolean decodeSparseRows(TableSnapshot table, int[] ordinals, int count) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    int segmentStart = 0;
    int segmentEnd = 0;
    StoredColumn column = null;
    for (int index = 0; index < count; index++) {
      int ordinal = ordinals[index];
      if (ordinal >= segmentEnd || (ordinal < segmentStart && ordinal >= 0)) {
        int segmentIndex = table.findSegment(ordinal);
        segmentStart = table.getSegmentStart(segmentIndex);
        segmentEnd = table.getSegmentStart(segmentIndex + 1);
        column = table.getSegment(segmentIndex).findColumn(columnIndex);
        if (column != null && column.needsEntries()) {
          return false;
        }
        sharedDictionary = column == null ? sharedDictionary : column.sharedDictionary();
      }
      if (ordinal < 0 || column == null || column.values().isNull(ordinal - segmentStart)) {
        openNulls(count)[index] = true;
        values[index] = 0;
      } else {
        long value = column.values().readValue(ordinal - segmentStart);
        char[] sharedCodes = column.sharedCodes();
        values[index] = sharedCodes == null ? value : sharedCodes[(int) value];
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
    }
    bounds.addRange(min, max);
    return true;
  }

  private void beginResult(int count) {
    if (values.length < count) {
      values = new long[Math.max(count, 2 * values.length)];
    }
    bounds.clearBounds();
    hasNulls = false;
    sharedDictionary = null;
  }

  /** Returns the NULL flags of the result, cleared if this is their first use. */
  private boolean[] openNulls(int count) {
    if (!hasNulls) {
      if (nulls.length < count) {
        nulls = new boolean[values.length];
      }
      Arrays.fill(nulls, 0, count, false);
      hasNulls = true;
    }
    return nulls;
  }
}
