package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.BucketCursor;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.storage.table.ValueBounds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds rows by ordinal. For each left chunk it points a scan at the referenced rows and runs the
 * right side's filters, projections and further lookups on those alone, unless a {@link
 * LookupCache} pays.
 */
public final class IndexLookup implements RowLookup {
  /** A range of rows is read whole if it has at most this many rows per left row. */
  private static final int MAX_RANGE_ROWS_PER_LEFT_ROW = 2;

  private final int ordinalColumnIndex;
  private final boolean writesMatches;
  private final IndexScan scan;
  private final Operator right;
  private final LookupCache cache;
  private final int[] ordinals = new int[CHUNK_SIZE];

  /** By position in the scan's chunk: the index of that row in the right output. */
  private final int[] outputRows = new int[CHUNK_SIZE];

  /** The rows to which the current matches refer. */
  private ColumnSource output;

  /** The output of {@code pipeline} for a row does not change while {@code bucket} does not. */
  public IndexLookup(
      int ordinalColumnIndex,
      SeekablePipeline pipeline,
      PlanNode.Join join,
      BucketCursor bucket,
      ExecutionLimits limits) {
    this.ordinalColumnIndex = ordinalColumnIndex;
    scan = pipeline.scan();
    right = pipeline.output();
    writesMatches = LookupJoinOperator.readsRightRows(join);
    cache =
        new LookupCache(scan, right, Layouts.getTypes(join.right().getOutputs()), bucket, limits);
    output = right;
  }

  @Override
  public void openLookup() {
    right.openCursor();
  }

  @Override
  public void selectMatches(
      ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows) {
    output = right;
    ValueBounds bounds = left.findBounds(ordinalColumnIndex);
    if (bounds != null
        && !bounds.mayHaveNulls()
        && isDenseRange(bounds.min(), bounds.max(), rowCount)) {
      selectInRange(left, bounds.min(), bounds.max(), rowCount, leftRows, rightRows);
      return;
    }
    Offsets offsets = left.findOffsets(ordinalColumnIndex);
    if (offsets != null && isDenseRange(offsets.min(), offsets.max(), rowCount)) {
      selectInRange(left, offsets.min(), offsets.max(), rowCount, leftRows, rightRows);
    } else if (offsets == null
        && left.getColumn(ordinalColumnIndex) instanceof LongVector column
        && column.nulls() == null
        && isDenseRange(column.min(), column.max(), rowCount)) {
      selectInRange(left, column.min(), column.max(), rowCount, leftRows, rightRows);
    } else {
      readOrdinals(left, 0, rowCount, ordinals);
      selectScattered(rowCount, leftRows, rightRows);
    }
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return output.getColumn(columnIndex);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return output.findOffsets(columnIndex);
  }

  @Override
  public @Nullable Codes findCodes(int columnIndex) {
    return output.findCodes(columnIndex);
  }

  private boolean isDenseRange(long min, long max, int rowCount) {
    return min >= 0
        && max >= min
        && max < scan.getTable().getOrdinalCount()
        && max - min < Math.min(CHUNK_SIZE, rowCount * MAX_RANGE_ROWS_PER_LEFT_ROW);
  }

  /** Writes the ordinal of each row minus {@code base}, or {@code NO_ROW} for NULL. */
  private void readOrdinals(ColumnSource left, long base, int rowCount, int[] target) {
    Offsets offsets = left.findOffsets(ordinalColumnIndex);
    if (offsets != null) {
      Chunks.addToInts(offsets.values(), (int) (offsets.min() - base), rowCount, target);
    } else {
      LongVector column = (LongVector) left.getColumn(ordinalColumnIndex);
      Kernels.getCurrent()
          .computeOffsets(
              column.values(), column.nulls(), base, Integer.MAX_VALUE, NO_ROW, rowCount, target);
    }
  }

  /** The ordinals lie in {@code [min, max]}, and are read only if the result depends on them. */
  private void selectInRange(
      ColumnSource left, long min, long max, int rowCount, RowSelection leftRows, int[] rightRows) {
    int positionCount = (int) (max - min) + 1;
    scan.seekRange((int) min, positionCount);
    int survivorCount = right.nextChunk();
    if (survivorCount == 0) {
      leftRows.setPositions(rowCount, 0);
      return;
    }
    // No left row refers to a deleted row.
    boolean matchesAllRows = survivorCount == scan.getLiveRowCount();
    if (survivorCount == positionCount || (matchesAllRows && !writesMatches)) {
      if (writesMatches) {
        readOrdinals(left, min, rowCount, rightRows);
      }
      leftRows.selectAll(rowCount);
      return;
    }
    Arrays.fill(outputRows, 0, positionCount, NO_ROW);
    int[] positions = scan.getRetainedPositions();
    for (int row = 0; row < survivorCount; row++) {
      outputRows[positions[row]] = row;
    }
    Offsets offsets = left.findOffsets(ordinalColumnIndex);
    if (offsets != null && offsets.min() == min) {
      Chunks.gatherInts(outputRows, offsets.values(), rowCount, rightRows);
    } else {
      readOrdinals(left, min, rowCount, rightRows);
      Chunks.gatherInts(outputRows, rightRows, rowCount, rightRows);
    }
    if (matchesAllRows) {
      leftRows.selectAll(rowCount);
    } else {
      leftRows.selectMatches(rightRows, rowCount);
    }
  }

  /** Looks up {@link #ordinals}, of which the negative ones match nothing. */
  private void selectScattered(int rowCount, RowSelection leftRows, int[] rightRows) {
    if (cache.openBucket()) {
      System.arraycopy(ordinals, 0, rightRows, 0, rowCount);
      output = cache.findRows(rightRows, rowCount).columns()::get;
      leftRows.selectMatches(rightRows, rowCount);
      cache.countLookups(leftRows.getRowCount(), rowCount - leftRows.getRowCount());
      return;
    }
    leftRows.selectMatches(ordinals, rowCount);
    int soughtCount = leftRows.getRowCount();
    if (soughtCount == 0) {
      return;
    }
    scan.seekRows(ordinals, soughtCount);
    int survivorCount = right.nextChunk();
    cache.countLookups(survivorCount, soughtCount - survivorCount);
    if (survivorCount < soughtCount) {
      leftRows.retainRows(scan.getRetainedPositions(), survivorCount);
    }
    Chunks.fillSequence(0, survivorCount, rightRows);
  }
}
