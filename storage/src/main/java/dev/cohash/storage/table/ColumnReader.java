package dev.cohash.storage.table;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.storage.kernel.RowPicker;
import dev.cohash.storage.segment.BoundsBuilder;
import dev.cohash.storage.segment.SharedDictionary;
import dev.cohash.storage.segment.StoredColumn;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.segment.TextEntries;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column into reused arrays: a result is valid until the next call, and must not be
 * modified. Not thread-safe. One reader serves any number of partitions. A checksum mismatch throws
 * a {@code SqlException} with {@code DATA_CORRUPTED}.
 *
 * <p>A low-cardinality text column has one {@code TextDictionary} of distinct entries for all
 * segments and partitions of a store; its identity changes only when it gains entries. Other text
 * comes with a new dictionary per call.
 */
public final class ColumnReader {
  private static final TextDictionary EMPTY_DICTIONARY =
      new TextDictionary(new byte[0], new int[1], 0);

  private record ParentKeyReader(int parentColumn, ParentReader ordinals, ColumnReader values) {}

  private final int columnIndex;
  private final DataType type;
  private final ColumnDecoder decoder;

  private final TextCopier textCopier;
  private double[] doubles = {};
  private @Nullable ParentKeyReader parentKeyReader;

  /** Rows stored before the column was added are read as NULL. */
  public ColumnReader(int columnIndex, DataType type) {
    this.columnIndex = columnIndex;
    this.type = type;
    this.textCopier = new TextCopier(columnIndex);
    this.decoder =
        new ColumnDecoder(
            columnIndex,
            type.kind().isText() ? ColumnDecoder.Output.INTS : ColumnDecoder.Output.LONGS);
  }

  /** Returns a reader of the join index as a column of integers, NULL for no parent. */
  public static ColumnReader createParentOrdinalReader() {
    return new ColumnReader(TableLayout.PARENT_COLUMN, DataType.INTEGER);
  }

  /** Returns rows {@code [start, start + count)}, deleted ones included. */
  public Vector readRange(TableSnapshot table, int start, int count) {
    ParentKeyReader parentKey = findParentKeyReader(table);
    if (parentKey != null) {
      return restorePadding(
          table,
          index -> start + index,
          count,
          parentKey.values.gatherRows(
              table.getParent(), parentKey.ordinals.readRange(table, start, count), count));
    }
    if (hasPackedValues() && decoder.decodeRange(table, start, count)) {
      return wrapResult(count);
    }
    return type.kind().isText()
        ? textCopier.copyRange(table, start, count)
        : copyRows(table, index -> start + index, count);
  }

  /** Returns the rows at the first {@code count} {@code ordinals}, in any order; -1 gives NULL. */
  public Vector gatherRows(TableSnapshot table, int[] ordinals, int count) {
    ParentKeyReader parentKey = findParentKeyReader(table);
    if (parentKey != null) {
      return restorePadding(
          table,
          index -> ordinals[index],
          count,
          parentKey.values.gatherRows(
              table.getParent(), parentKey.ordinals.gatherRows(table, ordinals, count), count));
    }
    return hasPackedValues() && decoder.decodeRows(table, ordinals, count)
        ? wrapResult(count)
        : copyRows(table, index -> ordinals[index], count);
  }

  /** Returns bounds of rows {@code [start, start + count)} without decoding them. */
  public ValueBounds readBounds(TableSnapshot table, int start, int count) {
    ValueBounds bounds = decoder.readBounds(table, start, count);
    return type.hasLongEncoding() || bounds.min() > bounds.max()
        ? bounds
        : new ValueBounds(Long.MIN_VALUE, Long.MAX_VALUE, bounds.mayHaveNulls());
  }

  /**
   * Returns an upper bound of the bytes that reading one of the rows from {@code firstOrdinal} to
   * {@code lastOrdinal} copies, or 0 if the values have a fixed size.
   */
  public int getMaxValueByteCount(TableSnapshot table, int firstOrdinal, int lastOrdinal) {
    if (lastOrdinal < firstOrdinal || !hasVariableSize()) {
      return 0;
    }
    ParentKeyReader parentKey = findParentKeyReader(table);
    int byteCount = 0;
    if (parentKey != null) {
      TableSnapshot parent = table.getParent();
      byteCount = parentKey.values.getMaxValueByteCount(parent, 0, parent.getOrdinalCount() - 1);
      if (!table.omitsKeyPartly()) {
        return byteCount;
      }
    }
    int lastSegmentIndex = table.findSegment(lastOrdinal);
    for (int index = table.findSegment(firstOrdinal); index <= lastSegmentIndex; index++) {
      StoredColumn column = table.getSegment(index).findColumn(columnIndex);
      TextEntries entries = column == null ? null : column.entries();
      byteCount = Math.max(byteCount, entries == null ? 0 : entries.getMaxLength());
    }
    return byteCount;
  }

  /** Like {@link #getMaxValueByteCount}, for the first {@code count} {@code ordinals}. */
  public int getMaxValueByteCount(TableSnapshot table, int[] ordinals, int count) {
    if (count == 0 || !hasVariableSize()) {
      return 0;
    }
    RowPicker.Span span = RowPicker.findSpan(ordinals, count);
    return getMaxValueByteCount(table, span.min(), span.max());
  }

