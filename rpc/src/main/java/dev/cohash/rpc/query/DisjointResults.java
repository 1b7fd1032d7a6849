package dev.cohash.rpc.query;

import java.util.ArrayList;
import java.util.List;

/** Partial results that count no partition twice. This class is what makes merging exactly-once. */
final class DisjointResults {
  private final List<PartialResult> results = new ArrayList<>();
  private PartitionSet included = PartitionSet.EMPTY;
  private long byteCount;

  /**
   * Adds {@code result} if that loses no partition: it replaces the results that it contains, and
   * is rejected if it overlaps any other.
   */
  void addResult(PartialResult result) {
    PartitionSet partitions = result.partitions();
    if (included.intersects(partitions)) {
      for (PartialResult existing : results) {
        if (existing.partitions().intersects(partitions)
            && !partitions.containsAll(existing.partitions())) {
          return;
        }
      }
      retainResults(included.minus(partitions));
    }
    results.add(result);
    included = included.plus(partitions);
    byteCount += result.getByteCount();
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
