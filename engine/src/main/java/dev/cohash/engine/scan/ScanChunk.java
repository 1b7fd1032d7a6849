package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.expression.Offsets;
import dev.cohash.storage.OffsetReader;
import dev.cohash.storage.TableSnapshot;
import dev.cohash.storage.ValueBounds;
import dev.cohash.storage.kernel.BitUnpacker;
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

  /** The same for text, which a range may have to copy entry by entry. */
  private static final int TEXT_RANGE_DECODING_ADVANTAGE = 2;

  /** The same for a column that is selected while it is unpacked. */
  private static final int OFFSET_DECODING_ADVANTAGE = 64;

  private final Column[] columns;
  private final List<ColumnRange> ranges;
  private final RowSelection rows = new RowSelection();
  private final int[] retainedOrdinals = new int[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];
  private TableSnapshot table;
  private int @Nullable [] ordinals;
  private int start;
  private boolean hasRetainedOrdinals;

  ScanChunk(ScanFilter filter, TableSnapshot table) {
    this.table = table;
    PlanNode.Scan scan = filter.scan();
    ranges = filter.ranges();
    columns = new Column[scan.outputs().size()];
    Arrays.setAll(
        columns,
        index -> new Column(scan.columnIndexes().get(index), scan.outputs().get(index).type()));
  }

  /** Moves to a range of rows; returns how many are live and lie in the filter's ranges. */
  int loadRange(TableSnapshot table, int start, int count) {
    this.start = start;
    resetRows(table, null, count);
    if (table.hasDeletedRows()) {
      int liveCount = table.selectLiveRows(start, count, selection);
      for (int row = 0; row < liveCount; row++) {
        selection[row] -= start;
      }
      retainRows(selection, liveCount);
    }
    return applyRanges();
  }

  /** Moves to the given live rows; returns how many lie in the filter's ranges. */
  int loadRows(TableSnapshot table, int[] ordinals, int count) {
    resetRows(table, ordinals, count);
    return applyRanges();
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

  void retainRows(int[] selection, int retainedCount) {
    if (retainedCount < rows.getRowCount()) {
      rows.retainRows(selection, retainedCount);
      invalidateRetainedRows();
    }
  }

  private void resetRows(TableSnapshot table, int @Nullable [] ordinals, int count) {
    this.table = table;
    this.ordinals = ordinals;
    rows.selectAll(count);
    invalidateRetainedRows();
    for (Column column : columns) {
      column.wholeValues = null;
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
      retainRows(selection, range.selectRows(values, rows.getRowCount(), selection));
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
    private final int rangeAdvantage;
    private final GatherBuffer buffer = new GatherBuffer();
    private int[] offsets = {};
    private @Nullable Vector wholeValues;
    private @Nullable Vector retainedValues;
    private @Nullable Offsets retainedOffsets;

    Column(int columnIndex, DataType type) {
      reader = ScanColumn.createColumn(columnIndex, type);
      offsetReader =
          reader instanceof ScanColumn.Stored stored ? stored.reader().createOffsetReader() : null;
      rangeAdvantage =
          type.kind().isText() ? TEXT_RANGE_DECODING_ADVANTAGE : RANGE_DECODING_ADVANTAGE;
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
      if (retainedOffsets != null || offsetReader == null) {
        return retainedOffsets;
      }
      ValueBounds bounds =
          rows.isWhole() || OffsetReader.hasFastSelections() ? openRange(offsetReader) : null;
      if (bounds != null) {
        int length = rows.getWholeRowCount() + BitUnpacker.ARRAY_PADDING;
        offsets = offsets.length < length ? new int[2 * length] : offsets;
        offsetReader.readOffsets(rows.isWhole() ? null : rows.getFlags(), offsets);
        retainedOffsets = new Offsets(offsets, bounds.min(), bounds.max());
      }
      return retainedOffsets;
    }

    /** Applies {@code range} without storing the values; returns false if that is not possible. */
    boolean selectPackedRange(ColumnRange range) {
      if (offsetReader == null || !OffsetReader.hasFastSelections()) {
        return false;
      }
      ValueBounds bounds = openRange(offsetReader);
      if (bounds != null) {
        rows.retainFlaggedRows(
            offsetReader.selectRange(
                Math.max(range.min(), bounds.min()),
                Math.min(range.max(), bounds.max()),
                rows.getFlags()));
        invalidateRetainedRows();
      }
      return bounds != null;
    }

    private @Nullable ValueBounds openRange(OffsetReader reader) {
      return ordinals == null && rows.hasShare(OFFSET_DECODING_ADVANTAGE)
          ? reader.openRange(table, start, rows.getWholeRowCount())
          : null;
    }

    private Vector readRetainedValues() {
      Offsets narrow = findOffsets();
      if (narrow != null) {
        return buffer.widenOffsets(narrow, rows.getRowCount());
      }
      return wholeValues != null || (ordinals == null && rows.hasShare(rangeAdvantage))
          ? buffer.gatherRows(getWholeValues(), rows.getPositions(), rows.getRowCount())
          : reader.gatherRows(table, getRetainedOrdinals(), rows.getRowCount());
    }

    private Vector getWholeValues() {
      if (wholeValues == null) {
        wholeValues =
            ordinals == null
                ? reader.readRange(table, start, rows.getWholeRowCount())
                : reader.gatherRows(table, ordinals, rows.getWholeRowCount());
      }
      return wholeValues;
    }
  }
}
