package dev.cohash.engine.scan;

import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.engine.operator.Unit;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.table.TableSnapshot;

/**
 * The bucket that scans read: one range of ordinals in each segment. At first, all buckets. In a
 * partition that is not in bucket order, the ranges have all rows, and a scan selects the bucket's.
 */
public final class BucketCursor implements LoopCursor {
  private final PartitionCursor partition;
  private int bucketIndex = Unit.ALL_BUCKETS;
  private int nextPosition;
  private long sequenceNumber;

  public BucketCursor(PartitionCursor partition) {
    this.partition = partition;
  }

  @Override
  public void resetCursor() {
    nextPosition = 0;
  }

  @Override
  public boolean advanceCursor() {
    int nextIndex = partition.getUnit().getBucketIndex(nextPosition++);
    if (nextIndex == UnitSource.NO_BUCKET) {
      return false;
    }
    bucketIndex = nextIndex;
    sequenceNumber++;
    return true;
  }

  @Override
  public long getSequenceNumber() {
    return sequenceNumber;
  }

  boolean coversAllOrdinals() {
    return bucketIndex == Unit.ALL_BUCKETS || needsSelection();
  }

  /** Returns whether the ranges also have rows of other buckets than {@link #getBucketIndex}. */
  boolean needsSelection() {
    return bucketIndex != Unit.ALL_BUCKETS && !partition.getPartition().isBucketed();
  }

  int getBucketIndex() {
    return bucketIndex;
  }

  /** Returns the first ordinal of the bucket in a segment. */
  public int getStart(TableSnapshot table, int segmentIndex) {
    return coversAllOrdinals()
        ? table.getSegmentStart(segmentIndex)
        : table.getBucketStart(segmentIndex, bucketIndex);
  }

  /** Returns the ordinal after the last one of the bucket in a segment. */
  public int getEnd(TableSnapshot table, int segmentIndex) {
    return coversAllOrdinals()
        ? table.getSegmentStart(segmentIndex + 1)
        : table.getBucketStart(segmentIndex, bucketIndex + 1);
  }

  /** Returns whether parent ordinals ascend within the bucket's range of each segment. */
  boolean isSortedByParent(TableSnapshot table) {
    return coversAllOrdinals() ? table.isSortedByParent() : table.isSortedByParentInBuckets();
  }

  /** Returns the rows of {@code table} in the bucket, deleted ones included. */
  public int countRows(TableSnapshot table) {
    int rowCount = 0;
    for (int segmentIndex = 0; segmentIndex < table.getSegmentCount(); segmentIndex++) {
      rowCount += getEnd(table, segmentIndex) - getStart(table, segmentIndex);
    }
    return rowCount;
  }
}
