package dev.cohash.metadata.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.Map;
import java.util.Set;

/**
 * The nodes of a cluster.
 *
 * @param decommissionedNodeIds nodes that are being drained, if in {@code nodes}, or were removed
 */
public record Membership(Map<Integer, NodeInfo> nodes, Set<Integer> decommissionedNodeIds) {
  static final Membership EMPTY = new Membership(Map.of(), Set.of());

  public Membership {
    nodes = ImmutableSortedMap.copyOf(nodes);
    decommissionedNodeIds = ImmutableSortedSet.copyOf(decommissionedNodeIds);
  }

  public NodeInfo getNode(int nodeId) {
    return requireNonNull(nodes.get(nodeId), () -> "no node has id " + nodeId);
  }

  /** Returns the registered nodes that are not being decommissioned. */
  public Set<Integer> getActiveNodeIds() {
    return Sets.difference(nodes.keySet(), decommissionedNodeIds);
  }
}
