package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.storage.kernel.BitUnpacker;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.StoredColumn;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.OffsetReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of a scan: a range or a list of ordinals, narrowed to the retained rows. A
 * column is decoded when it is requested: from the whole range while many rows remain, and
 * otherwise for the remaining ordinals only.
 */
final class ScanChunk {
  /** Decoding a row in a range is about this many times cheaper than by ordinal. */
  private static final int RANGE_DECODING_ADVANTAGE = 16;

  /** The same for values that are copied one by one. */
  private static final int RANGE_COPYING_ADVANTAGE = 2;

  /** The same for a column that is selected while it is unpacked. */
  private static final int OFFSET_DECODING_ADVANTAGE = 64;

  /** A range is shortened until its text has at most this many bytes. */
  private static final long MAX_TEXT_BYTE_COUNT =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

  private final Column[] columns;
  private final List<ColumnRange> ranges;
  private final List<ColumnList> lists;
  private final List<Variable> outputs;
  private final RowSelection rows = new RowSelection();
  private final int[] retainedOrdinals = new int[CHUNK_SIZE];

  private final RowSelection acceptedRows = new RowSelection();
  private int[] differences = {};
  private TableSnapshot table;
  private int @Nullable [] ordinals;
  private int start;
  private int liveRowCount;
  private boolean hasRetainedOrdinals;

  ScanChunk(ScanFilter filter, TableSnapshot table) {
    this.table = table;
    PlanNode.Scan scan = filter.scan();
    ranges = filter.ranges();
    lists = filter.listColumnLists();
    outputs = scan.outputs();
    columns = new Column[scan.outputs().size()];
    Arrays.setAll(
        columns,
        index -> new Column(scan.columnIndexes().get(index), scan.outputs().get(index).type()));
  }

  /** Returns how many of {@code count} rows from {@code start} to load at once, at least one. */
  int limitRowCount(TableSnapshot table, int start, int count) {
    long maxRowByteCount = 0;
    for (Column column : columns) {
      if (column.reader instanceof ScanColumn.Stored(ColumnReader reader)) {
        maxRowByteCount += reader.getMaxValueByteCount(table, start, start + count - 1);
      }
    }
    if (maxRowByteCount * count <= MAX_TEXT_BYTE_COUNT) {
      return count;
    }
    // Few values may be long, so the range doubles for as long as its measured size fits.
    int rowCount = Math.clamp(MAX_TEXT_BYTE_COUNT / maxRowByteCount, 1, count);
    long byteCount = measureBytes(table, start, rowCount);
    while (rowCount < count) {
      int addedCount = Math.min(rowCount, count - rowCount);
      byteCount += measureBytes(table, start + rowCount, addedCount);
      if (byteCount > MAX_TEXT_BYTE_COUNT) {
        break;
      }
      rowCount += addedCount;
    }
    return rowCount;
  }

  private long measureBytes(TableSnapshot table, int start, int count) {
    long byteCount = 0;
    for (Column column : columns) {
      if (column.reader instanceof ScanColumn.Stored(ColumnReader reader)) {
        byteCount += reader.measureBytes(table, index -> start + index, count);
      }
    }
    return byteCount;
  }

  /** Moves to a range of rows; returns how many are live and lie in the filter's ranges. */
  int loadRange(TableSnapshot table, int start, int count) {
    this.start = start;
    resetRows(table, null, count);
    if (table.hasDeletedRows()) {
      liveRowCount = table.flagLiveRows(start, count, rows.getFlagBuffer());
      rows.setFlags(count, liveRowCount);
    }
    return applyRanges();
  }

  /** Moves to the given live rows; returns how many lie in the filter's ranges. */
  int loadRows(TableSnapshot table, int[] ordinals, int count) {
    resetRows(table, ordinals, count);
    return applyRanges();
  }

  /** Returns how many of the loaded rows are not deleted. */
  int getLiveRowCount() {
    return liveRowCount;
  }

