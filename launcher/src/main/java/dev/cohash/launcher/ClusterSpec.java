package dev.cohash.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster.
 *
 * @param nodeCount includes removed nodes, whose ids are never used again
 * @param faultInjection whether nodes accept requests to delay their replicas
 * @param repairGraceSeconds null for the coordinators' default
 * @param zoneCount null if the processes have no zones
 * @param maxHeapMib limits the heap of each process; null for the default limit
 */
public record ClusterSpec(
    int nodeCount,
    int partitionCount,
    int coordinatorCount,
    int replicationFactor,
    boolean faultInjection,
    @Nullable Integer repairGraceSeconds,
    @Nullable Integer zoneCount,
    @Nullable Integer maxHeapMib) {
  public static final int MAX_PARTITION_COUNT = 1 << 16;

  public ClusterSpec {
    checkArgument(
        nodeCount >= 2,
        "the node count is %s; two copies of each batch need at least 2",
        nodeCount);
    checkArgument(
        partitionCount >= 1 && partitionCount <= MAX_PARTITION_COUNT,
        "the partition count is %s, not 1 to %s",
        partitionCount,
        MAX_PARTITION_COUNT);
    checkArgument(
        coordinatorCount == 1 || coordinatorCount == 3 || coordinatorCount == 5,
        "the coordinator count is %s, not 1, 3 or 5",
        coordinatorCount);
    checkArgument(
        replicationFactor == 2 || replicationFactor == 3,
        "the replication factor is %s, not 2 or 3",
        replicationFactor);
    checkArgument(
        zoneCount == null || (zoneCount >= 1 && zoneCount <= nodeCount),
        "the zone count is %s, not 1 to the node count of %s",
        zoneCount,
        nodeCount);
    checkArgument(
        maxHeapMib == null || maxHeapMib >= JvmOptions.MIN_NODE_HEAP_MIB,
        "the maximum heap is %s MiB, but a node needs %s MiB",
        maxHeapMib,
        JvmOptions.MIN_NODE_HEAP_MIB);
  }

  /** Uses the coordinators' default repair grace period. */
  public ClusterSpec(
      int nodeCount,
      int partitionCount,
      int coordinatorCount,
      int replicationFactor,
      boolean faultInjection) {
    this(
        nodeCount,
        partitionCount,
        coordinatorCount,
        replicationFactor,
        faultInjection,
        null,
        null,
        null);
  }

  /** Uses two replicas and no fault injection. */
  public ClusterSpec(int nodeCount, int partitionCount, int coordinatorCount) {
    this(nodeCount, partitionCount, coordinatorCount, 2, false);
  }

  ClusterSpec withNodeCount(int newNodeCount) {
    return new ClusterSpec(
        newNodeCount,
        partitionCount,
        coordinatorCount,
        replicationFactor,
        faultInjection,
        repairGraceSeconds,
        zoneCount,
        maxHeapMib);
  }

  public ClusterSpec withZoneCount(int newZoneCount) {
    return new ClusterSpec(
        nodeCount,
        partitionCount,
        coordinatorCount,
        replicationFactor,
        faultInjection,
        repairGraceSeconds,
        newZoneCount,
        maxHeapMib);
  }
}
