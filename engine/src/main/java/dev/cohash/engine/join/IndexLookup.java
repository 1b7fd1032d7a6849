package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.IndexScan;
import java.util.Arrays;

/**
 * Finds rows by ordinal. For each left chunk it points a scan at the referenced rows and runs the
 * right side's filters, projections and further lookups on those alone, so nothing is materialized.
 */
public final class IndexLookup implements RowLookup {
  /** A range of rows is read whole if it has at most this many rows per left row. */
  private static final int MAX_RANGE_ROWS_PER_LEFT_ROW = 2;

  private final int ordinalColumnIndex;
  private final IndexScan scan;
  private final Operator right;
  private final AcceptedRows acceptedRows;
  private final int[] ordinals = new int[CHUNK_SIZE];
  private final int[] leftRows = new int[CHUNK_SIZE];

  /** By position in the scan's chunk: the index of that row in the right output. */
  private final int[] outputRows = new int[CHUNK_SIZE];

  /** {@code right} reads {@code scan}, and returns at most one row for each of its rows. */
  public IndexLookup(
      int ordinalColumnIndex, IndexScan scan, Operator right, ExecutionLimits limits) {
    this.ordinalColumnIndex = ordinalColumnIndex;
    this.scan = scan;
    this.right = right;
    acceptedRows = new AcceptedRows(scan, right, limits);
  }

  @Override
  public void openLookup() {
    right.openCursor();
  }

  @Override
  public boolean findMatches(ColumnSource left, int rowCount, int[] matches) {
    LongVector column = (LongVector) left.getColumn(ordinalColumnIndex);
    long span = column.max() - column.min();
    boolean isDenseRange =
        column.nulls() == null
            && span >= 0
            && span < Math.min(CHUNK_SIZE, rowCount * MAX_RANGE_ROWS_PER_LEFT_ROW)
            && column.min() >= 0
            && column.max() < scan.getTable().getOrdinalCount();
    return isDenseRange
        ? findInRange(column, rowCount, matches)
        : findScattered(column, rowCount, matches);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return right.getColumn(columnIndex);
  }

  private boolean findInRange(LongVector column, int rowCount, int[] matches) {
    int positionCount = (int) (column.max() - column.min()) + 1;
    scan.seekRange((int) column.min(), positionCount);
    int survivorCount = right.nextChunk();
    if (survivorCount == 0) {
      return false;
    }
    Kernels kernels = Kernels.getCurrent();
    kernels.computeOffsets(
        column.values(), null, column.min(), column.max(), NO_ROW, rowCount, matches);
    if (survivorCount < positionCount) {
      Arrays.fill(outputRows, 0, positionCount, NO_ROW);
      int[] positions = scan.getRetainedPositions();
      for (int row = 0; row < survivorCount; row++) {
        outputRows[positions[row]] = row;
      }
      kernels.gatherInts(outputRows, matches, rowCount, matches);
    }
    return true;
  }

  private boolean findScattered(LongVector column, int rowCount, int[] matches) {
    Kernels kernels = Kernels.getCurrent();
    kernels.computeOffsets(
        column.values(), column.nulls(), 0, Integer.MAX_VALUE, NO_ROW, rowCount, ordinals);
    acceptedRows.rejectOrdinals(ordinals, rowCount);
    int soughtCount = kernels.selectBySign(ordinals, false, rowCount, leftRows);
    if (soughtCount == 0) {
      return false;
    }
    kernels.gatherInts(ordinals, leftRows, soughtCount, ordinals);
    scan.seekRows(ordinals, soughtCount);
    int survivorCount = right.nextChunk();
    acceptedRows.countRejectedRows(soughtCount - survivorCount);
    if (survivorCount < soughtCount) {
      kernels.gatherInts(leftRows, scan.getRetainedPositions(), survivorCount, leftRows);
    }
    Arrays.fill(matches, 0, rowCount, NO_ROW);
    for (int row = 0; row < survivorCount; row++) {
      matches[leftRows[row]] = row;
    }
    return survivorCount > 0;
  }
}
