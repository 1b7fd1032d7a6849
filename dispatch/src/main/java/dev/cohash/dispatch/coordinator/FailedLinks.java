package dev.cohash.dispatch.coordinator;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.cohash.rpc.cluster.Placement;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/** The pairs of nodes between which the rows of a shuffle did not arrive. */
final class FailedLinks {
  /**
   * A partial solution of the search for a cover.
   *
   * @param hasConflict whether the last step has made both ends of a link required
   */
  private record Assignment(
      SequencedSet<Integer> absentIds, Set<Integer> requiredIds, boolean hasConflict) {}

  /** Symmetric, in the order of the reports. */
  private final SetMultimap<Integer, Integer> peerIds = createLinkMap();

  void addLinks(int nodeId, Collection<Integer> failedPeerIds) {
    for (int peerId : failedPeerIds) {
      peerIds.put(nodeId, peerId);
      peerIds.put(peerId, nodeId);
    }
  }

  void addAllLinks(FailedLinks other) {
    peerIds.putAll(other.peerIds);
  }

  /** Returns whether {@link #chooseOmittedNodes} and {@code downNodeIds} cover every link. */
  boolean hasCompleteCover(Placement placement, Set<Integer> downNodeIds) {
    Set<Integer> absentIds = computeCover(placement, downNodeIds);
    return peerIds.entries().stream()
        .allMatch(link -> absentIds.contains(link.getKey()) || absentIds.contains(link.getValue()));
  }

  /**
   * Returns the nodes that the next shuffle should omit, the most important first. They are a
   * vertex cover of the links, as far as each partition keeps a replica outside of it and of {@code
   * downNodeIds}. Both ends of a link that is the only one of each are equally suspect, so the
   * second follows the cover.
   */
  SequencedSet<Integer> chooseOmittedNodes(Placement placement, Set<Integer> downNodeIds) {
    SequencedSet<Integer> omittedIds = computeCover(placement, downNodeIds);
    omittedIds.removeAll(downNodeIds);
    peerIds.forEach(
        (nodeId, peerId) -> {
          if (peerIds.get(nodeId).size() == 1 && peerIds.get(peerId).size() == 1) {
            omittedIds.add(nodeId);
          }
        });
    return omittedIds;
  }

  /**
   * Returns {@code downNodeIds} and the cover. Each step omits the node with the most uncovered
   * links, or its peers if only that has no conflict. With two replicas per partition the problem
   * is 2-SAT, for which one level of backtracking finds a complete cover whenever one exists.
   */
  private SequencedSet<Integer> computeCover(Placement placement, Set<Integer> downNodeIds) {
    ListMultimap<Integer, List<Integer>> replicaSets =
        MultimapBuilder.hashKeys().arrayListValues().build();
    for (int index = 0; index < placement.partitions().size(); index++) {
      List<Integer> replicaIds = placement.getReplicaNodeIds(index);
      replicaIds.forEach(nodeId -> replicaSets.put(nodeId, replicaIds));
    }
    SetMultimap<Integer, Integer> uncovered = createLinkMap();
    uncovered.putAll(peerIds);
    Assignment assignment = propagateOmissions(downNodeIds, Set.of(), downNodeIds, replicaSets);
    while (true) {
      assignment.absentIds().forEach(nodeId -> removeLinks(uncovered, nodeId));
      Set<Integer> requiredIds = assignment.requiredIds();
      Optional<Integer> candidateId =
          uncovered.keySet().stream()
              .filter(id -> !requiredIds.contains(id))
              .max(Comparator.comparingInt(id -> uncovered.get(id).size()));
      if (candidateId.isEmpty()) {
        return assignment.absentIds();
      }
      Set<Integer> nodeIds = Set.of(candidateId.get());
      Assignment withoutNode =
          propagateOmissions(assignment.absentIds(), requiredIds, nodeIds, replicaSets);
      Assignment withoutPeers =
          propagateOmissions(
              assignment.absentIds(),
              Sets.union(requiredIds, nodeIds),
              uncovered.get(candidateId.get()),
              replicaSets);
      assignment =
          withoutNode.hasConflict() && !withoutPeers.hasConflict() ? withoutPeers : withoutNode;
    }
  }

  /**
   * Returns copies of the two sets after the omission of {@code nodeIds}. A node that is left with
   * the last replica of a partition becomes required, so its peers are omitted in turn.
   */
  private Assignment propagateOmissions(
      Set<Integer> initialAbsentIds,
      Set<Integer> initialRequiredIds,
      Set<Integer> nodeIds,
      ListMultimap<Integer, List<Integer>> replicaSets) {
    SequencedSet<Integer> absentIds = new LinkedHashSet<>(initialAbsentIds);
    Set<Integer> requiredIds = new HashSet<>(initialRequiredIds);
    SequencedSet<Integer> pendingIds = new LinkedHashSet<>(nodeIds);
    boolean hasConflict = false;
    while (!pendingIds.isEmpty()) {
      int nodeId = pendingIds.removeFirst();
      if (requiredIds.contains(nodeId)) {
        hasConflict = true;
        continue;
      }
      absentIds.add(nodeId);
      for (List<Integer> replicaIds : replicaSets.get(nodeId)) {
        List<Integer> presentIds =
            replicaIds.stream().filter(id -> !absentIds.contains(id)).toList();
        if (presentIds.size() == 1 && requiredIds.add(presentIds.getFirst())) {
          pendingIds.addAll(Sets.difference(peerIds.get(presentIds.getFirst()), absentIds));
        }
      }
    }
    return new Assignment(absentIds, requiredIds, hasConflict);
  }

  private static void removeLinks(SetMultimap<Integer, Integer> links, int nodeId) {
    links.removeAll(nodeId).forEach(peerId -> links.remove(peerId, nodeId));
  }

  private static SetMultimap<Integer, Integer> createLinkMap() {
    return MultimapBuilder.linkedHashKeys().linkedHashSetValues().build();
  }
}
