package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.storage.TableSnapshot;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which rows the right side of an index join accepts. Children that are not sorted by
 * parent, such as orders, test the same parents again and again by random access; once they have
 * done so often enough, one sequential pass fills a bitmap that is small enough for the cache.
 */
final class AcceptedRows {
  /** Random access to a row costs about as much as this many rows of a sequential pass. */
  private static final int RANDOM_ACCESS_COST = 8;

  private final IndexScan scan;
  private final Operator right;
  private final LongSupplier sliceNumber;
  private final ExecutionLimits limits;
  private @Nullable TableSnapshot table;
  private long lastSliceNumber;
  private long rejectedCount;
  private boolean isFilled;

  /** Bit {@code ordinal + 1} is set for an accepted row. */
  private long[] bitmap = {};

  AcceptedRows(IndexScan scan, Operator right, LongSupplier sliceNumber, ExecutionLimits limits) {
    this.sliceNumber = sliceNumber;
    this.scan = scan;
    this.right = right;
    this.limits = limits;
  }

  /** Records that {@code rowCount} rows were fetched by random access only to be rejected. */
  void countRejectedRows(int rowCount) {
    rejectedCount += rowCount;
  }

  /** Replaces by -1 the ordinals that are known to be rejected. May move the scan. */
  void rejectOrdinals(int[] ordinals, int rowCount) {
    if (!scan.getTable().equals(table) || sliceNumber.getAsLong() != lastSliceNumber) {
      lastSliceNumber = sliceNumber.getAsLong();
      table = scan.getTable();
      rejectedCount = 0;
      isFilled = false;
    }
    int ordinalCount = scan.getTable().getOrdinalCount();
    if (!isFilled && rejectedCount * RANDOM_ACCESS_COST > ordinalCount + CHUNK_SIZE) {
      fillBitmap(ordinalCount);
    }
    long[] bits = bitmap;
    for (int row = 0, end = isFilled ? rowCount : 0; row < end; row++) {
      int bit = ordinals[row] + 1;
      ordinals[row] |= (int) (bits[bit >>> 6] >>> bit & 1) - 1;
    }
  }

  private void fillBitmap(int ordinalCount) {
    int wordCount = ordinalCount / Long.SIZE + 1;
    bitmap = limits.growArray(bitmap, wordCount);
    Arrays.fill(bitmap, 0, wordCount, 0);
    for (int start = 0; start < ordinalCount; start += CHUNK_SIZE) {
      limits.checkCancellation();
      int rowCount = Math.min(CHUNK_SIZE, ordinalCount - start);
      scan.seekRange(start, rowCount);
      int acceptedCount = right.nextChunk();
      int[] positions = scan.getRetainedPositions();
      for (int row = 0; row < acceptedCount; row++) {
        int bit = start + (acceptedCount == rowCount ? row : positions[row]) + 1;
        bitmap[bit >>> 6] |= 1L << bit;
      }
    }
    isFilled = true;
  }
}
