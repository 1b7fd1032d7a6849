package dev.cohash.metadata.repair;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.cohash.common.access.Revocation;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.Table;
import dev.cohash.metadata.cluster.PartitionLoss;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.BacklogAssignment;
import dev.cohash.rpc.replication.CopyAssignment;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The placement and the pending deltas by node, so that an assignment costs only its own size. */
final class AssignmentIndex {
  /** How many nodes outside its cell a node may ask for the replicated tables. */
  private static final int REMOTE_PEER_COUNT = 4;

  /** About how many deltas one assignment lists, for the replicas and again for a holder. */
  private static final int MAX_DELTA_COUNT = 50_000;

  /** Enough for a node to tell that it has missed too many batches to fetch them. */
  private static final int MIN_REPLICA_DELTA_COUNT =
      ReplicaInventory.MAX_DELTA_COUNT_WHILE_DOWN + 8;

  private static final int LATEST_DELTA_COUNT = 16;

  private record HeldDelta(int partitionIndex, PendingDelta delta) {}

  private final Placement placement;
  private final Map<Integer, List<PendingDelta>> pendingDeltas;
  private final Map<Integer, Backlog> backlogs;
  private final ListMultimap<Integer, Integer> heldBacklogsByNode = ArrayListMultimap.create();
  private final ListMultimap<Integer, Integer> partitionsByNode = ArrayListMultimap.create();
  private final ListMultimap<Integer, HeldDelta> heldDeltasByNode = ArrayListMultimap.create();
  private final Map<Integer, List<Integer>> cellsByNode = new HashMap<>();
  private final List<Integer> placedNodeIds;
  private long sampleCount;

  AssignmentIndex(MetadataState state) {
    placement = state.placement();
    pendingDeltas = state.staging().pendingDeltas();
    backlogs = state.staging().backlogs();
    backlogs.forEach(
        (index, backlog) ->
            backlog.holderNodeIds().forEach(id -> heldBacklogsByNode.put(id, index)));
    placedNodeIds = state.placement().getNodeIds();
    List<PartitionPlacement> partitions = state.placement().partitions();
    for (int partitionIndex = 0; partitionIndex < partitions.size(); partitionIndex++) {
      for (int nodeId : partitions.get(partitionIndex).getAssignedNodeIds()) {
        partitionsByNode.put(nodeId, partitionIndex);
      }
    }
    state.placement().cells().forEach(cell -> cell.forEach(id -> cellsByNode.put(id, cell)));
    for (Map.Entry<Integer, List<PendingDelta>> entry : pendingDeltas.entrySet()) {
      for (PendingDelta delta : entry.getValue()) {
        HeldDelta held = new HeldDelta(entry.getKey(), delta);
        delta.holderNodeIds().forEach(nodeId -> heldDeltasByNode.put(nodeId, held));
      }
    }
  }

  /** Stays true while nodes register, so that 2,000 registrations do not build 2,000 indexes. */
  @SuppressWarnings("ReferenceEquality") // An unchanged component is the same instance.
  boolean isValidFor(MetadataState state) {
    return state.placement() == placement
        && state.staging().pendingDeltas() == pendingDeltas
        && state.staging().backlogs() == backlogs;
  }