  /** Returns the position of each row among those loaded. Valid only if some were discarded. */
  int[] getRetainedPositions() {
    return rows.getPositions();
  }

  Vector getColumn(int columnIndex) {
    return columns[columnIndex].getValues();
  }

  @Nullable Offsets findOffsets(int columnIndex) {
    return columns[columnIndex].findOffsets();
  }

  @Nullable ValueBounds findBounds(int columnIndex) {
    return ordinals == null && columns[columnIndex].reader instanceof ScanColumn.Stored stored
        ? stored.readBounds(table, start, rows.getWholeRowCount())
        : null;
  }

  /** {@code tableColumnIndex} is an index in the table, not among the scan's outputs. */
  @Nullable StoredRows findStoredRows(int tableColumnIndex) {
    int segmentIndex = table.findSegment(start);
    int streamStart = start - table.getSegmentStart(segmentIndex);
    Segment segment = table.getSegment(segmentIndex);
    StoredColumn stream =
        ordinals == null
                && tableColumnIndex >= 0
                && streamStart + rows.getWholeRowCount() <= segment.getRowCount()
                && segment.findOmittedKeySource(tableColumnIndex) == TableLayout.NONE
            ? segment.findColumn(tableColumnIndex)
            : null;
    return stream == null ? null : new StoredRows(stream, segment.getRowCount(), streamStart, rows);
  }

  void retainRows(int[] selection, int retainedCount) {
    if (retainedCount < rows.getRowCount()) {
      rows.retainRows(selection, retainedCount);
      invalidateRetainedRows();
    }
  }

  void retainRows(RowSelection retained) {
    if (!retained.isWhole()) {
      rows.retainRows(retained);
      invalidateRetainedRows();
    }
  }

  private void resetRows(TableSnapshot table, int @Nullable [] ordinals, int count) {
    this.table = table;
    this.ordinals = ordinals;
    rows.selectAll(count);
    liveRowCount = count;
    invalidateRetainedRows();
    for (Column column : columns) {
      column.wholeValues = null;
      column.wholeOffsets = null;
      column.hasNullFlags = false;
    }
  }

  private void invalidateRetainedRows() {
    hasRetainedOrdinals = false;
    for (Column column : columns) {
      column.retainedValues = null;
      column.retainedOffsets = null;
    }
  }

  private int applyRanges() {
    for (int index = 0; index < ranges.size() && rows.getRowCount() > 0; index++) {
      ColumnRange range = ranges.get(index);
      Column column = columns[range.outputIndex()];
      if (ordinals == null && column.reader instanceof ScanColumn.Stored stored) {
        ValueBounds bounds = stored.readBounds(table, start, rows.getWholeRowCount());
        if (range.acceptsNone(bounds)) {
          return 0;
        }
        if (range.acceptsAll(bounds) || column.selectPackedRange(range)) {
          continue;
        }
      }
      LongVector values = (LongVector) column.getValues();
      acceptedRows.selectRange(values, range.min(), range.max(), rows.getRowCount());
      retainRows(acceptedRows);
    }
    for (int index = 0; index < lists.size() && rows.getRowCount() > 0; index++) {
      ColumnList list = lists.get(index);
      columns[outputs.indexOf(list.column())].selectList(list);
    }
    return rows.getRowCount();
  }

  private int[] getRetainedOrdinals() {
    if (!hasRetainedOrdinals) {
      int[] positions = rows.getPositions();
      if (ordinals == null) {
        Chunks.addToInts(positions, start, rows.getRowCount(), retainedOrdinals);
      } else {
        Chunks.gatherInts(ordinals, positions, rows.getRowCount(), retainedOrdinals);
      }
      hasRetainedOrdinals = true;
    }
    return retainedOrdinals;
  }

  /** One output of the scan, and those of its forms that have been decoded for this chunk. */
  private final class Column {
    private final ScanColumn reader;
    private final @Nullable OffsetReader offsetReader;

