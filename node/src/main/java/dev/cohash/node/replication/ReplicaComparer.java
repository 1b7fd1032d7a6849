package dev.cohash.node.replication;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each replica in turn with a peer's, to find damage that has a valid checksum. Of two
 * that differ, the one that is clearly further from its recorded statistics is dropped by its own
 * node, and so refilled. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next pass repeats whatever failed.
final class ReplicaComparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaComparer.class);
  private static final Duration MIN_PAUSE = Duration.ofMinutes(1);
  private static final Duration ROUND_DURATION = Duration.ofMillis(300);
  private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(10);

  /** A node also scans as much for its peers, so comparisons take at most 1% of one core. */
  private static final int PAUSE_FACTOR = 200;

  /** Sums of doubles in two orders differ by less than this, relative to their size. */
  private static final double MAX_ROUNDING_ERROR = 1e-9;

  private final ReplicationContext context;
  private final ReplicaSource source;
  private final Supplier<NodeAssignment> latestAssignment;
  private int nextPartitionIndex = Integer.MIN_VALUE;

  ReplicaComparer(
      ReplicationContext context, ReplicaSource source, Supplier<NodeAssignment> latestAssignment) {
    this.context = context;
    this.source = source;
    this.latestAssignment = latestAssignment;
  }

  void scheduleRound(Duration previousRoundDuration) {
    Duration pause = Comparators.max(MIN_PAUSE, previousRoundDuration.multipliedBy(PAUSE_FACTOR));
    context
        .getEventLoop()
        .scheduleTask(
            Comparators.min(pause, Duration.ofHours(6)),
            () -> compareNextReplica(context.getEventLoop().getTimeNanos()));
  }

  private void compareNextReplica(long roundStartNanos) {
    Duration elapsed = Duration.ofNanos(context.getEventLoop().getTimeNanos() - roundStartNanos);
    Optional<ReplicaAssignment> next =
        latestAssignment.get().replicas().stream()
            .filter(
                replica ->
                    replica.partitionIndex() >= nextPartitionIndex
                        && replica.contentId() != 0
                        && !replica.peerNodeIds().isEmpty())
            .findFirst();
    if (next.isEmpty()) {
      nextPartitionIndex = Integer.MIN_VALUE;
    }
    if (next.isEmpty() || elapsed.compareTo(ROUND_DURATION) > 0) {
      scheduleRound(elapsed);
      return;
    }
    ReplicaAssignment replica = next.get();
    nextPartitionIndex = replica.partitionIndex() + 1;
    int peerId = replica.peerNodeIds().get(context.random().nextInt(replica.peerNodeIds().size()));
    latestAssignment
        .get()
        .findNode(peerId)
        .map(
            peer ->
                compareReplica(
                    peer, new AuditReplica(replica.partitionIndex(), replica.contentId(), false)))
        .orElseGet(() -> CompletableFuture.completedFuture(null))
        .whenCompleteAsync((_, _) -> compareNextReplica(roundStartNanos), context.getEventLoop());
  }

  private CompletableFuture<Void> compareReplica(NodeInfo peer, AuditReplica request) {
    CompletableFuture<AuditReplica.Audit> remoteAudit =
        context.transport().sendRequest(peer.getAddress(), request, AUDIT_TIMEOUT);
    return context
        .disk()
        .runRead(() -> source.auditReplica(request))
        .thenCompose(
            local -> remoteAudit.thenCompose(remote -> judgeAudits(peer, request, local, remote)));
  }

  private CompletableFuture<Void> judgeAudits(
      NodeInfo peer, AuditReplica request, AuditReplica.Audit local, AuditReplica.Audit remote) {
    // One of the nodes may not have heard yet that a table was dropped, so a table that only one
    // has is ignored.
    Set<Integer> tableIds =
        Maps.difference(local.tableHashes(), remote.tableHashes()).entriesDiffering().keySet();
    int partitionIndex = request.partitionIndex();
    if (tableIds.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!request.measuresDeviation()) {
      return compareReplica(peer, new AuditReplica(partitionIndex, request.contentId(), true));
    }
    boolean isLocalDamaged = local.deviation() > MAX_ROUNDING_ERROR + 2 * remote.deviation();
    LOGGER.error(
        "The replicas of partition {} differ in the tables with ids {}. The deviation from the statistics is {} here and {} on node {}.{}",
        partitionIndex,
        tableIds,
        local.deviation(),
        remote.deviation(),
        peer.id(),
        isLocalDamaged ? " Dropping this replica." : "");
    return isLocalDamaged
        ? context.disk().runWrite(() -> context.storage().dropPartitions(Set.of(partitionIndex)))
        : CompletableFuture.completedFuture(null);
  }
}
