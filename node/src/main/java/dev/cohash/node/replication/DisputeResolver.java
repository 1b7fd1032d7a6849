package dev.cohash.node.replication;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.ReplicaAssignment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps queries from a replica that differs from a peer's, until there is evidence of which one is
 * damaged: a third replica, or the statistics that were recorded at load time. A replica is dropped
 * only by its own node, and only on such evidence. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A later check repeats whatever failed.
final class DisputeResolver {
  static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(DisputeResolver.class);
  private static final Duration MIN_PAUSE = Duration.ofSeconds(20);
  private static final int PAUSE_FACTOR = 10;

  /** Every node has the replicated tables. */
  private static final int MAX_PEER_COUNT = 4;

  private record ReportDispute(int partitionIndex) implements Message {}

  private enum Verdict {
    INTACT,
    DAMAGED,
    UNDECIDED
  }

  private final ReplicationContext context;
  private final ReplicaSource source;
  private final Supplier<NodeAssignment> latestAssignment;
  private final Set<Integer> activeIndexes = new HashSet<>();

  DisputeResolver(
      ReplicationContext context, ReplicaSource source, Supplier<NodeAssignment> latestAssignment) {
    this.context = context;
    this.source = source;
    this.latestAssignment = latestAssignment;
    context
        .transport()
        .registerMessageHandler(
            ReportDispute.class, (_, report) -> markDisputed(report.partitionIndex()));
    context
        .getEventLoop()
        .execute(() -> context.storage().getDisputedIndexes().forEach(this::markDisputed));
  }

  /**
   * One node may not have heard yet that a table was dropped, so a table that only one has is
   * ignored. So is one of which a purge has erased a column on only one node.
   */
  static boolean haveSameRows(AuditReplica.Audit first, AuditReplica.Audit second) {
    return Maps.difference(first.tableHashes(), second.tableHashes())
        .entriesDiffering()
        .keySet()
        .stream()
        .noneMatch(
            tableId ->
                Objects.equals(
                    first.erasedColumns().get(tableId), second.erasedColumns().get(tableId)));
  }

  /** Records that the replica of a partition differs from that of {@code peer}, on both nodes. */
  void openDispute(int partitionIndex, NodeInfo peer) {
    context.transport().sendMessage(peer.getAddress(), new ReportDispute(partitionIndex));
    markDisputed(partitionIndex);
  }

  private void markDisputed(int partitionIndex) {
    if (activeIndexes.add(partitionIndex)) {
      context
          .disk()
          .runWrite(() -> context.storage().setDisputed(partitionIndex, true))
          .whenComplete((_, _) -> checkDispute(partitionIndex));
    }
  }

  private void checkDispute(int partitionIndex) {
    long startNanos = context.getEventLoop().getTimeNanos();
    judgeReplica(partitionIndex)
        .thenCompose(verdict -> applyVerdict(partitionIndex, verdict))
        .whenCompleteAsync(
            (_, _) -> {
              if (!context.storage().getDisputedIndexes().contains(partitionIndex)) {
                activeIndexes.remove(partitionIndex);
                return;
              }
              Duration elapsed =
                  Duration.ofNanos(context.getEventLoop().getTimeNanos() - startNanos);
              context
                  .getEventLoop()
                  .scheduleTask(
                      Comparators.max(MIN_PAUSE, elapsed.multipliedBy(PAUSE_FACTOR)),
                      () -> checkDispute(partitionIndex));
            },
            context.getEventLoop());
  }

  private CompletableFuture<Verdict> judgeReplica(int partitionIndex) {
    NodeAssignment assignment = latestAssignment.get();
    Optional<ReplicaAssignment> replica =
        assignment.replicas().stream()
            .filter(assigned -> assigned.partitionIndex() == partitionIndex)
            .findFirst();
    if (replica.isEmpty()) {
      boolean isStored = context.storage().getContentIds().containsKey(partitionIndex);
      return CompletableFuture.completedFuture(isStored ? Verdict.UNDECIDED : Verdict.INTACT);
    }
    AuditReplica request = new AuditReplica(partitionIndex, replica.get().contentId(), true);
    List<NodeInfo> peers =
        replica.get().peerNodeIds().stream()
            .map(assignment::findNode)
            .flatMap(Optional::stream)
            .limit(MAX_PEER_COUNT)
            .toList();
    return context
        .disk()
        .runRead(() -> source.auditReplica(request))
        .thenCombine(
            Futures.collectSuccesses(
                peers,
                peer -> context.transport().sendRequest(peer.getAddress(), request, AUDIT_TIMEOUT)),
            (local, remote) -> {
              Verdict verdict = judgeAudits(local, remote.values());
              // A peer may have missed the first report.
              remote.forEach(
                  (peer, audit) -> {
                    if (verdict == Verdict.UNDECIDED && !haveSameRows(local, audit)) {
                      context
                          .transport()
                          .sendMessage(peer.getAddress(), new ReportDispute(partitionIndex));
                    }
                  });
              return verdict;
            });
  }

  private static Verdict judgeAudits(
      AuditReplica.Audit local, Collection<AuditReplica.Audit> remote) {
    List<AuditReplica.Audit> differing =
        remote.stream().filter(audit -> !haveSameRows(local, audit)).toList();
    if (differing.stream().anyMatch(audit -> deviatesMore(local, audit))) {
      return Verdict.DAMAGED;
    }
    if (!remote.isEmpty() && differing.stream().allMatch(audit -> deviatesMore(audit, local))) {
      return Verdict.INTACT;
    }
    int replicaCount = remote.size() + 1;
    if (2 * (replicaCount - differing.size()) > replicaCount && !remote.isEmpty()) {
      return Verdict.INTACT;
    }
    boolean isOutvoted =
        differing.stream()
            .anyMatch(
                audit ->
                    !deviatesMore(audit, local)
                        && 2
                                * differing.stream()
                                    .filter(other -> haveSameRows(audit, other))
                                    .count()
                            > replicaCount);
    return isOutvoted ? Verdict.DAMAGED : Verdict.UNDECIDED;
  }

  private static boolean deviatesMore(AuditReplica.Audit first, AuditReplica.Audit second) {
    return first.deviation() > 2 * second.deviation();
  }

  private CompletableFuture<Void> applyVerdict(int partitionIndex, Verdict verdict) {
    if (verdict == Verdict.UNDECIDED) {
      LOGGER.error(
          "The replicas of partition {} differ, and nothing shows which is damaged. Queries read neither; see docs/operations.md.",
          partitionIndex);
      return CompletableFuture.completedFuture(null);
    }
    return context
        .disk()
        .runWrite(
            () -> {
              if (verdict == Verdict.DAMAGED) {
                LOGGER.error(
                    "Dropping the replica of partition {}, which differs from an intact one",
                    partitionIndex);
                // The mark stays until the refill is checked, so that a disputed peer supplies it.
                context.storage().dropPartitions(Set.of(partitionIndex));
              } else {
                context.storage().setDisputed(partitionIndex, false);
              }
            });
  }
}
