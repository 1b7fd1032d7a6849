package dev.cohash.metadata.repair;

import com.google.common.collect.ImmutableSortedMap;
import dev.cohash.metadata.state.Membership;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The new addresses of members whose registration found no quorum. Queries can then reach such a
 * node as if it had restarted on its old address. Thread-safe.
 */
final class PendingRegistrations {
  private record Registration(NodeInfo node, Membership.Incarnation previousIncarnation) {}

  private final Map<Integer, Registration> registrations = new HashMap<>();
  private @Nullable Membership resolvedMembership;
  private Map<Integer, NodeInfo> resolvedNodes = Map.of();

  /** The address of {@code node} applies until the log begins another incarnation of it. */
  synchronized void addNode(NodeInfo node, Membership membership) {
    Registration registration = new Registration(node, membership.getIncarnation(node.id()));
    if (!registration.equals(registrations.put(node.id(), registration))) {
      resolvedMembership = null;
    }
  }

  /** Returns the same instance until something changes, since callers cache by identity. */
  @SuppressWarnings("ReferenceEquality")
  synchronized Map<Integer, NodeInfo> resolveNodes(Membership membership) {
    if (!registrations.isEmpty() && membership != resolvedMembership) {
      registrations
          .values()
          .removeIf(
              pending ->
                  !membership.isIntactSince(
                      pending.node().id(), pending.previousIncarnation().firstRevision()));
      Map<Integer, NodeInfo> nodes = new HashMap<>(membership.nodes());
      registrations.forEach((nodeId, pending) -> nodes.put(nodeId, pending.node()));
      resolvedNodes = ImmutableSortedMap.copyOf(nodes);
      resolvedMembership = membership;
    }
    return registrations.isEmpty() ? membership.nodes() : resolvedNodes;
  }
}
