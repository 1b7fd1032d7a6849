package dev.cohash.storage.table;

import static java.util.Objects.checkFromIndexSize;
import static java.util.Objects.checkIndex;

import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.kernel.RowPicker;
import dev.cohash.storage.segment.BoundsBuilder;
import dev.cohash.storage.segment.ColumnEncoding;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.SharedDictionary;
import dev.cohash.storage.segment.StoredColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a column across segments into reused arrays. Values and the bits of doubles become longs;
 * parent ordinals and codes of the shared dictionary become ints.
 */
final class ColumnDecoder {
  enum Output {
    LONGS,
    INTS
  }

  record Key(int columnIndex, Output output) {}

  private record RangeBounds(TableSnapshot table, int start, int count, ValueBounds bounds) {}

  /** Decoding a range and picking from it beats random access up to this many rows per result. */
  private static final int MAX_DENSE_SPAN_PER_ROW = 6;

  /** The fixed cost of visiting a block for random access, in rows of a range. */
  private static final int ROWS_DECODED_PER_BLOCK_VISIT = 64;

  private static final long MAX_DECODED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;

  private final int columnIndex;
  private final Output output;
  private final BoundsBuilder bounds = new BoundsBuilder();
  private long[] longs = {};
  private int[] ints = {};
  private boolean[] nulls = {};
  private boolean hasNulls;
  private @Nullable SharedDictionary sharedDictionary;
  private @Nullable ColumnDecoder spanDecoder;
  private @Nullable TableSnapshot lastTable;
  private @Nullable RangeBounds lastBounds;

  /** The decoded rows of {@code window}, once random access to them has cost as much. */
  private @Nullable ColumnDecoder decodedColumn;

  /** Rows of {@code lastTable} that contain all that were gathered since the credit was 0. */
  private OrdinalRange window = OrdinalRange.EMPTY;

  /** The rows of {@code lastTable} that could have been decoded in the time that gathers wasted. */
  private long decodingCredit;

  ColumnDecoder(int columnIndex, Output output) {
    this.columnIndex = columnIndex;
    this.output = output;
  }

  long[] getLongs() {
    return longs;
  }

  int[] getInts() {
    return ints;
  }

  boolean @Nullable [] getNulls() {
    return hasNulls ? nulls : null;
  }

