package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.BucketCursor;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.storage.TableSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which rows the right side of an index join rejects. Children that are not sorted by
 * parent, such as orders, test the same parents again and again by random access; once they have
 * done so often enough, one sequential pass over the bucket fills a bitmap that is small enough for
 * the cache.
 */
final class RejectedRows {
  /** Random access to a row costs about as much as this many rows of a sequential pass. */
  private static final int RANDOM_ACCESS_COST = 8;

  private final IndexScan scan;
  private final Operator right;
  private final BucketCursor bucket;
  private final ExecutionLimits limits;
  private @Nullable TableSnapshot table;
  private long bucketNumber;
  private long bucketRowCount;
  private long rejectedCount;
  private boolean isBitmapCleared;
  private boolean isBucketTested;

  /** Bit {@code ordinal + 1} is set for a row that was rejected in its own bucket. */
  private long[] bitmap = {};

  RejectedRows(IndexScan scan, Operator right, BucketCursor bucket, ExecutionLimits limits) {
    this.scan = scan;
    this.right = right;
    this.bucket = bucket;
    this.limits = limits;
  }

  /** Records that {@code rowCount} rows were fetched by random access only to be rejected. */
  void countRejectedRows(int rowCount) {
    rejectedCount += rowCount;
  }

  /** Replaces by -1 the ordinals that are known to be rejected. May move the scan. */
  void rejectOrdinals(int[] ordinals, int rowCount) {
    boolean isSameTable = scan.getTable().equals(table);
    if (!isSameTable || bucket.getSequenceNumber() != bucketNumber) {
      table = scan.getTable();
      bucketNumber = bucket.getSequenceNumber();
      bucketRowCount = bucket.countRows(table);
      rejectedCount = 0;
      isBitmapCleared &= isSameTable;
      isBucketTested = false;
    }
    if (!isBucketTested && rejectedCount * RANDOM_ACCESS_COST > bucketRowCount + CHUNK_SIZE) {
      testBucket(scan.getTable());
    }
    long[] bits = bitmap;
    for (int row = 0, end = isBucketTested ? rowCount : 0; row < end; row++) {
      int bit = ordinals[row] + 1;
      ordinals[row] |= -(int) (bits[bit >>> 6] >>> bit & 1);
    }
  }

  private void testBucket(TableSnapshot rows) {
    if (!isBitmapCleared) {
      int wordCount = rows.getOrdinalCount() / Long.SIZE + 1;
      bitmap = limits.growArray(bitmap, wordCount);
      Arrays.fill(bitmap, 0, wordCount, 0);
      isBitmapCleared = true;
    }
    for (int segmentIndex = 0; segmentIndex < rows.getSegmentCount(); segmentIndex++) {
      int end = bucket.getEnd(rows, segmentIndex);
      for (int start = bucket.getStart(rows, segmentIndex); start < end; start += CHUNK_SIZE) {
        testRange(start, Math.min(CHUNK_SIZE, end - start));
      }
    }
    isBucketTested = true;
  }

  private void testRange(int start, int rowCount) {
    limits.checkCancellation();
    scan.seekRange(start, rowCount);
    int acceptedCount = right.nextChunk();
    if (acceptedCount < rowCount) {
      for (int bit = start + 1; bit <= start + rowCount; bit++) {
        bitmap[bit >>> 6] |= 1L << bit;
      }
      int[] positions = scan.getRetainedPositions();
      for (int row = 0; row < acceptedCount; row++) {
        int bit = start + positions[row] + 1;
        bitmap[bit >>> 6] &= ~(1L << bit);
      }
    }
  }
}
