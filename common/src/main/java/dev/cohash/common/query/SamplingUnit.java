package dev.cohash.common.query;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.catalog.Buckets;

/**
 * A set of whole buckets of one partition, on which the body of a {@code ForEachPartition} ran
 * once. A small partition is always one unit.
 */
public record SamplingUnit(int partitionIndex, int bucketCount) {
  public SamplingUnit {
    checkArgument(
        bucketCount > 0 && bucketCount <= Buckets.COUNT, "bucketCount is %s", bucketCount);
  }
}
