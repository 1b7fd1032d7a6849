package dev.cohash.coordinator.dispatch;

import static java.util.Objects.requireNonNull;

import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.query.PartitionSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A placement and its node addresses, indexed by cell. Immutable. */
final class Topology {
  /** The nodes of one cell and the partitions that they store. */
  record Cell(List<NodeInfo> members, List<Address> addresses, PartitionSet partitions) {}

  private record Position(int cellIndex, int memberIndex) {}

  private final Placement placement;
  private final Map<Integer, NodeInfo> nodes;
  private final List<Cell> cells = new ArrayList<>();
  private final int[][] replicaIndexes;

  Topology(ClusterState state) {
    placement = state.placement();
    nodes = state.nodes();
    Map<Integer, Position> positions = new HashMap<>();
    for (int cellIndex = 0; cellIndex < placement.cells().size(); cellIndex++) {
      List<Integer> nodeIds = placement.cells().get(cellIndex);
      for (int memberIndex = 0; memberIndex < nodeIds.size(); memberIndex++) {
        positions.put(nodeIds.get(memberIndex), new Position(cellIndex, memberIndex));
      }
    }
    List<BitSet> partitions = Stream.generate(BitSet::new).limit(placement.cells().size()).toList();
    replicaIndexes = new int[placement.partitions().size()][];
    for (int partitionIndex = 0; partitionIndex < replicaIndexes.length; partitionIndex++) {
      List<Position> replicas =
          placement.getReplicaNodeIds(partitionIndex).stream()
              .map(nodeId -> requireNonNull(positions.get(nodeId), "a replica is in no cell"))
              .toList();
      int cellIndex = replicas.getFirst().cellIndex();
      partitions.get(cellIndex).set(partitionIndex);
      replicaIndexes[partitionIndex] =
          replicas.stream()
              .filter(replica -> replica.cellIndex() == cellIndex)
              .mapToInt(Position::memberIndex)
              .toArray();
    }
    for (int cellIndex = 0; cellIndex < partitions.size(); cellIndex++) {
      List<NodeInfo> members =
          placement.cells().get(cellIndex).stream().map(state::getNode).toList();
      List<Address> addresses = members.stream().map(NodeInfo::getAddress).toList();
      cells.add(new Cell(members, addresses, PartitionSet.fromBits(partitions.get(cellIndex))));
    }
  }

  @SuppressWarnings("ReferenceEquality") // ClusterState keeps unchanged components.
  boolean isBuiltFrom(ClusterState state) {
    return placement == state.placement() && nodes == state.nodes();
  }

  List<Cell> getCells() {
    return cells;
  }

  /** Returns the indexes, among the members of its cell, of the replicas of a partition. */
  int[] getReplicaIndexes(int partitionIndex) {
    return replicaIndexes[partitionIndex];
  }
}
