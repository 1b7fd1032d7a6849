package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.catalog.Buckets;

/**
 * A sampling unit with its exact buckets, so that another replica can produce its rows again.
 *
 * @param id {@link #computeId} of its partition and of one of its buckets, so disjoint units have
 *     distinct ids
 * @param lowBuckets a bit for each of the buckets 0 to 63
 * @param highBuckets a bit for each of the buckets 64 to 127
 */
record ExchangeUnit(int id, long lowBuckets, long highBuckets) {
  ExchangeUnit {
    int bucketIndex = id % Buckets.COUNT;
    long buckets = bucketIndex < Long.SIZE ? lowBuckets : highBuckets;
    checkArgument(
        id >= 0 && ((buckets >>> (bucketIndex % Long.SIZE)) & 1) != 0,
        "unit %s lacks bucket %s",
        id,
        bucketIndex);
  }

  static int computeId(int partitionIndex, int bucketIndex) {
    return partitionIndex * Buckets.COUNT + bucketIndex;
  }

  int getPartitionIndex() {
    return id / Buckets.COUNT;
  }

  boolean overlapsUnit(ExchangeUnit other) {
    return getPartitionIndex() == other.getPartitionIndex()
        && ((lowBuckets & other.lowBuckets) | (highBuckets & other.highBuckets)) != 0;
  }
}
