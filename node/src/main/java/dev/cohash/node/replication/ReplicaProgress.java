package dev.cohash.node.replication;

import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.util.List;
import java.util.Map;

/**
 * Compares a stored replica with its assignment.
 *
 * @param loadVersion the version up to which the replica has every batch, or {@link
 *     NodeReport#UNKNOWN} if no deltas lead from its content to the assigned one
 * @param remainingDeltas the deltas that it must apply next
 * @param isTruncated whether further deltas follow, which only a later assignment lists
 */
record ReplicaProgress(
    ReplicaAssignment replica,
    long loadVersion,
    List<PendingDelta> remainingDeltas,
    boolean isTruncated) {

  static List<ReplicaProgress> compareReplicas(
      NodeAssignment assignment, Map<Integer, Long> contentIds) {
    return assignment.replicas().stream()
        .map(
            replica ->
                compareReplica(
                    replica,
                    contentIds.getOrDefault(replica.partitionIndex(), 0L),
                    assignment.version().loadVersion()))
        .toList();
  }

  static ReplicaProgress compareReplica(
      ReplicaAssignment replica, long contentId, long latestVersion) {
    if (contentId == replica.contentId()) {
      return new ReplicaProgress(replica, latestVersion, List.of(), false);
    }
    ReplicaProgress latest = findProgress(replica, contentId, replica.latestDeltas(), false);
    return latest.needsCopy()
        ? findProgress(replica, contentId, replica.deltas(), !replica.latestDeltas().isEmpty())
        : latest;
  }

  /** Leaves the last of truncated deltas unapplied, so that the content stays recognizable. */
  private static ReplicaProgress findProgress(
      ReplicaAssignment replica, long contentId, List<PendingDelta> deltas, boolean isTruncated) {
    int endIndex = deltas.size() - (isTruncated ? 1 : 0);
    for (int index = 0; index < deltas.size(); index++) {
      PendingDelta delta = deltas.get(index);
      if (delta.previousContentId() == contentId) {
        return new ReplicaProgress(
            replica, delta.loadVersion() - 1, deltas.subList(index, endIndex), isTruncated);
      }
    }
    return new ReplicaProgress(replica, NodeReport.UNKNOWN, List.of(), false);
  }

  int getPartitionIndex() {
    return replica.partitionIndex();
  }

  boolean needsCopy() {
    return loadVersion == NodeReport.UNKNOWN;
  }
}
