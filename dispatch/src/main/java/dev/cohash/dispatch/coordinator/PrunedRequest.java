package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.List;

/**
 * Limits a round to the partitions that can have rows of its fragment. The pruned partitions count
 * only toward a complete result. If a relevant partition is missing, a round that may be
 * approximate requests its planned sample too, so that an estimate rests on real responses.
 */
final class PrunedRequest {
  private final PartitionSet relevant;
  private final PartitionSet pruned;
  private final boolean requiresExact;
  private boolean includesSample;

  PrunedRequest(PartitionSet pruned, int partitionCount, boolean requiresExact) {
    this.pruned = pruned;
    this.requiresExact = requiresExact;
    relevant = PartitionSet.createRange(partitionCount).minus(pruned);
  }

  /**
   * Returns the partitions to request.
   *
   * @param settled the partitions that have a result or are unavailable
   * @param isOverdue whether the sample must start now to arrive in time
   */
  PartitionSet selectPartitions(
      PartitionSet sample, List<PartialResult> results, PartitionSet settled, boolean isOverdue) {
    if (pruned.isEmpty()) {
      return sample;
    }
    PartitionSet incomplete = findIncomplete(results);
    includesSample |=
        !requiresExact && (isOverdue ? !incomplete.isEmpty() : incomplete.intersects(settled));
    return includesSample ? relevant.plus(sample) : relevant;
  }

  /** Returns whether partitions were pruned, and {@code results} count all others in full. */
  boolean isComplete(List<PartialResult> results) {
    return !pruned.isEmpty() && findIncomplete(results).isEmpty();
  }

  /** Returns the partitions that count as complete beside {@code results}. */
  PartitionSet getCountedPartitions(List<PartialResult> results) {
    return requiresExact || isComplete(results) ? pruned : PartitionSet.EMPTY;
  }

  private PartitionSet findIncomplete(List<PartialResult> results) {
    return relevant.minus(
        PartitionSet.collectUnion(results, PartialResult::findCompletePartitions));
  }
}
