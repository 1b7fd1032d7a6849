package dev.cohash.dispatch.attempt;

import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.List;

/** Partial results that count no partition twice. This class is what makes merging exactly-once. */
final class DisjointResults {
  private final List<PartialResult> results = new ArrayList<>();
  private PartitionSet included = PartitionSet.EMPTY;
  private long byteCount;

  /**
   * Adds {@code result} if that loses nothing: it replaces the results of which it has every
   * partition and at least as many buckets, and is rejected if it overlaps any other.
   */
  void addResult(PartialResult result) {
    PartitionSet partitions = result.partitions();
    if (included.intersects(partitions)) {
      for (PartialResult existing : results) {
        if (existing.partitions().intersects(partitions) && !canReplace(result, existing)) {
          return;
        }
      }
      retainResults(included.minus(partitions));
    }
    results.add(result);
    included = included.plus(partitions);
    byteCount += result.getByteCount();
  }

  private static boolean canReplace(PartialResult result, PartialResult existing) {
    PartitionSet partitions = existing.partitions();
    return result.partitions().containsAll(partitions)
        && (result.units().isEmpty()
            || result.countBuckets(partitions) >= existing.countBuckets(partitions));
  }

  /** Removes each result that counts a partition outside {@code partitions}. */
  void retainResults(PartitionSet partitions) {
    results.removeIf(result -> !partitions.containsAll(result.partitions()));
    included = PartitionSet.collectUnion(results, PartialResult::partitions);
    byteCount = results.stream().mapToLong(PartialResult::getByteCount).sum();
  }

  List<PartialResult> getResults() {
    return List.copyOf(results);
  }

  PartitionSet getIncluded() {
    return included;
  }

  long getByteCount() {
    return byteCount;
  }
}
