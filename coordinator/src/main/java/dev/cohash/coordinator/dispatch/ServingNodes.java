package dev.cohash.coordinator.dispatch;

import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.query.PartitionSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Maps each partition to its first replica that is up. Immutable. */
final class ServingNodes {
  private final int[] nodeIds;
  private final int nodeCount;
  private final int upCount;

  ServingNodes(Placement placement, Set<Integer> downNodeIds) {
    nodeIds = new int[placement.partitions().size()];
    BitSet firstReplicaIds = new BitSet();
    for (int partitionIndex = 0; partitionIndex < nodeIds.length; partitionIndex++) {
      List<Integer> replicaIds = placement.getReplicaNodeIds(partitionIndex);
      firstReplicaIds.set(replicaIds.getFirst());
      nodeIds[partitionIndex] =
          replicaIds.stream()
              .filter(nodeId -> !downNodeIds.contains(nodeId))
              .findFirst()
              .orElse(replicaIds.getFirst());
    }
    nodeCount = firstReplicaIds.cardinality();
    upCount =
        (int) Arrays.stream(nodeIds).distinct().filter(id -> !downNodeIds.contains(id)).count();
  }

  /** Returns the share of all nodes that serve one of {@code partitions}. */
  double computeBusyShare(PartitionSet partitions) {
    BitSet busyIds = new BitSet();
    for (int partitionIndex : partitions.toIndexes()) {
      busyIds.set(nodeIds[partitionIndex]);
    }
    return (double) busyIds.cardinality() / nodeCount;
  }

  /** Returns the share of all nodes that are up, counting at least one. */
  double getUpShare() {
    return (double) Math.max(1, upCount) / nodeCount;
  }
}
