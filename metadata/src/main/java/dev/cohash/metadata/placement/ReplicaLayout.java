package dev.cohash.metadata.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.cohash.rpc.cluster.PartitionPlacement;
import java.util.List;
import java.util.Set;

/** The replicas of each node as they will be when all moves have finished. */
final class ReplicaLayout {
  private record NodePair(int first, int second) {}

  private final SetMultimap<Integer, Integer> partitionsByNode = TreeMultimap.create();
  private final Multiset<NodePair> sharedPartitions = HashMultiset.create();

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
    return partitionsByNode.get(nodeId).size();
  }

  /** Returns how many partitions {@code nodeId} shares with the others, summed over them. */
  int countShared(int nodeId, List<Integer> otherNodeIds) {
    return otherNodeIds.stream()
        .filter(otherId -> otherId != nodeId)
        .mapToInt(otherId -> sharedPartitions.count(new NodePair(nodeId, otherId)))
        .sum();
  }

  void addPartition(int partitionIndex, List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      partitionsByNode.put(nodeId, partitionIndex);
      nodeIds.forEach(otherId -> sharedPartitions.add(new NodePair(nodeId, otherId)));
    }
  }

  void removePartition(int partitionIndex, List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      partitionsByNode.remove(nodeId, partitionIndex);
      nodeIds.forEach(otherId -> sharedPartitions.remove(new NodePair(nodeId, otherId)));
    }
  }
}
