package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.ColumnSource;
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
  private final int[] ordinals = new int[CHUNK_SIZE];
  private final int[] distinctOrdinals = new int[CHUNK_SIZE + 1];

  /** By position in the scan's chunk, plus one: the index of that row in the right output. */
  private final int[] outputRows = new int[CHUNK_SIZE + 1];

  /** {@code right} reads {@code scan}, and returns at most one row for each of its rows. */
  public IndexLookup(int ordinalColumnIndex, IndexScan scan, Operator right) {
    this.ordinalColumnIndex = ordinalColumnIndex;
    this.scan = scan;
    this.right = right;
  }

  @Override
  public void openLookup() {
    right.openCursor();
  }

  @Override
  public void findMatches(ColumnSource left, int rowCount, int[] matches) {
    readOrdinals((LongVector) left.getColumn(ordinalColumnIndex), rowCount);
    int positionCount = positionScan(rowCount, matches);
    int survivorCount = right.nextChunk();
    if (survivorCount == 0) {
      Arrays.fill(matches, 0, rowCount, NO_ROW);
    } else if (survivorCount < positionCount) {
      Arrays.fill(outputRows, 0, positionCount + 1, NO_ROW);
      int[] positions = scan.getRetainedPositions();
      for (int row = 0; row < survivorCount; row++) {
        outputRows[positions[row] + 1] = row;
      }
      for (int row = 0; row < rowCount; row++) {
        matches[row] = outputRows[matches[row] + 1];
      }
    }
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return right.getColumn(columnIndex);
  }

  private void readOrdinals(LongVector column, int rowCount) {
    long[] values = column.values();
    for (int row = 0; row < rowCount; row++) {
      ordinals[row] = (int) values[row];
    }
    boolean[] nulls = column.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      ordinals[row] |= nulls[row] ? NO_ROW : 0;
    }
  }

  /** Writes each row's position in the scan's chunk, and returns the size of that chunk. */
  private int positionScan(int rowCount, int[] positions) {
    int min = Integer.MAX_VALUE;
    int max = NO_ROW;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, ordinals[row]);
      max = Math.max(max, ordinals[row]);
    }
    if (min != NO_ROW && max - min < Math.min(CHUNK_SIZE, rowCount * MAX_RANGE_ROWS_PER_LEFT_ROW)) {
      for (int row = 0; row < rowCount; row++) {
        positions[row] = ordinals[row] - min;
      }
      scan.seekRange(min, max - min + 1);
      return max - min + 1;
    }
    int distinctCount = 0;
    int previous = NO_ROW;
    for (int row = 0; row < rowCount; row++) {
      int ordinal = ordinals[row];
      distinctOrdinals[distinctCount] = ordinal;
      distinctCount += (ordinal != previous ? 1 : 0) & ~ordinal >>> 31;
      positions[row] = (distinctCount - 1) | ordinal >> 31;
      previous = ordinal;
    }
    scan.seekRows(distinctOrdinals, distinctCount);
    return distinctCount;
  }
}