    private final GatherBuffer buffer = new GatherBuffer();
    private int[] wholeOffsetBuffer = {};
    private int[] retainedOffsetBuffer = {};
    private @Nullable Offsets wholeOffsets;
    private @Nullable Vector wholeValues;
    private @Nullable Vector retainedValues;
    private @Nullable Offsets retainedOffsets;

    /** Flags at least the retained rows that are NULL, and no row that is not NULL. */
    private boolean[] nulls = {};

    private boolean hasNullFlags;

    Column(int columnIndex, DataType type) {
      reader = ScanColumn.createColumn(columnIndex, type);
      offsetReader =
          reader instanceof ScanColumn.Stored stored ? stored.reader().createOffsetReader() : null;
    }

    Vector getValues() {
      if (rows.isWhole()) {
        return getWholeValues();
      }
      if (retainedValues == null) {
        retainedValues = readRetainedValues();
      }
      return retainedValues;
    }

    @Nullable Offsets findOffsets() {
      if (rows.isWhole()) {
        return findWholeOffsets();
      }
      if (retainedOffsets == null) {
        retainedOffsets = readRetainedOffsets();
      }
      return retainedOffsets;
    }

    /** Applies {@code range} without storing the values; returns false if that is not possible. */
    boolean selectPackedRange(ColumnRange range) {
      if (offsetReader == null || !OffsetReader.hasFastSelections()) {
        return false;
      }
      ValueBounds bounds = openNullableRange(offsetReader);
      if (bounds != null) {
        if (bounds.mayHaveNulls()) {
          clearFlags(getNulls(offsetReader), rows.getWholeRowCount(), rows.getFlags());
        }
        rows.setFlags(
            rows.getWholeRowCount(),
            offsetReader.selectRange(
                Math.max(range.min(), bounds.min()),
                Math.min(range.max(), bounds.max()),
                rows.getFlags()));
        invalidateRetainedRows();
      }
      return bounds != null;
    }

    void selectList(ColumnList list) {
      differences = differences.length == 0 ? new int[CHUNK_SIZE] : differences;
      ValueBounds bounds = offsetReader == null ? null : openNullableRange(offsetReader);
      if (offsetReader != null && bounds != null) {
        selectListByOffsets(list, offsetReader, bounds);
        return;
      }
      LongVector values = (LongVector) getValues();
      int count = rows.getRowCount();
      list.compareLongs(values.values(), count, differences);
      acceptedRows.selectEqual(
          differences, list.resolveNulls(values.nulls(), count, differences), count);
      retainRows(acceptedRows);
    }

    private void selectListByOffsets(ColumnList list, OffsetReader reader, ValueBounds bounds) {
      int count = rows.getWholeRowCount();
      wholeOffsetBuffer = reserveOffsets(wholeOffsetBuffer);
      if (!list.values().isEmpty()) {
        reader.readOffsets(null, wholeOffsetBuffer);
      }
      list.compareOffsets(
          new Offsets(wholeOffsetBuffer, bounds.min(), bounds.max()), count, differences);
      int accepted =
          list.resolveNulls(bounds.mayHaveNulls() ? getNulls(reader) : null, count, differences);
      Kernels kernels = Kernels.getCurrent();
      if (!rows.isWhole()) {
        boolean[] discarded = acceptedRows.getFlagBuffer();
        Arrays.fill(discarded, 0, count, true);
        clearFlags(rows.getFlags(), count, discarded);
        kernels.replaceFlagged(differences, discarded, -1, count, differences);
      }
      rows.setFlags(
          count, kernels.flagInts(differences, accepted, accepted, count, rows.getFlagBuffer()));
      invalidateRetainedRows();
    }

    /** Returns null unless the retained rows can be read as offsets, and none of them is NULL. */
    private @Nullable ValueBounds openRange(OffsetReader reader) {
      ValueBounds bounds = openNullableRange(reader);
      return bounds != null && bounds.mayHaveNulls() && (rows.isWhole() || retainsNull(reader))
          ? null
          : bounds;
    }

