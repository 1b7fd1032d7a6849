package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.storage.TableSnapshot;
import dev.cohash.storage.ValueBounds;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of a scan: a range or a list of ordinals, narrowed to the retained positions. A
 * column is decoded when it is requested: for the whole range while many rows remain, and otherwise
 * for the remaining ordinals only.
 */
final class ScanChunk {
  /** Decoding a row in a range is about this many times cheaper than by ordinal. */
  private static final int RANGE_DECODING_ADVANTAGE = 16;

  /** The same for text, which a range may have to copy entry by entry. */
  private static final int TEXT_RANGE_DECODING_ADVANTAGE = 2;

  private final ScanColumn[] readers;
  private final List<ColumnRange> ranges;
  private final List<Variable> outputs;
  private final GatherBuffer[] buffers;
  private final @Nullable Vector[] wholeColumns;
  private final @Nullable Vector[] retainedColumns;
  private final int[] positions = new int[CHUNK_SIZE];
  private final int[] retainedOrdinals = new int[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];
  private int @Nullable [] ordinals;
  private int start;
  private int wholeRowCount;
  private int rowCount;
  private boolean hasRetainedOrdinals;

  ScanChunk(ScanFilter filter) {
    PlanNode.Scan scan = filter.scan();
    ranges = filter.ranges();
    outputs = scan.outputs();
    readers = new ScanColumn[scan.outputs().size()];
    Arrays.setAll(
        readers,
        index ->
            ScanColumn.createColumn(
                scan.columnIndexes().get(index), scan.outputs().get(index).type()));
    buffers = new GatherBuffer[readers.length];
    Arrays.setAll(buffers, _ -> new GatherBuffer());
    wholeColumns = new Vector[readers.length];
    retainedColumns = new Vector[readers.length];
  }

  /** Moves to a range of rows; returns how many are live and lie in the filter's ranges. */
  int loadRange(TableSnapshot table, int start, int count) {
    this.start = start;
    resetRows(null, count);
    if (table.hasDeletedRows()) {
      int liveCount = table.selectLiveRows(start, count, selection);
      for (int row = 0; row < liveCount; row++) {
        selection[row] -= start;
      }
      retainRows(selection, liveCount);
    }
    return applyRanges(table);
  }

  /** Moves to the given live rows; returns how many lie in the filter's ranges. */
  int loadRows(TableSnapshot table, int[] ordinals, int count) {
    resetRows(ordinals, count);
    return applyRanges(table);
  }

  /** Returns the position of each row among those loaded. Valid only if some were discarded. */
  int[] getRetainedPositions() {
    return positions;
  }

  Vector getColumn(TableSnapshot table, int columnIndex) {
    if (rowCount == wholeRowCount) {
      return getWholeColumn(table, columnIndex);
    }
    Vector column = retainedColumns[columnIndex];
    if (column == null) {
      int advantage =
          outputs.get(columnIndex).type().kind().isText()
              ? TEXT_RANGE_DECODING_ADVANTAGE
              : RANGE_DECODING_ADVANTAGE;
      boolean isDense = ordinals == null && rowCount * advantage >= wholeRowCount;
      column =
          isDense || wholeColumns[columnIndex] != null
              ? buffers[columnIndex].gatherRows(
                  getWholeColumn(table, columnIndex), positions, rowCount)
              : readers[columnIndex].gatherRows(table, getRetainedOrdinals(), rowCount);
      retainedColumns[columnIndex] = column;
    }
    return column;
  }

  void retainRows(int[] selection, int retainedCount) {
    if (retainedCount == rowCount) {
      return;
    }
    if (rowCount == wholeRowCount) {
      System.arraycopy(selection, 0, positions, 0, retainedCount);
    } else {
      Chunks.gatherInts(positions, selection, retainedCount, positions);
    }
    rowCount = retainedCount;
    hasRetainedOrdinals = false;
    Arrays.fill(retainedColumns, null);
  }

  private void resetRows(int @Nullable [] ordinals, int count) {
    this.ordinals = ordinals;
    wholeRowCount = count;
    rowCount = count;
    Arrays.fill(wholeColumns, null);
  }

  private int applyRanges(TableSnapshot table) {
    for (int rangeIndex = 0; rangeIndex < ranges.size() && rowCount > 0; rangeIndex++) {
      ColumnRange range = ranges.get(rangeIndex);
      if (ordinals == null && readers[range.outputIndex()] instanceof ScanColumn.Stored stored) {
        ValueBounds bounds = stored.readBounds(table, start, wholeRowCount);
        if (range.acceptsNone(bounds)) {
          return 0;
        }
        if (range.acceptsAll(bounds)) {
          continue;
        }
      }
      LongVector column = (LongVector) getColumn(table, range.outputIndex());
      retainRows(selection, range.selectRows(column, rowCount, selection));
    }
    return rowCount;
  }

  private Vector getWholeColumn(TableSnapshot table, int columnIndex) {
    Vector column = wholeColumns[columnIndex];
    if (column == null) {
      column =
          ordinals == null
              ? readers[columnIndex].readRange(table, start, wholeRowCount)
              : readers[columnIndex].gatherRows(table, ordinals, wholeRowCount);
      wholeColumns[columnIndex] = column;
    }
    return column;
  }

  private int[] getRetainedOrdinals() {
    if (!hasRetainedOrdinals) {
      if (ordinals == null) {
        for (int row = 0; row < rowCount; row++) {
          retainedOrdinals[row] = start + positions[row];
        }
      } else {
        Chunks.gatherInts(ordinals, positions, rowCount, retainedOrdinals);
      }
      hasRetainedOrdinals = true;
    }
    return retainedOrdinals;
  }
}
