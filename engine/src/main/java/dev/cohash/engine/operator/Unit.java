package dev.cohash.engine.operator;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.partition.PartitionSnapshot;

/**
 * One sampling unit. It takes buckets from its source only when a loop needs them, and gives every
 * loop the same ones.
 */
public final class Unit {
  /** The only bucket index of a partition that is read whole. */
  public static final int ALL_BUCKETS = -2;

  private final PartitionSnapshot partition;
  private final UnitSource source;
  private final int[] bucketIndexes;
  private int takenCount;
  private boolean isComplete;

  Unit(PartitionSnapshot partition, UnitSource source) {
    this.partition = partition;
    this.source = source;
    isComplete = !source.hasBuckets(partition);
    bucketIndexes = isComplete ? new int[] {ALL_BUCKETS} : new int[Buckets.COUNT];
    takenCount = isComplete ? 1 : 0;
  }

  public PartitionSnapshot getPartition() {
    return partition;
  }

  /** Returns the bucket at {@code position} of this unit, or {@link UnitSource#NO_BUCKET}. */
  public int getBucketIndex(int position) {
    while (position >= takenCount && !isComplete) {
      int bucketIndex = source.nextBucket();
      isComplete = bucketIndex == UnitSource.NO_BUCKET;
      if (!isComplete) {
        bucketIndexes[takenCount++] = bucketIndex;
      }
    }
    return position < takenCount ? bucketIndexes[position] : UnitSource.NO_BUCKET;
  }

  /** Returns a hash of the partition and the first bucket, which no other unit has. */
  long computeId() {
    return Hashing.farmHashFingerprint64()
        .hashLong(
            (long) partition.getPartitionIndex() << Integer.SIZE
                | (getBucketIndex(0) - ALL_BUCKETS))
        .asLong();
  }

  /** Takes the remaining buckets from the source, and returns how many the unit has. */
  int completeBuckets() {
    getBucketIndex(Buckets.COUNT);
    return bucketIndexes[0] == ALL_BUCKETS ? Buckets.COUNT : takenCount;
  }
}