  NodeAssignment createAssignment(
      MetadataState state, AssignmentRequest request, List<Revocation> revocations) {
    int nodeId = request.node().id();
    List<Integer> cell = cellsByNode.getOrDefault(nodeId, List.of());
    List<Integer> partitionIndexes = new ArrayList<>(partitionsByNode.get(nodeId));
    if (!cell.isEmpty()) {
      partitionIndexes.addFirst(REPLICATED_PARTITION_INDEX);
    }
    Set<Long> retainedIds = new HashSet<>(state.staging().openStagingIds());
    heldDeltasByNode.get(nodeId).forEach(held -> retainedIds.add(held.delta().stagingId()));
    Set<Integer> knownNodeIds = new TreeSet<>();
    List<ReplicaAssignment> replicas = new ArrayList<>();
    int maxDeltaCount =
        Math.max(MIN_REPLICA_DELTA_COUNT, MAX_DELTA_COUNT / Math.max(1, partitionIndexes.size()));
    for (int partitionIndex : partitionIndexes) {
      state
          .staging()
          .getPendingDeltas(partitionIndex)
          .forEach(delta -> retainedIds.add(delta.stagingId()));
      ReplicaAssignment replica =
          assignReplica(
              state,
              partitionIndex,
              request.contentIds().getOrDefault(partitionIndex, 0L),
              maxDeltaCount,
              findPeers(nodeId, partitionIndex, cell));
      knownNodeIds.addAll(replica.peerNodeIds());
      Stream.concat(replica.deltas().stream(), replica.latestDeltas().stream())
          .forEach(delta -> knownNodeIds.addAll(delta.holderNodeIds()));
      replicas.add(replica);
    }
    CopyAssignment copies = assignCopies(state, request, Set.copyOf(partitionIndexes));
    copies
        .backlogs()
        .values()
        .forEach(assigned -> knownNodeIds.addAll(assigned.backlog().holderNodeIds()));
    copies.servingNodeIds().values().forEach(knownNodeIds::addAll);
    Stream.concat(
            copies.heldDeltas().values().stream(),
            copies.backlogs().values().stream().map(BacklogAssignment::nextDeltas))
        .flatMap(List::stream)
        .forEach(delta -> knownNodeIds.addAll(delta.holderNodeIds()));
    List<NodeInfo> nodes =
        knownNodeIds.stream()
            .map(state.membership().nodes()::get)
            .filter(Objects::nonNull)
            .toList();
    return new NodeAssignment(
        state.getVersion(),
        state.revision(),
        replicas,
        copies,
        nodes,
        Stream.concat(
                state.catalog().tables().stream().map(Table::id),
                state.transactions().streamRetainedTableIds())
            .collect(Collectors.toSet()),
        DistributionKeys.fromCatalog(state.catalog()),
        state.lastTableId(),
        state.staging().lastStagingId(),
        retainedIds,
        state.restoreSource(),
        revocations);
  }

  /** Lists the deltas after {@code storedContentId}, or from the oldest if none follows it. */
  private static ReplicaAssignment assignReplica(
      MetadataState state,
      int partitionIndex,
      long storedContentId,
      int maxDeltaCount,
      List<Integer> peerIds) {
    List<PendingDelta> pending = state.staging().getPendingDeltas(partitionIndex);
    long contentId = state.manifest().getEntry(partitionIndex).contentId();
    int firstIndex = pending.size();
    if (storedContentId != contentId) {
      do {
        firstIndex--;
      } while (firstIndex > 0 && pending.get(firstIndex).previousContentId() != storedContentId);
    }
    List<PendingDelta> deltas = pending.subList(Math.max(0, firstIndex), pending.size());
    PartitionLoss loss = state.losses().get(partitionIndex);
    boolean startsWithDiscard =
        loss != null
            && !deltas.isEmpty()
            && deltas.getFirst().loadVersion() == loss.loadVersion()
            && deltas.getFirst().previousContentId() == 0;
    boolean isTruncated = deltas.size() > maxDeltaCount + LATEST_DELTA_COUNT;
    return new ReplicaAssignment(
        partitionIndex,
        contentId,
        isTruncated ? deltas.subList(0, maxDeltaCount) : deltas,
        isTruncated ? deltas.subList(deltas.size() - LATEST_DELTA_COUNT, deltas.size()) : List.of(),
        startsWithDiscard,
        peerIds);
  }

