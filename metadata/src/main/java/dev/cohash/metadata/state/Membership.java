package dev.cohash.metadata.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The nodes of a cluster.
 *
 * @param decommissionedNodeIds nodes that are being drained, if in {@code nodes}, or were removed
 * @param incarnations by node id; null in a snapshot from before they existed
 */
public record Membership(
    Map<Integer, NodeInfo> nodes,
    Set<Integer> decommissionedNodeIds,
    Map<Integer, Incarnation> incarnations) {
  static final Membership EMPTY = new Membership(Map.of(), Set.of(), Map.of());

  /**
   * A period in which a node's disk is known to keep what it stored. It ends when the node
   * restarts, since a restored disk cannot be recognized, and when repair proceeds without the
   * node.
   *
   * @param processId random, or {@link #NO_PROCESS} until the node registers again
   * @param firstRevision the revision of the metadata with which the period began
   */
  public record Incarnation(long processId, long firstRevision) {
    public static final long NO_PROCESS = 0;
    private static final Incarnation INITIAL = new Incarnation(NO_PROCESS, 0);
  }

  public Membership {
    nodes = ImmutableSortedMap.copyOf(nodes);
    decommissionedNodeIds = ImmutableSortedSet.copyOf(decommissionedNodeIds);
    incarnations = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(incarnations, Map.of()));
  }

  public Incarnation getIncarnation(int nodeId) {
    return incarnations.getOrDefault(nodeId, Incarnation.INITIAL);
  }

  /** Returns whether a node still has everything that it stored after {@code revision}. */
  public boolean isIntactSince(int nodeId, long revision) {
    return nodes.containsKey(nodeId) && getIncarnation(nodeId).firstRevision() <= revision;
  }

  Membership beginIncarnations(List<Integer> nodeIds, Incarnation incarnation) {
    Map<Integer, Incarnation> next = new HashMap<>(incarnations);
    nodeIds.stream().filter(nodes::containsKey).forEach(nodeId -> next.put(nodeId, incarnation));
    return new Membership(nodes, decommissionedNodeIds, next);
  }

  public NodeInfo getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId), () -> "no node has id " + nodeId);
  }

  /** Returns the registered nodes that are not being decommissioned. */
  public Set<Integer> getActiveNodeIds() {
    return Sets.difference(nodes.keySet(), decommissionedNodeIds);
  }

  /** Takes time linear in the node count. */
  public FailureDomains computeFailureDomains() {
    return new FailureDomains(nodes, getActiveNodeIds());
  }
}
