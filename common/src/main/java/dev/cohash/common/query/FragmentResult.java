package dev.cohash.common.query;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.vector.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the data nodes returned for one fragment.
 *
 * @param partialResults results of disjoint sets of units, not yet merged with each other. A
 *     fragment over only replicated tables has one, or none if no node answered.
 * @param units the disjoint units that {@code partialResults} count, those without rows included
 * @param missingPartitions every partition with an uncounted bucket, by the reason for its absence
 * @param executionCount partition executions requested, including hedges and retries
 * @param heldRows if not null, it has all the rows, and {@code partialResults} is empty
 */
public record FragmentResult(
    List<Batch> partialResults,
    List<SamplingUnit> units,
    Map<MissingReason, BitSet> missingPartitions,
    int executionCount,
    int hedgeCount,
    @Nullable HeldRows heldRows) {
  /** Creates a result whose rows have all been sent. */
  public FragmentResult(
      List<Batch> partialResults,
      List<SamplingUnit> units,
      Map<MissingReason, BitSet> missingPartitions,
      int executionCount,
      int hedgeCount) {
    this(partialResults, units, missingPartitions, executionCount, hedgeCount, null);
  }

  /** Creates a result in which each of {@code completePartitions} is one unit. */
  public FragmentResult(
      List<Batch> partialResults,
      BitSet completePartitions,
      Map<MissingReason, BitSet> missingPartitions,
      int executionCount,
      int hedgeCount) {
    this(
        partialResults,
        completePartitions.stream()
            .mapToObj(partitionIndex -> new SamplingUnit(partitionIndex, Buckets.COUNT))
            .toList(),
        missingPartitions,
        executionCount,
        hedgeCount);
  }

  /** Returns the partitions with at least one counted bucket. */
  public BitSet includedPartitions() {
    return findPartitions(1, Integer.MAX_VALUE);
  }

  /** Returns the partitions of which every bucket is counted. */
  public BitSet getCompletePartitions() {
    return findPartitions(Buckets.COUNT, Buckets.COUNT);
  }

  /** Uses plain loops, since a query calls it several times for thousands of units. */
  private BitSet findPartitions(int minBucketCount, int maxBucketCount) {
    int partitionCount = 0;
    for (SamplingUnit unit : units) {
      partitionCount = Math.max(partitionCount, unit.partitionIndex() + 1);
    }
    int[] bucketCounts = getBucketCounts(partitionCount);
    long[] words = new long[Math.ceilDiv(partitionCount, Long.SIZE)];
    for (int index = 0; index < partitionCount; index++) {
      if (bucketCounts[index] >= minBucketCount && bucketCounts[index] <= maxBucketCount) {
        words[index / Long.SIZE] |= 1L << index;
      }
    }
    return BitSet.valueOf(words);
  }

  /** Returns the number of counted buckets of each partition. */
  public int[] getBucketCounts(int partitionCount) {
    int[] bucketCounts = new int[partitionCount];
    for (SamplingUnit unit : units) {
      bucketCounts[unit.partitionIndex()] += unit.bucketCount();
    }
    return bucketCounts;
  }
}
