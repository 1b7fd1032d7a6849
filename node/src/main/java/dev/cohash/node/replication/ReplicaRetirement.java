package dev.cohash.node.replication;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.CopyAssignment;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.NodeAssignment;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Decides when a replica that is no longer assigned may be deleted: once two of the partition's
 * replicas confirm that they have its content, or a later one, and its deletion does not leave them
 * in one zone or rack. The assignment alone is no evidence, because they may have been destroyed
 * since. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed check is repeated.
final class ReplicaRetirement {
  /** A replica that moved away stays this long, and while a query uses an earlier placement. */
  private static final Duration RETIREMENT_DELAY = Duration.ofSeconds(30);

  /** Longer than a statement runs before it has a lease. */
  private static final Duration SHORTENED_DELAY = Duration.ofSeconds(8);

  /** The pause between two checks, and how long the outcome of one is valid. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final int REQUIRED_COPY_COUNT = 2;

  private final ReplicationContext context;
  private final VersionLeases leases;
  private final Runnable refreshRequester;

  /** For each unassigned replica, the first placement in which this node saw it so. */
  private final Map<Integer, Long> unassignedPlacementVersions = new HashMap<>();

  private final Map<Integer, Long> nextCheckNanos = new HashMap<>();
  private final Map<Integer, Long> confirmationExpiryNanos = new HashMap<>();

  /** {@code refreshRequester} fetches the assignment again, which causes a pass. */
  ReplicaRetirement(ReplicationContext context, VersionLeases leases, Runnable refreshRequester) {
    this.leases = leases;
    this.context = context;
    this.refreshRequester = refreshRequester;
  }

  /** Returns the content ids of the stored replicas that {@code assignment} omits. */
  Map<Integer, Long> findUnassignedReplicas(NodeAssignment assignment) {
    Map<Integer, Long> contentIds = new HashMap<>(context.storage().getContentIds());
    assignment.replicas().forEach(replica -> contentIds.remove(replica.partitionIndex()));
    return contentIds;
  }

  /** Returns the replicas that may be deleted now, and starts the checks that are due. */
  Set<Integer> findRetiredPartitions(NodeAssignment assignment) {
    Set<Integer> unassignedIndexes = new TreeSet<>(findUnassignedReplicas(assignment).keySet());
    long nowNanos = context.getEventLoop().getTimeNanos();
    unassignedPlacementVersions.keySet().retainAll(unassignedIndexes);
    nextCheckNanos.keySet().retainAll(unassignedIndexes);
    confirmationExpiryNanos.keySet().retainAll(unassignedIndexes);
    confirmationExpiryNanos.values().removeIf(expiryNanos -> nowNanos - expiryNanos >= 0);
    for (int index : unassignedIndexes) {
      long checkNanos =
          nextCheckNanos.computeIfAbsent(index, _ -> nowNanos + RETIREMENT_DELAY.toNanos());
      long placementVersion =
          unassignedPlacementVersions.computeIfAbsent(
              index, _ -> assignment.version().placementVersion());
      if (nowNanos - checkNanos >= 0 && !leases.hasEarlierPlacement(placementVersion)) {
        long expiryNanos = nowNanos + CHECK_INTERVAL.toNanos();
        nextCheckNanos.put(index, expiryNanos);
        findCopies(assignment, index)
            .thenAccept(
                copyIds -> {
                  if (hasEnoughCopies(assignment.copies(), copyIds)) {
                    confirmationExpiryNanos.put(index, expiryNanos);
                  }
                  // After a failure too, since the assignment's addresses may be outdated.
                  refreshRequester.run();
                });
      }
    }
    return new TreeSet<>(confirmationExpiryNanos.keySet());
  }

  /** Lets a node that leaves the cluster delete its replicas before the full delay. */
  void shortenDelays() {
    long limitNanos = context.getEventLoop().getTimeNanos() + SHORTENED_DELAY.toNanos();
    nextCheckNanos.replaceAll((_, nanos) -> nanos - limitNanos > 0 ? limitNanos : nanos);
  }

  private boolean hasEnoughCopies(CopyAssignment copies, Set<Integer> copyIds) {
    long domainCount = copies.countDomains(Sets.union(copyIds, Set.of(context.nodeId())));
    return copyIds.size() >= REQUIRED_COPY_COUNT
        && copies.countDomains(copyIds) >= Math.min(REQUIRED_COPY_COUNT, domainCount);
  }

  /** Returns the serving nodes that have this node's content of a partition, or a later one. */
  private CompletableFuture<Set<Integer>> findCopies(
      NodeAssignment assignment, int partitionIndex) {
    // A node, this one included, may have taken the port of one that is down.
    Map<Address, Integer> nodeIds =
        assignment.copies().getServingNodeIds(partitionIndex).stream()
            .map(assignment::findNode)
            .flatMap(Optional::stream)
            .filter(node -> !node.getAddress().equals(context.transport().getLocalAddress()))
            .collect(
                Collectors.toMap(
                    NodeInfo::getAddress,
                    NodeInfo::id,
                    (firstId, _) -> firstId,
                    LinkedHashMap::new));
    DescribeReplica request = new DescribeReplica(partitionIndex);
    return context
        .disk()
        .runRead(() -> context.storage().describeReplica(partitionIndex))
        .thenCombine(
            Futures.collectSuccesses(
                nodeIds.keySet(),
                address -> context.transport().sendRequest(address, request, REQUEST_TIMEOUT)),
            (local, others) ->
                Set.copyOf(
                    Maps.filterKeys(
                            nodeIds,
                            Maps.filterValues(others, other -> includesContent(other, local))
                                ::containsKey)
                        .values()));
  }

  private static boolean includesContent(
      DescribeReplica.Description replica, DescribeReplica.Description other) {
    return replica.entry().contentId() != 0
        && (replica.entry().contentId() == other.entry().contentId()
            || replica.loadVersion() > other.loadVersion());
  }
}
