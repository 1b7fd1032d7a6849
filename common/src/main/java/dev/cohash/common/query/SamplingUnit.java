package dev.cohash.common.query;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.catalog.Buckets;

/**
 * A set of whole buckets of one partition, on which the body of a {@code ForEachPartition} ran
 * once. A small partition is always one unit.
 *
 * @param abandonedBucketCount the partition's other buckets that were abandoned while they ran;
 *     only one of its units counts them
 */
public record SamplingUnit(int partitionIndex, int bucketCount, int abandonedBucketCount) {
  public SamplingUnit(int partitionIndex, int bucketCount) {
    this(partitionIndex, bucketCount, 0);
  }

  public SamplingUnit {
    checkArgument(
        bucketCount > 0 && bucketCount <= Buckets.COUNT, "bucketCount is %s", bucketCount);
  }
}
