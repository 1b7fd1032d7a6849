package dev.cohash.engine.operator;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands one execution its work. The result of the execution counts exactly the units and buckets
 * that were handed out. Each call means that the work of the previous one is done, and may block.
 *
 * <pre>
 * (nextUnit (nextBucket+ only if hasBuckets, until NO_BUCKET))* until null
 * </pre>
 */
public interface UnitSource {
  int NO_BUCKET = -1;

  /** Starts a sampling unit and returns its partition, or returns null to end the execution. */
  @Nullable PartitionSnapshot nextUnit();

  /** Adds a bucket to the current unit. Returns {@link #NO_BUCKET} to end it, but not at first. */
  int nextBucket();

  /** Returns whether the current unit, which is in {@code partition}, consists of buckets. */
  default boolean hasBuckets(PartitionSnapshot partition) {
    return partition.isBucketed();
  }

  /** Returns a source in which each of {@code partitions} is one unit. */
  static UnitSource readWholePartitions(List<PartitionSnapshot> partitions) {
    Iterator<PartitionSnapshot> remaining = partitions.iterator();
    return new UnitSource() {
      private int bucketIndex;

      @Override
      public @Nullable PartitionSnapshot nextUnit() {
        bucketIndex = 0;
        return remaining.hasNext() ? remaining.next() : null;
      }

      @Override
      public int nextBucket() {
        return bucketIndex < Buckets.COUNT ? bucketIndex++ : NO_BUCKET;
      }
    };
  }
}
