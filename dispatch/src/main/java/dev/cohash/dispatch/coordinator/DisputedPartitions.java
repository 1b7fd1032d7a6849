package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.attempt.Attempt;
import dev.cohash.dispatch.attempt.AttemptGroup;
import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Verifies an aggregator's report that partitions are unavailable, since only its own links may
 * have failed. A replica that it reports as down, and that answers a ping from the coordinator, is
 * polled directly. Confined to the event loop.
 */
final class DisputedPartitions {
  private final QueryContext query;
  private final AttemptGroup group;
  private final FailureDetector detector;
  private final Set<Address> probedNodes = new HashSet<>();
  private final Map<Address, PartitionSet> polledByNode = new HashMap<>();
  private PartitionSet partitions = PartitionSet.EMPTY;

  DisputedPartitions(QueryContext query, AttemptGroup group) {
    this.query = query;
    this.group = group;
    detector = query.requester().getDetector();
  }

  /** Returns the reported partitions that a replica may still return. */
  PartitionSet getPartitions() {
    return partitions;
  }

  /**
   * Polls the reachable replicas of {@code reported}, and returns the partitions that have none.
   *
   * @param downNodeIds the nodes that the aggregators report as down
   */
  PartitionSet confirmUnavailable(PartitionSet reported, Set<Integer> downNodeIds) {
    PartitionSet unassigned =
        reported.minus(PartitionSet.collectUnion(group.getActiveAttempts(), this::findPolled));
    PartitionSet confirmed =
        unassigned.filterIndexes(index -> findReplica(index, downNodeIds).isEmpty());
    partitions = reported.minus(confirmed);
    if (!confirmed.containsAll(unassigned)) {
      // A result must not span cells, by which its ranges are merged.
      for (Cell cell : query.topology().getCells()) {
        pollReplicas(unassigned.intersectWith(cell.partitions()), downNodeIds);
      }
    }
    return confirmed;
  }

  private PartitionSet findPolled(Attempt attempt) {
    return attempt.isDirect() && !detector.isDown(attempt.getPeer(), group.getDownTimeout())
        ? attempt.getPartitions()
        : PartitionSet.EMPTY;
  }

  private void pollReplicas(PartitionSet unassigned, Set<Integer> downNodeIds) {
    Map<Address, PartitionSet> partitionsByNode = new LinkedHashMap<>();
    for (int partitionIndex : unassigned.toIndexes()) {
      findReplica(partitionIndex, downNodeIds)
          .filter(node -> !detector.isSilent(node))
          .ifPresent(
              node ->
                  partitionsByNode.merge(
                      node, PartitionSet.fromIndexes(partitionIndex), PartitionSet::plus));
    }
    partitionsByNode.forEach(
        (node, polled) -> {
          polledByNode.merge(node, polled, PartitionSet::plus);
          group.startDirectAttempt(node, polled);
        });
  }

  /** Returns a disputed replica that has not been polled; one that has answered its ping first. */
  private Optional<Address> findReplica(int partitionIndex, Set<Integer> downNodeIds) {
    List<Address> candidates =
        query.state().placement().getReplicaNodeIds(partitionIndex).stream()
            .filter(downNodeIds::contains)
            .map(nodeId -> query.state().getNode(nodeId).getAddress())
            .filter(
                node ->
                    !polledByNode.getOrDefault(node, PartitionSet.EMPTY).contains(partitionIndex))
            .toList();
    for (Address node : candidates) {
      if (probedNodes.add(node)) {
        detector.probePeer(node);
      }
    }
    return candidates.stream()
        .filter(node -> group.getPeerStatus(node) != PeerStatus.SUSPECTED)
        .min(Comparator.comparing(detector::isSilent));
  }
}
