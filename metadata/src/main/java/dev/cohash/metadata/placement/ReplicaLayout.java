package dev.cohash.metadata.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.cohash.rpc.cluster.PartitionPlacement;
import java.util.List;
import java.util.Set;

/** The replicas of each node as they will be when all moves have finished. */
final class ReplicaLayout {
  private record NodePair(int first, int second) {}

  private final SetMultimap<Integer, Integer> partitionsByNode =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private final Multiset<NodePair> sharedPartitions = HashMultiset.create();
  private final Multiset<Integer> storingNodeIds = HashMultiset.create();
  private final Multiset<Integer> scanningNodeIds = HashMultiset.create();

  ReplicaLayout(List<PartitionPlacement> partitions) {
    for (int index = 0; index < partitions.size(); index++) {
      PartitionPlacement partition = partitions.get(index);
      addPartition(index, partition.isMoving() ? partition.targetNodeIds() : partition.nodeIds());
    }
  }

  Set<Integer> getPartitions(int nodeId) {
    return partitionsByNode.get(nodeId);
  }

  int getLoad(int nodeId) {
    return storingNodeIds.count(nodeId);
  }

  /** Returns of how many partitions a node has the first replica. */
  int getScanCount(int nodeId) {
    return scanningNodeIds.count(nodeId);
  }

  /** Returns the scan count of {@code nodeId} without a partition that is on {@code nodeIds}. */
  int countOtherScans(int nodeId, List<Integer> nodeIds) {
    return getScanCount(nodeId) - (nodeIds.getFirst() == nodeId ? 1 : 0);
  }

  /** Returns how many partitions {@code nodeId} shares with the others, summed over them. */
  int countShared(int nodeId, List<Integer> otherNodeIds) {
    return otherNodeIds.stream()
        .filter(otherId -> otherId != nodeId)
        .mapToInt(otherId -> sharedPartitions.count(new NodePair(nodeId, otherId)))
        .sum();
  }

  void addPartition(int partitionIndex, List<Integer> nodeIds) {
    scanningNodeIds.add(nodeIds.getFirst());
    for (int nodeId : nodeIds) {
      partitionsByNode.put(nodeId, partitionIndex);
      storingNodeIds.add(nodeId);
      nodeIds.forEach(otherId -> sharedPartitions.add(new NodePair(nodeId, otherId)));
    }
  }

  void removePartition(int partitionIndex, List<Integer> nodeIds) {
    scanningNodeIds.remove(nodeIds.getFirst());
    for (int nodeId : nodeIds) {
      partitionsByNode.remove(nodeId, partitionIndex);
      storingNodeIds.remove(nodeId);
      nodeIds.forEach(otherId -> sharedPartitions.remove(new NodePair(nodeId, otherId)));
    }
  }
}
