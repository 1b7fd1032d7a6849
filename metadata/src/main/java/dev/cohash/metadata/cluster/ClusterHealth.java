package dev.cohash.metadata.cluster;

import java.util.List;

/**
 * The replication state of the cluster, from the nodes' answers to one poll.
 *
 * @param quorumAvailable whether a quorum of coordinators confirmed {@code loadVersion}
 * @param healthyPartitionCount partitions that have their full count of current replicas
 * @param unavailablePartitionIndexes partitions that have no current replica
 */
public record ClusterHealth(
    boolean quorumAvailable,
    long loadVersion,
    List<NodeStatus> nodes,
    int partitionCount,
    int healthyPartitionCount,
    List<Integer> unavailablePartitionIndexes) {

  /**
   * One registered node. A replica is current if it and the node's replicated tables are at the
   * load version.
   */
  public record NodeStatus(
      int nodeId, boolean reachable, int replicaCount, int currentReplicaCount) {}

  public int getUnavailablePartitionCount() {
    return unavailablePartitionIndexes.size();
  }
}
