package dev.cohash.node.replication;

import com.google.common.collect.Comparators;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Compares each replica in turn with a peer's, to find damage that has a valid checksum, and passes
 * a difference to a {@link DisputeResolver}. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next pass repeats whatever failed.
final class ReplicaComparer {
  private static final Duration MIN_PAUSE = Duration.ofMinutes(1);
  private static final Duration ROUND_DURATION = Duration.ofMillis(300);

  /** A node also scans as much for its peers, so comparisons take at most 1% of one core. */
  private static final int PAUSE_FACTOR = 200;

  private final ReplicationContext context;
  private final ReplicaSource source;
  private final Supplier<NodeAssignment> latestAssignment;
  private final DisputeResolver resolver;
  private int nextPartitionIndex = Integer.MIN_VALUE;

  ReplicaComparer(
      ReplicationContext context, ReplicaSource source, Supplier<NodeAssignment> latestAssignment) {
    this.context = context;
    this.source = source;
    this.latestAssignment = latestAssignment;
    resolver = new DisputeResolver(context, source, latestAssignment);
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
        context.transport().sendRequest(peer.getAddress(), request, DisputeResolver.AUDIT_TIMEOUT);
    return context
        .disk()
        .runRead(() -> source.auditReplica(request))
        .thenAcceptBothAsync(
            remoteAudit,
            (local, remote) -> {
              if (!DisputeResolver.haveSameRows(local, remote)) {
                resolver.openDispute(request.partitionIndex(), peer);
              }
            },
            context.getEventLoop());
  }
}
