package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A placement and its node addresses, indexed by cell. Immutable. */
final class Topology {
  /**
   * The partitions whose first replica is in one cell, and the nodes of that cell. While a
   * partition moves between cells, {@code members} ends with its replicas in other cells.
   *
   * @param aggregatorOrder the addresses, in the order in which they are preferred as aggregators
   * @param partitionsByNode {@code partitions}, grouped by their first replica
   */
  record Cell(
      List<NodeInfo> members,
      List<Address> addresses,
      List<Address> aggregatorOrder,
      PartitionSet partitions,
      List<int[]> partitionsByNode) {}

  private final Placement placement;
  private final Map<Integer, NodeInfo> nodes;
  private final List<NodeInfo> placedNodes;
  private final List<Cell> cells = new ArrayList<>();
  private final int[][] replicaIndexes;
  private final Supplier<NodeCovers> covers;

  Topology(ClusterState state) {
    placement = state.placement();
    nodes = state.nodes();
    placedNodes = placement.getNodeIds().stream().map(state::getNode).toList();
    Map<Integer, Integer> cellIndexes = new HashMap<>();
    List<List<Integer>> memberIds = new ArrayList<>();
    for (List<Integer> nodeIds : placement.cells()) {
      nodeIds.forEach(nodeId -> cellIndexes.put(nodeId, memberIds.size()));
      memberIds.add(new ArrayList<>(nodeIds));
    }
    List<BitSet> partitions = Stream.generate(BitSet::new).limit(memberIds.size()).toList();
    replicaIndexes = new int[placement.partitions().size()][];
    for (int partitionIndex = 0; partitionIndex < replicaIndexes.length; partitionIndex++) {
      List<Integer> replicaIds = placement.getReplicaNodeIds(partitionIndex);
      int cellIndex = requireNonNull(cellIndexes.get(replicaIds.getFirst()), "node is in no cell");
      partitions.get(cellIndex).set(partitionIndex);
      List<Integer> cellIds = memberIds.get(cellIndex);
      replicaIds.stream().filter(nodeId -> !cellIds.contains(nodeId)).forEach(cellIds::add);
      replicaIndexes[partitionIndex] = replicaIds.stream().mapToInt(cellIds::indexOf).toArray();
    }
    covers = Suppliers.memoize(() -> new NodeCovers(cells, replicaIndexes));
    Multiset<String> aggregatorHosts = HashMultiset.create();
    for (int cellIndex = 0; cellIndex < partitions.size(); cellIndex++) {
      List<NodeInfo> members = memberIds.get(cellIndex).stream().map(state::getNode).toList();
      List<Address> addresses = members.stream().map(NodeInfo::getAddress).toList();
      cells.add(
          new Cell(
              members,
              addresses,
              orderAggregators(members, aggregatorHosts),
              PartitionSet.fromBits(partitions.get(cellIndex)),
              groupByNode(partitions.get(cellIndex).stream().toArray(), placement)));
    }
  }

  /** Groups {@code partitionIndexes} by their first replica. */
  static List<int[]> groupByNode(int[] partitionIndexes, Placement placement) {
    Map<Integer, List<Integer>> indexesByNodeId = new LinkedHashMap<>();
    for (int partitionIndex : partitionIndexes) {
      indexesByNodeId
          .computeIfAbsent(
              placement.getReplicaNodeIds(partitionIndex).getFirst(), _ -> new ArrayList<>())
          .add(partitionIndex);
    }
    return indexesByNodeId.values().stream().map(Ints::toArray).toList();
  }

  /**
   * Prefers different zones, and then the hosts with fewest aggregators so far. Adds to {@code
   * aggregatorHosts}.
   */
  private static List<Address> orderAggregators(
      List<NodeInfo> members, Multiset<String> aggregatorHosts) {
    List<NodeInfo> order = new ArrayList<>(members);
    Set<String> zones = new HashSet<>();
    for (int index = 0; index < Math.min(order.size(), HealthMonitor.AGGREGATOR_COUNT); index++) {
      order
          .subList(index, order.size())
          .sort(
              Comparator.comparing((NodeInfo node) -> zones.contains(node.location().zone()))
                  .thenComparingInt(node -> aggregatorHosts.count(node.host())));
      zones.add(order.get(index).location().zone());
      aggregatorHosts.add(order.get(index).host());
    }
    return order.stream().map(NodeInfo::getAddress).toList();
  }

  @SuppressWarnings("ReferenceEquality") // ClusterState keeps unchanged components.
  boolean isBuiltFrom(ClusterState state) {
    return placement == state.placement() && nodes == state.nodes();
  }

  NodeCovers getCovers() {
    return covers.get();
  }

  List<NodeInfo> getPlacedNodes() {
    return placedNodes;
  }

  List<Cell> getCells() {
    return cells;
  }

  /** Returns the indexes, among the members of its cell, of the replicas of a partition. */
  int[] getReplicaIndexes(int partitionIndex) {
    return replicaIndexes[partitionIndex];
  }
}
