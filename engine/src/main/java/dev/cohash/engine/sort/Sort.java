package dev.cohash.engine.sort;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input and keeps at most a limit of rows. With a limit, the buffer is truncated whenever
 * it has doubled, and input rows whose leading keys are past the last retained row are discarded
 * before their other columns are read.
 */
public final class Sort {
  private final Operator input;
  private final List<SortKey> keys;
  private final int[] keyColumnIndexes;
  private final long rowLimit;
  private final RowSorter sorter;
  private final GatheredColumns sortedColumns;
  private final int[] rows = new int[CHUNK_SIZE];
  private final long[] encodedDoubles = new long[CHUNK_SIZE];
  private RowAppender buffer;
  private RowAppender spareBuffer;

  /** The rows that the last truncation retained. */
  private @Nullable Batch retainedRows;

  /** {@code rowLimit} is positive, and {@code Long.MAX_VALUE} for no limit. */
  public Sort(
      Operator input,
      List<? extends Expression> layout,
      List<SortKey> keys,
      long rowLimit,
      ExecutionLimits limits) {
    this.input = input;
    this.keys = keys;
    this.rowLimit = rowLimit;
    List<DataType> types = Layouts.getTypes(layout);
    keyColumnIndexes = Layouts.getColumnIndexes(Plans.getSortVariables(keys), layout);
    sorter = new RowSorter(limits);
    sortedColumns = new GatheredColumns(types);
    buffer = new RowAppender(types, limits);
    spareBuffer = new RowAppender(types, limits);
  }

  /** Consumes the input, and returns the result, valid until the next call. */
  public Batch computeRows() {
    buffer.clearRows();
    retainedRows = null;
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      int candidateCount = retainedRows == null ? rowCount : discardRows(retainedRows, rowCount);
      if (candidateCount > 0) {
        buffer.appendRows(input, candidateCount);
      }
      if (buffer.getRowCount() >= CHUNK_SIZE && buffer.getRowCount() / 2 >= rowLimit) {
        retainedRows = sortBuffer();
      }
    }
    return sortBuffer();
  }

  private Batch sortBuffer() {
    Batch unsorted = buffer.getBatch();
    List<SortColumn> sortColumns = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      Vector values = unsorted.columns().get(keyColumnIndexes[keyIndex]);
      sortColumns.add(SortColumn.createForKey(values, keys.get(keyIndex)));
    }
    int[] order = sorter.sortRows(sortColumns, unsorted.rowCount());
    int retainedCount = (int) Math.min(unsorted.rowCount(), rowLimit);
    RowAppender sorted = spareBuffer;
    sorted.clearRows();
    for (int start = 0; start < retainedCount; start += CHUNK_SIZE) {
      int rowCount = Math.min(CHUNK_SIZE, retainedCount - start);
      System.arraycopy(order, start, rows, 0, rowCount);
      sortedColumns.bindRows(unsorted.columns()::get, rows, rowCount);
      sorted.appendRows(sortedColumns, rowCount);
    }
    spareBuffer = buffer;
    buffer = sorted;
    return sorted.getBatch();
  }

  /** Shrinks the input chunk to the rows that may precede the last retained row. */
  private int discardRows(Batch retained, int chunkRowCount) {
    int lastRow = (int) rowLimit - 1;
    int rowCount = chunkRowCount;
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      Vector retainedKeys = retained.columns().get(keyColumnIndexes[keyIndex]);
      Vector candidates = input.getColumn(keyColumnIndexes[keyIndex]);
      SortKey key = keys.get(keyIndex);
      if (retainedKeys.isNull(lastRow) || (candidates.nulls() != null && key.nullsFirst())) {
        return rowCount;
      }
      int selectedCount = selectCandidates(candidates, rowCount, retainedKeys, key.descending());
      if (selectedCount == 0) {
        return 0;
      }
      if (selectedCount < rowCount) {
        input.retainRows(rows, selectedCount);
        rowCount = selectedCount;
      }
      // The next key decides only if all remaining rows tie with the last retained one.
      if (!(retainedKeys instanceof LongVector thresholds
          && input.getColumn(keyColumnIndexes[keyIndex]) instanceof LongVector remaining
          && areAllEqual(remaining, rowCount, thresholds.values()[lastRow]))) {
        return rowCount;
      }
    }
    return rowCount;
  }

  private static boolean areAllEqual(LongVector column, int rowCount, long expected) {
    long[] values = column.values();
    return column.nulls() == null
        && values[0] == expected
        && Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
  }

  /** A NULL row is selected or not by its arbitrary value. Only numbers discard any rows. */
  private int selectCandidates(
      Vector candidates, int rowCount, Vector retainedKeys, boolean descending) {
    int lastRow = (int) rowLimit - 1;
    long[] values;
    long threshold;
    if (candidates instanceof LongVector longs && retainedKeys instanceof LongVector retained) {
      values = longs.values();
      threshold = retained.values()[lastRow];
    } else if (candidates instanceof DoubleVector doubles
        && retainedKeys instanceof DoubleVector retained) {
      values = LongValues.encodeDoubles(doubles, rowCount, encodedDoubles).values();
      threshold = LongValues.encodeDouble(retained.values()[lastRow]);
    } else {
      return rowCount;
    }
    long min = descending ? threshold : Long.MIN_VALUE;
    long max = descending ? Long.MAX_VALUE : threshold;
    return Kernels.getCurrent().selectRange(values, min, max, rowCount, rows);
  }
}
