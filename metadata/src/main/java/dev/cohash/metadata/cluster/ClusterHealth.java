package dev.cohash.metadata.cluster;

import dev.cohash.rpc.cluster.Location;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The replication state of the cluster, from the nodes' answers to one poll.
 *
 * @param quorumAvailable whether a quorum of coordinators confirmed {@code loadVersion}
 * @param healthyPartitionCount partitions that have their full count of current replicas
 * @param misplacedPartitionCount partitions that have yet to move to a second zone or rack
 * @param singleZonePartitionCounts by zone, the partitions that have current replicas only there
 * @param unavailablePartitionIndexes partitions that have no current replica
 * @param disputedPartitionIndexes those of them that have a disputed replica at the load version
 * @param decommissionedNodeIds nodes that are being drained, or were removed
 */
public record ClusterHealth(
    boolean quorumAvailable,
    long loadVersion,
    List<NodeStatus> nodes,
    int partitionCount,
    int healthyPartitionCount,
    int misplacedPartitionCount,
    Map<String, Integer> singleZonePartitionCounts,
    List<Integer> unavailablePartitionIndexes,
    Set<Integer> disputedPartitionIndexes,
    Set<Integer> decommissionedNodeIds,
    WitnessStatus witnesses) {
  /**
   * The nodes of which half must store a change before it is acknowledged.
   *
   * @param nextNodeIds they replace {@code nodeIds} next; equal if no change is pending
   */
  public record WitnessStatus(Set<Integer> nodeIds, Set<Integer> nextNodeIds) {
    public boolean isChangePending() {
      return !nodeIds.equals(nextNodeIds);
    }
  }

  /**
   * One registered node. A replica is current if it and the node's replicated tables are at the
   * load version, and not disputed.
   *
   * @param hasWriteFailure whether its disk was recently full or failing
   */
  public record NodeStatus(
      int nodeId,
      Location location,
      boolean reachable,
      boolean hasWriteFailure,
      int replicaCount,
      int currentReplicaCount) {}

  public int getUnavailablePartitionCount() {
    return unavailablePartitionIndexes.size();
  }
}
