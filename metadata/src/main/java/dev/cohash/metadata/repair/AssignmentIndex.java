package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.Table;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The placement and the pending deltas by node, so that an assignment costs only its own size. */
final class AssignmentIndex {
  /** How many nodes outside its cell a node may ask for the replicated tables. */
  private static final int REMOTE_PEER_COUNT = 4;

  private final Placement placement;
  private final Map<Integer, List<PendingDelta>> pendingDeltas;
  private final ListMultimap<Integer, Integer> partitionsByNode = ArrayListMultimap.create();
  private final SetMultimap<Integer, Long> heldStagingIds = HashMultimap.create();
  private final Map<Integer, List<Integer>> cellsByNode = new HashMap<>();
  private final List<Integer> placedNodeIds;

  AssignmentIndex(MetadataState state) {
    placement = state.placement();
    pendingDeltas = state.staging().pendingDeltas();
    placedNodeIds = state.placement().getNodeIds();
    List<PartitionPlacement> partitions = state.placement().partitions();
    for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
      for (int nodeId : partitions.get(partitionIndex).getAssignedNodeIds()) {
        partitionsByNode.put(nodeId, partitionIndex);
      }
    }
    state.placement().cells().forEach(cell -> cell.forEach(id -> cellsByNode.put(id, cell)));
    for (List<PendingDelta> deltas : state.staging().pendingDeltas().values()) {
      for (PendingDelta delta : deltas) {
        delta.holderNodeIds().forEach(nodeId -> heldStagingIds.put(nodeId, delta.stagingId()));
      }
    }
  }

  /** Stays true while nodes register, so that 2,000 registrations do not build 2,000 indexes. */
  @SuppressWarnings("ReferenceEquality") // An unchanged component is the same instance.
  boolean isValidFor(MetadataState state) {
    return state.placement() == placement && state.staging().pendingDeltas() == pendingDeltas;
  }

  NodeAssignment createAssignment(MetadataState state, int nodeId, long omittedVersion) {
    List<Integer> cell = cellsByNode.getOrDefault(nodeId, List.of());
    List<Integer> partitionIndexes = new ArrayList<>(partitionsByNode.get(nodeId));
    if (!cell.isEmpty()) {
      partitionIndexes.addFirst(REPLICATED_PARTITION_INDEX);
    }
    Set<Long> retainedIds = new TreeSet<>(state.staging().openStagingIds());
    retainedIds.addAll(heldStagingIds.get(nodeId));
    Set<Integer> knownNodeIds = new TreeSet<>();
    List<ReplicaAssignment> replicas = new ArrayList<>();
    for (int partitionIndex : partitionIndexes) {
      List<PendingDelta> deltas = new ArrayList<>();
      for (PendingDelta delta : state.staging().getPendingDeltas(partitionIndex)) {
        retainedIds.add(delta.stagingId());
        if (delta.loadVersion() > omittedVersion) {
          deltas.add(delta);
          knownNodeIds.addAll(delta.holderNodeIds());
        }
      }
      List<Integer> peerIds = findPeers(nodeId, partitionIndex, cell);
      knownNodeIds.addAll(peerIds);
      long contentId = state.manifest().getEntry(partitionIndex).contentId();
      PartitionLoss loss = state.losses().get(partitionIndex);
      boolean startsWithDiscard =
          loss != null
              && !deltas.isEmpty()
              && deltas.getFirst().loadVersion() == loss.loadVersion()
              && deltas.getFirst().previousContentId() == 0;
      replicas.add(
          new ReplicaAssignment(partitionIndex, contentId, deltas, startsWithDiscard, peerIds));
    }
    List<NodeInfo> nodes =
        knownNodeIds.stream()
            .map(state.membership().nodes()::get)
            .filter(Objects::nonNull)
            .toList();
    return new NodeAssignment(
        state.getVersion(),
        state.revision(),
        replicas,
        nodes,
        Stream.concat(
                state.catalog().tables().stream().map(Table::id),
                state.transactions().streamRetainedTableIds())
            .collect(Collectors.toSet()),
        DistributionKeys.fromCatalog(state.catalog()),
        state.lastTableId(),
        state.staging().lastStagingId(),
        retainedIds,
        state.restoreSource());
  }

  private List<Integer> findPeers(int nodeId, int partitionIndex, List<Integer> cell) {
    List<Integer> peerIds = new ArrayList<>();
    if (partitionIndex == REPLICATED_PARTITION_INDEX) {
      // Starting after the node itself spreads the copies of a refilling cell over its members.
      int ownIndex = cell.indexOf(nodeId);
      peerIds.addAll(cell.subList(ownIndex, cell.size()));
      peerIds.addAll(cell.subList(0, ownIndex));
      for (int index = 0; index < REMOTE_PEER_COUNT; index++) {
        int offset = ownIndex + index * placedNodeIds.size() / REMOTE_PEER_COUNT;
        peerIds.add(placedNodeIds.get(offset % placedNodeIds.size()));
      }
    } else {
      peerIds.addAll(placement.partitions().get(partitionIndex).getAssignedNodeIds());
    }
    return peerIds.stream().filter(id -> id != nodeId).distinct().toList();
  }
}