  private CopyAssignment assignCopies(
      MetadataState state, AssignmentRequest request, Set<Integer> assignedIndexes) {
    int nodeId = request.node().id();
    // Each addition of holders changes the placement's version.
    long omittedVersion =
        request.version().placementVersion() == placement.version() ? request.heldVersion() : 0;
    List<HeldDelta> candidates =
        heldDeltasByNode.get(nodeId).stream()
            .filter(held -> held.delta().loadVersion() > omittedVersion)
            .sorted(Comparator.comparingLong(held -> held.delta().loadVersion()))
            .toList();
    long heldVersion =
        candidates.size() > MAX_DELTA_COUNT
            ? candidates.get(MAX_DELTA_COUNT).delta().loadVersion()
            : state.getLoadVersion();
    Map<Integer, List<PendingDelta>> heldDeltas = new TreeMap<>();
    for (HeldDelta held : candidates) {
      if (held.delta().loadVersion() <= heldVersion) {
        heldDeltas.computeIfAbsent(held.partitionIndex(), _ -> new ArrayList<>()).add(held.delta());
      }
    }
    Map<Integer, List<Integer>> servingNodeIds = new TreeMap<>();
    Set<Integer> unassignedIndexes =
        Sets.difference(request.contentIds().keySet(), assignedIndexes);
    for (int index : Sets.union(heldDeltas.keySet(), unassignedIndexes)) {
      if (index == REPLICATED_PARTITION_INDEX) {
        servingNodeIds.put(index, placedNodeIds.stream().limit(REMOTE_PEER_COUNT).toList());
      } else if (index < placement.partitions().size()) {
        servingNodeIds.put(index, placement.getReplicaNodeIds(index));
      }
    }
    Map<Integer, String> domains = new TreeMap<>();
    if (!unassignedIndexes.isEmpty()) {
      FailureDomains failureDomains = state.membership().computeFailureDomains();
      if (unassignedIndexes.contains(REPLICATED_PARTITION_INDEX)) {
        Random random = new Random(31 * state.revision() + sampleCount++);
        servingNodeIds.put(REPLICATED_PARTITION_INDEX, samplePeers(nodeId, failureDomains, random));
      }
      Stream.concat(Stream.of(nodeId), servingNodeIds.values().stream().flatMap(List::stream))
          .distinct()
          .forEach(
              id ->
                  failureDomains
                      .findConstrainedDomain(id)
                      .ifPresent(domain -> domains.put(id, domain)));
    }
    return new CopyAssignment(
        heldDeltas,
        heldVersion,
        servingNodeIds,
        assignBacklogs(state, nodeId),
        domains.isEmpty() ? null : domains);
  }

  /**
   * Returns the nodes that a leaving one asks for the replicated tables: some of its own zone or
   * rack, and some of two others. Each assignment has another sample, since any may be down.
   */
  private List<Integer> samplePeers(int nodeId, FailureDomains domains, Random random) {
    List<Integer> candidateIds = new ArrayList<>(placedNodeIds);
    Collections.shuffle(candidateIds, random);
    return Stream.<Predicate<Integer>>of(
            _ -> true,
            id -> domains.isSeparated(List.of(candidateIds.getFirst(), id)),
            id -> !domains.isSeparated(List.of(nodeId, id)))
        .flatMap(filter -> candidateIds.stream().filter(filter).limit(REMOTE_PEER_COUNT))
        .distinct()
        .toList();
  }

  private Map<Integer, BacklogAssignment> assignBacklogs(MetadataState state, int nodeId) {
    List<Integer> heldIndexes = heldBacklogsByNode.get(nodeId);
    int maxDeltaCount =
        Math.max(MIN_REPLICA_DELTA_COUNT, MAX_DELTA_COUNT / Math.max(1, heldIndexes.size()));
    Map<Integer, BacklogAssignment> assignments = new TreeMap<>();
    for (int index : Iterables.concat(heldIndexes, partitionsByNode.get(nodeId))) {
      Backlog backlog = backlogs.get(index);
      if (backlog != null) {
        List<PendingDelta> nextDeltas =
            BacklogPlanner.selectNextDeltas(state.staging().getPendingDeltas(index)).stream()
                .limit(backlog.holderNodeIds().contains(nodeId) ? maxDeltaCount : 0)
                .toList();
        assignments.put(index, new BacklogAssignment(backlog, nextDeltas));
      }
    }
    return assignments;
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