  /** Returns bounds of the last result, if that holds long-encoded values. */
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
        fillNulls(offset, offset + length, count);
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
    RowPicker.Span span = RowPicker.findSpan(ordinals, count);
    beginResult(count);
    if (span.max() < 0) {
      fillNulls(0, count, count);
      return true;
    }
    checkIndex(span.max(), table.getOrdinalCount());
    ColumnDecoder source = findDecodedColumn(table, span);
    if (source != null) {
      pickRows(source, window.start(), ordinals, count, span);
      return true;
    }
    if ((span.max() - span.min()) / MAX_DENSE_SPAN_PER_ROW > count) {
      return decodeSparseRows(table, ordinals, count);
    }
    if (spanDecoder == null) {
      spanDecoder = new ColumnDecoder(columnIndex, output);
    }
    if (!spanDecoder.decodeRange(table, span.min(), span.max() - span.min() + 1)) {
      return false;
    }
    pickRows(spanDecoder, span.min(), ordinals, count, span);
    return true;
  }

  /** A scan asks for the bounds of one range several times, so the last result is kept. */
  @SuppressWarnings("ReferenceEquality") // A snapshot is identified by its instance.
  ValueBounds readBounds(TableSnapshot table, int start, int count) {
    if (lastBounds == null
        || lastBounds.table != table
        || lastBounds.start != start
        || lastBounds.count != count) {
      lastBounds = new RangeBounds(table, start, count, computeBounds(table, start, count));
    }
    return lastBounds.bounds;
  }

  private ValueBounds computeBounds(TableSnapshot table, int start, int count) {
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
    if (output == Output.LONGS) {
      packed.decodeLongs(first, length, longs, offset, bounds);
    } else {
      packed.decodeInts(first, length, ints, offset, bounds);
    }
    if (bounds.hasNulls() && packed.hasNulls()) {
      packed.markNulls(first, length, openNulls(count), offset);
    }
    int[] sharedCodes = column.sharedCodes();
    if (sharedCodes != null) {
      sharedDictionary = column.sharedDictionary();
      BitUnpacker.translateCodes(sharedCodes, ints, offset, offset + length);
    }
  }

  /**
   * Returns the decoded rows around {@code span} once random access to them has cost as much as
   * decoding them, as happens to the customers of orders.
   */
  @SuppressWarnings("ReferenceEquality") // A snapshot is identified by its instance.
  private @Nullable ColumnDecoder findDecodedColumn(TableSnapshot table, RowPicker.Span span) {
    if (table != lastTable || span.min() < window.start() || span.max() >= window.end()) {
      boolean startsAgain = table != lastTable || decodedColumn != null;
      window =
          startsAgain
              ? table.findEnclosingRange(span.min(), span.max())
              : table.findEnclosingRange(
                  Math.min(span.min(), window.start()), Math.max(span.max(), window.end() - 1));
      decodingCredit = startsAgain ? 0 : decodingCredit;
      lastTable = table;
      decodedColumn = null;
    }
    int rowCount = window.end() - window.start();
    if (decodedColumn == null
        && decodingCredit > rowCount
        && rowCount
            <= MAX_DECODED_BYTE_COUNT / (output == Output.LONGS ? Long.BYTES : Integer.BYTES)) {
      boolean isWhole = rowCount == table.getOrdinalCount();
      decodedColumn = isWhole ? table.findDecodedColumn(new Key(columnIndex, output)) : null;
      if (decodedColumn == null) {
        ColumnDecoder decoder = new ColumnDecoder(columnIndex, output);
        if (!decoder.decodeRange(table, window.start(), rowCount)) {
          decodingCredit = Long.MIN_VALUE;
          return null;
        }
        decodedColumn = decoder;
        if (isWhole) {
          table.shareDecodedColumn(new Key(columnIndex, output), decoder);
        }
      }
    }
    return decodedColumn;
  }

  /** Copies rows from {@code source}, which has decoded a range from {@code sourceStart}. */
  private void pickRows(
      ColumnDecoder source, int sourceStart, int[] ordinals, int count, RowPicker.Span span) {
    if (output == Output.LONGS) {
      RowPicker.pickLongs(source.longs, sourceStart, span, ordinals, count, longs);
    } else {
      RowPicker.pickInts(source.ints, sourceStart, span, ordinals, count, ints);
    }
    boolean[] sourceNulls = source.getNulls();
    if (sourceNulls != null) {
      RowPicker.pickNulls(sourceNulls, sourceStart, ordinals, count, openNulls(count));
    }
    if (span.hasNullOrdinals()) {
      RowPicker.markNullOrdinals(ordinals, count, openNulls(count));
    }
    bounds.addRange(source.bounds.getMin(), source.bounds.getMax());
    sharedDictionary = source.sharedDictionary;
    decodingCredit += source == spanDecoder ? span.max() - span.min() - (long) count : 0;
  }

  private boolean decodeSparseRows(TableSnapshot table, int[] ordinals, int count) {
    longs = longs.length < count ? new long[ints.length] : longs;
    for (int start = 0, end; start < count; start = end) {
      end = start + 1;
      int segmentIndex = table.findSegment(ordinals[start]);
      int segmentStart = table.getSegmentStart(segmentIndex);
      StoredColumn column =
          ordinals[start] < 0 ? null : table.getSegment(segmentIndex).findColumn(columnIndex);
      if (column == null) {
        fillNulls(start, end, count);
        continue;
      }
      if (column.needsEntries()) {
        return false;
      }
      PackedLongs packed = column.values();
      end =
          packed.gatherFromBlock(
              ordinals,
              start,
              count,
              segmentStart,
              table.getSegmentStart(segmentIndex + 1),
              longs,
              bounds);
      decodingCredit += ROWS_DECODED_PER_BLOCK_VISIT;
      for (int index = start; packed.hasNulls() && index < end; index++) {
        openNulls(count)[index] = packed.isNull(ordinals[index] - segmentStart);
      }
      if (output == Output.INTS) {
        int[] sharedCodes = column.sharedCodes();
        sharedDictionary = column.sharedDictionary();
        for (int index = start; index < end; index++) {
          ints[index] = sharedCodes == null ? (int) longs[index] : sharedCodes[(int) longs[index]];
        }
      }
    }
    return true;
  }

  private void beginResult(int count) {
    int capacity = count + BitUnpacker.ARRAY_PADDING;
    if (output == Output.LONGS && longs.length < capacity) {
      longs = new long[Math.max(capacity, 2 * longs.length)];
    } else if (output == Output.INTS && ints.length < capacity) {
      ints = new int[Math.max(capacity, 2 * ints.length)];
    }
    bounds.clearBounds();
    hasNulls = false;
    sharedDictionary = null;
  }

  /** A NULL row gets code 0, so that a consumer may look it up before it tests for NULL. */
  private void fillNulls(int start, int end, int count) {
    Arrays.fill(openNulls(count), start, end, true);
    if (output == Output.INTS) {
      Arrays.fill(ints, start, end, 0);
    }
  }

  /** Returns the NULL flags of the result, cleared if this is their first use. */
  private boolean[] openNulls(int count) {
    if (!hasNulls) {
      if (nulls.length < count) {
        nulls = new boolean[Math.max(longs.length, ints.length)];
      }
      Arrays.fill(nulls, 0, count, false);
      hasNulls = true;
    }
    return nulls;
  }
}