    private boolean retainsNull(OffsetReader reader) {
      boolean[] flags = getNulls(reader);
      boolean[] retained = rows.getFlags();
      int count = rows.getWholeRowCount();
      for (int row = 0; row < count; row++) {
        flags[row] &= retained[row];
      }
      return flags[0] || !Arrays.equals(flags, 0, count - 1, flags, 1, count);
    }

    private boolean[] getNulls(OffsetReader reader) {
      if (!hasNullFlags) {
        nulls = nulls.length == 0 ? new boolean[CHUNK_SIZE] : nulls;
        reader.readNulls(nulls);
        hasNullFlags = true;
      }
      return nulls;
    }

    private static void clearFlags(boolean[] mask, int count, boolean[] flags) {
      for (int row = 0; row < count; row++) {
        flags[row] &= mask[row] ^ true;
      }
    }

    private @Nullable ValueBounds openNullableRange(OffsetReader reader) {
      return ordinals == null && rows.hasShare(OFFSET_DECODING_ADVANTAGE)
          ? reader.openRange(table, start, rows.getWholeRowCount())
          : null;
    }

    private @Nullable Offsets findWholeOffsets() {
      if (wholeOffsets == null && offsetReader != null) {
        ValueBounds bounds = openRange(offsetReader);
        if (bounds != null) {
          wholeOffsetBuffer = reserveOffsets(wholeOffsetBuffer);
          offsetReader.readOffsets(null, wholeOffsetBuffer);
          wholeOffsets = new Offsets(wholeOffsetBuffer, bounds.min(), bounds.max());
        }
      }
      return wholeOffsets;
    }

    private @Nullable Offsets readRetainedOffsets() {
      ValueBounds bounds = offsetReader == null ? null : openRange(offsetReader);
      if (offsetReader == null || bounds == null) {
        return null;
      }
      retainedOffsetBuffer = reserveOffsets(retainedOffsetBuffer);
      if (wholeOffsets == null && OffsetReader.hasFastSelections()) {
        offsetReader.readOffsets(rows.getFlags(), retainedOffsetBuffer);
      } else if (wholeOffsets != null || (wholeValues == null && decodesWholeRange())) {
        rows.compactInts(requireNonNull(findWholeOffsets()).values(), retainedOffsetBuffer);
      } else {
        return null;
      }
      return new Offsets(retainedOffsetBuffer, bounds.min(), bounds.max());
    }

    private int[] reserveOffsets(int[] array) {
      int length = rows.getWholeRowCount() + BitUnpacker.ARRAY_PADDING;
      return array.length < length
          ? new int[Math.min(2 * length, CHUNK_SIZE + BitUnpacker.ARRAY_PADDING)]
          : array;
    }

    private boolean decodesWholeRange() {
      boolean copiesValues =
          ordinals == null
              && reader instanceof ScanColumn.Stored stored
              && stored.reader().copiesValues(table, start);
      return ordinals == null
          && rows.hasShare(copiesValues ? RANGE_COPYING_ADVANTAGE : RANGE_DECODING_ADVANTAGE);
    }

    private Vector readRetainedValues() {
      Offsets narrow = findOffsets();
      if (narrow != null) {
        return buffer.widenOffsets(narrow, rows.getRowCount());
      }
      return wholeValues != null || decodesWholeRange()
          ? buffer.compactRows(getWholeValues(), rows)
          : reader.gatherRows(table, getRetainedOrdinals(), rows.getRowCount());
    }

    private Vector getWholeValues() {
      if (wholeValues == null) {
        QueryComputation.checkHeap();
        wholeValues =
            ordinals == null
                ? reader.readRange(table, start, rows.getWholeRowCount())
                : reader.gatherRows(table, ordinals, rows.getWholeRowCount());
      }
      return wholeValues;
    }
  }
}
