package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.BucketCursor;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the output of the right side of an index join, for one bucket. Children that are not sorted
 * by parent, such as orders, would otherwise fetch, filter and project each parent many times, by
 * random access. Rows are loaded in pages of consecutive ordinals, on first use.
 */
final class LookupCache {
  private static final int PAGE_BIT_COUNT = 9;
  private static final int PAGE_SIZE = 1 << PAGE_BIT_COUNT;

  /** A larger cache would miss the processor's, as random access to the table does. */
  private static final int MAX_BUCKET_ROW_COUNT = 1 << 19;

  /** What random access to a row costs, in rows of a page. A rejected row of a page is cheaper. */
  private static final int ACCEPTED_ROW_COST = 2;

  private static final int REJECTED_ROW_COST = 8;

  private final IndexScan scan;
  private final Operator right;
  private final BucketCursor bucket;
  private final ExecutionLimits limits;
  private final RowAppender outputRows;

  private @Nullable TableSnapshot table;
  private long bucketNumber;
  private long bucketRowCount;
  private long lookupCost;
  private boolean paidInPreviousBucket;

  /** By page: its offset in {@link #rowsByPosition}, or -1. Page 0 ends with ordinal -1. */
  private int[] pageOffsets = {};

  private int[] rowsByPosition = {};
  private int[] positions = {};
  private int positionCount;

  LookupCache(
      IndexScan scan,
      Operator right,
      List<DataType> rightTypes,
      BucketCursor bucket,
      ExecutionLimits limits) {
    this.scan = scan;
    this.right = right;
    this.bucket = bucket;
    this.limits = limits;
    outputRows = new RowAppender(rightTypes, limits);
  }

  void countLookups(int acceptedCount, int rejectedCount) {
    lookupCost +=
        (long) acceptedCount * ACCEPTED_ROW_COST + (long) rejectedCount * REJECTED_ROW_COST;
  }

  /** Moves to the current bucket, and returns whether its lookups should use the cache. */
  boolean openBucket() {
    if (!scan.getTable().equals(table) || bucket.getSequenceNumber() != bucketNumber) {
      paidInPreviousBucket = hasPaid();
      table = scan.getTable();
      bucketNumber = bucket.getSequenceNumber();
      bucketRowCount = bucket.countRows(table);
      lookupCost = 0;
      positionCount = 0;
    }
    return bucketRowCount <= MAX_BUCKET_ROW_COUNT && (paidInPreviousBucket || hasPaid());
  }

  /** Replaces each ordinal by its row in the result, or by {@code NO_ROW}. May move the scan. */
  Batch findRows(int[] ordinals, int rowCount) {
    if (positionCount == 0) {
      pageOffsets =
          limits.growArray(pageOffsets, scan.getTable().getOrdinalCount() / PAGE_SIZE + 2L);
      Arrays.fill(pageOffsets, NO_ROW);
      positions = limits.growArray(positions, CHUNK_SIZE);
      outputRows.clearRows();
    }
    Kernels kernels = Kernels.getCurrent();
    computePages(ordinals, rowCount, positions);
    kernels.gatherInts(pageOffsets, positions, rowCount, positions);
    if (kernels.combineBits(positions, rowCount) < 0) {
      loadMissingPages(ordinals, rowCount);
    }
    addOffsetsInPage(ordinals, rowCount, positions);
    kernels.gatherInts(rowsByPosition, positions, rowCount, ordinals);
    return outputRows.getBatch();
  }

  private boolean hasPaid() {
    return lookupCost > bucketRowCount + CHUNK_SIZE;
  }

  private static void computePages(int[] ordinals, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = (ordinals[row] >> PAGE_BIT_COUNT) + 1;
    }
  }

  private static void addOffsetsInPage(int[] ordinals, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] += ordinals[row] & (PAGE_SIZE - 1);
    }
  }

  private void loadMissingPages(int[] ordinals, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int pageIndex = ordinals[row] >> PAGE_BIT_COUNT;
      if (pageOffsets[pageIndex + 1] == NO_ROW) {
        loadPage(pageIndex);
      }
      positions[row] = pageOffsets[pageIndex + 1];
    }
  }

  private void loadPage(int pageIndex) {
    int offset = positionCount;
    positionCount += PAGE_SIZE;
    pageOffsets[pageIndex + 1] = offset;
    rowsByPosition = limits.growArray(rowsByPosition, positionCount);
    Arrays.fill(rowsByPosition, offset, positionCount, NO_ROW);
    if (pageIndex < 0) {
      return;
    }
    int start = pageIndex << PAGE_BIT_COUNT;
    int rowCount = Math.min(PAGE_SIZE, scan.getTable().getOrdinalCount() - start);
    scan.seekRange(start, rowCount);
    int acceptedCount = right.nextChunk();
    if (acceptedCount > 0) {
      int[] positions = acceptedCount < rowCount ? scan.getRetainedPositions() : null;
      for (int row = 0, firstRow = outputRows.getRowCount(); row < acceptedCount; row++) {
        rowsByPosition[offset + (positions == null ? row : positions[row])] = firstRow + row;
      }
      outputRows.appendRows(right, acceptedCount);
    }
  }
}
