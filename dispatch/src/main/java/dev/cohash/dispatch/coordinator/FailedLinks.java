package dev.cohash.dispatch.coordinator;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.cohash.rpc.cluster.Placement;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/** The pairs of nodes between which the rows of one shuffle did not arrive. */
final class FailedLinks {
  /** Symmetric, in the order of the reports. */
  private final SetMultimap<Integer, Integer> peerIds = createLinkMap();

  void addLinks(int nodeId, Collection<Integer> failedPeerIds) {
    for (int peerId : failedPeerIds) {
      peerIds.put(nodeId, peerId);
      peerIds.put(peerId, nodeId);
    }
  }

  /**
   * Returns the nodes that the next shuffle should omit, the most important first. They are a
   * greedy vertex cover of the links, as far as each partition keeps a replica outside of it and of
   * {@code downNodeIds}. Both ends of a link that is the only one of each are equally suspect, so
   * the second follows the cover.
   */
  SequencedSet<Integer> chooseOmittedNodes(Placement placement, Set<Integer> downNodeIds) {
    ListMultimap<Integer, List<Integer>> replicaSets =
        MultimapBuilder.hashKeys().arrayListValues().build();
    for (int index = 0; index < placement.partitions().size(); index++) {
      List<Integer> replicaIds = placement.getReplicaNodeIds(index);
      replicaIds.forEach(nodeId -> replicaSets.put(nodeId, replicaIds));
    }
    SetMultimap<Integer, Integer> uncovered = createLinkMap();
    uncovered.putAll(peerIds);
    downNodeIds.forEach(nodeId -> removeLinks(uncovered, nodeId));
    Set<Integer> absentIds = new HashSet<>(downNodeIds);
    SequencedSet<Integer> omittedIds = new LinkedHashSet<>();
    Set<Integer> requiredIds = new HashSet<>();
    downNodeIds.forEach(id -> addLastReplicas(replicaSets.get(id), absentIds, requiredIds));
    while (true) {
      // Only its peer can cover a link of a node with a last replica.
      Optional<Integer> nodeId =
          uncovered.keySet().stream()
              .filter(id -> !requiredIds.contains(id))
              .max(
                  Comparator.comparing(
                          (Integer id) -> !Collections.disjoint(requiredIds, uncovered.get(id)))
                      .thenComparingInt(id -> uncovered.get(id).size()));
      if (nodeId.isEmpty()) {
        break;
      }
      omittedIds.add(nodeId.get());
      absentIds.add(nodeId.get());
      removeLinks(uncovered, nodeId.get());
      addLastReplicas(replicaSets.get(nodeId.get()), absentIds, requiredIds);
    }
    peerIds.forEach(
        (nodeId, peerId) -> {
          if (peerIds.get(nodeId).size() == 1 && peerIds.get(peerId).size() == 1) {
            omittedIds.add(nodeId);
          }
        });
    return omittedIds;
  }

  private static void addLastReplicas(
      List<List<Integer>> replicaSets, Set<Integer> absentIds, Set<Integer> requiredIds) {
    for (List<Integer> replicaIds : replicaSets) {
      List<Integer> presentIds = replicaIds.stream().filter(id -> !absentIds.contains(id)).toList();
      if (presentIds.size() == 1) {
        requiredIds.addAll(presentIds);
      }
    }
  }

  private static void removeLinks(SetMultimap<Integer, Integer> links, int nodeId) {
    links.removeAll(nodeId).forEach(peerId -> links.remove(peerId, nodeId));
  }

  private static SetMultimap<Integer, Integer> createLinkMap() {
    return MultimapBuilder.linkedHashKeys().linkedHashSetValues().build();
  }
}