  /**
   * Returns the bytes of text or digits in the rows at {@code ordinals(0)} to {@code ordinals(count
   * - 1)}, without copying them; -1 has none.
   */
  public long measureBytes(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    if (!hasVariableSize()) {
      return 0;
    }
    ParentKeyReader parentKey = findParentKeyReader(table);
    if (parentKey != null) {
      int[] parents =
          new ParentReader()
              .gatherRows(table, IntStream.range(0, count).map(ordinals).toArray(), count);
      IntUnaryOperator storedOrdinals = selectStoredRows(table, ordinals);
      return parentKey.values.measureBytes(
              table.getParent(),
              index -> storedOrdinals.applyAsInt(index) < 0 ? parents[index] : -1,
              count)
          + textCopier.measureBytes(table, storedOrdinals, count);
    }
    return textCopier.measureBytes(table, ordinals, count);
  }

  /** Returns whether the values in the segment of {@code ordinal} are copied one by one. */
  public boolean copiesValues(TableSnapshot table, int ordinal) {
    StoredColumn column = table.getSegment(table.findSegment(ordinal)).findColumn(columnIndex);
    return table.findOmittedKeySource(columnIndex) == TableLayout.NONE
        ? column != null && column.needsEntries()
        : type.kind().isText();
  }

  /** Returns another reader of this column, or null if its values are not long-encoded. */
  public @Nullable OffsetReader createOffsetReader() {
    return type.hasLongEncoding() ? new OffsetReader(columnIndex, decoder) : null;
  }

  private boolean hasVariableSize() {
    return type.kind().isText() || type.kind() == TypeKind.NUMERIC;
  }

  private boolean hasPackedValues() {
    return type.hasLongEncoding() || type.kind().isText() || type.kind().isFloatingPoint();
  }

  private @Nullable ParentKeyReader findParentKeyReader(TableSnapshot table) {
    int parentColumn = table.findOmittedKeySource(columnIndex);
    if (parentColumn == TableLayout.NONE) {
      return null;
    }
    if (parentKeyReader == null || parentKeyReader.parentColumn != parentColumn) {
      parentKeyReader =
          new ParentKeyReader(
              parentColumn, new ParentReader(), new ColumnReader(parentColumn, type));
    }
    return parentKeyReader;
  }

  /** Replaces {@code parentValues} in the rows whose segments store the key. */
  private Vector restorePadding(
      TableSnapshot table, IntUnaryOperator ordinals, int count, Vector parentValues) {
    if (!table.omitsKeyPartly() || !type.kind().isString()) {
      return parentValues;
    }
    IntUnaryOperator storedOrdinals = selectStoredRows(table, ordinals);
    Vector storedValues = textCopier.copyRows(table, storedOrdinals, count);
    VectorBuilder builder = new VectorBuilder(type);
    for (int index = 0; index < count; index++) {
      builder.appendRow(storedOrdinals.applyAsInt(index) < 0 ? parentValues : storedValues, index);
    }
    return builder.build();
  }

  /** Returns {@code ordinals} with -1 for each row whose segment omits the parent key. */
  private IntUnaryOperator selectStoredRows(TableSnapshot table, IntUnaryOperator ordinals) {
    return index -> {
      int ordinal = table.omitsKeyPartly() ? ordinals.applyAsInt(index) : -1;
      return ordinal >= 0
              && table.getSegment(table.findSegment(ordinal)).findOmittedKeySource(columnIndex)
                  == TableLayout.NONE
          ? ordinal
          : -1;
    };
  }

  private Vector wrapResult(int count) {
    long[] values = decoder.getLongs();
    if (type.kind().isText()) {

      SharedDictionary shared = decoder.getSharedDictionary();
      return new TextVector(
          decoder.getInts(),
          decoder.getNulls(),
          shared == null ? EMPTY_DICTIONARY : shared.getDictionary());
    }
    if (type.kind().isFloatingPoint()) {
      doubles = doubles.length < count ? new double[values.length] : doubles;
      for (int index = 0; index < count; index++) {
        doubles[index] = Double.longBitsToDouble(values[index]);
      }
      return new DoubleVector(doubles, decoder.getNulls());
    }
    BoundsBuilder bounds = decoder.getBounds();
    return bounds.getMin() <= bounds.getMax()
        ? new LongVector(values, decoder.getNulls(), bounds.getMin(), bounds.getMax())
        : new LongVector(values, decoder.getNulls(), 0, 0);
  }

  /** Reads text outside the shared dictionary, and wide numerics, one row at a time. */
  private Vector copyRows(TableSnapshot table, IntUnaryOperator ordinals, int count) {
    if (type.kind().isText()) {
      return textCopier.copyRows(table, ordinals, count);
    }
    VectorBuilder builder = new VectorBuilder(type);
    TextEntries.EntryBuffer entry = new TextEntries.EntryBuffer();
    for (int index = 0; index < count; index++) {
      int ordinal = ordinals.applyAsInt(index);
      if (ordinal < 0) {
        builder.appendNull();
      } else {
        int segmentIndex = table.findSegment(ordinal);
        StoredColumn column = table.getSegment(segmentIndex).findColumn(columnIndex);
        copyRow(column, ordinal - table.getSegmentStart(segmentIndex), entry, builder);
      }
    }
    return builder.build();
  }

  private void copyRow(
      @Nullable StoredColumn column,
      int rowIndex,
      TextEntries.EntryBuffer entry,
      VectorBuilder builder) {
    if (column == null || column.values().isNull(rowIndex)) {
      builder.appendNull();
      return;
    }
    long value = column.values().readValue(rowIndex);
    TextEntries entries = column.entries();
    if (entries == null) {
      builder.appendLong(value);
      return;
    }
    entries.readEntry((int) value, entry);
    builder.appendValue(
        new BigDecimal(
            new String(entry.getBytes(), 0, entry.getLength(), StandardCharsets.US_ASCII)));
  }
}
