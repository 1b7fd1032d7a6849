package dev.cohash.metadata.repair;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.replication.FindDeltas;
import dev.cohash.rpc.replication.FindDeltas.Delta;
import dev.cohash.rpc.replication.PendingDelta;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The last step before a write is acknowledged: two nodes in separate failure domains confirm,
 * after the commit, that they have each delta on which it relies. Those include the deltas of
 * earlier batches, which may have ended with 08007. A holder that has failed since it staged one is
 * replaced first. See journal/bugs/omitted-row-has-one-copy.md. Thread-safe; its state is confined
 * to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next attempt repeats whatever failed.
final class CopyConfirmer {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Of one attempt. It keeps the messages and the log entry far below their size limits. */
  private static final int MAX_DELTA_COUNT = 10_000;

  /**
   * What a write relies on: the deltas up to {@code loadVersion}.
   *
   * @param isRequired selects those that it has written or read. Any other is ignored while no node
   *     that has it is reachable, so that an unavailable partition does not block unrelated writes.
   */
  record Scope(Kind kind, long loadVersion, Predicate<Delta> isRequired) {}

  enum Kind {
    /**
     * The catalog, and any tables, were read. A delta that this process has confirmed before is not
     * checked again.
     */
    TABLES,
    /** Specific rows were written or found. A partition's last delta is checked again. */
    ROWS
  }

  private final Consensus consensus;
  private final NodeSynchronizer synchronizer;
  private final EventLoop eventLoop;

  /** By partition index, a load version up to which this process has confirmed every delta. */
  private final Map<Integer, Long> confirmedVersions = new HashMap<>();

  CopyConfirmer(Consensus consensus, NodeSynchronizer synchronizer, EventLoop eventLoop) {
    this.consensus = consensus;
    this.synchronizer = synchronizer;
    this.eventLoop = eventLoop;
  }

  /**
   * The local state must include the version of {@code scope}. Fails with 08007 after the timeout.
   */
  CompletableFuture<Void> confirmCopies(Scope scope) {
    return Futures.composeOn(eventLoop, () -> new Confirmation(scope).runAttempt());
  }

  private final class Confirmation {
    private final Scope scope;
    private final long startNanos = eventLoop.getTimeNanos();
    private final Set<Delta> confirmedDeltas = new HashSet<>();
    private final Set<Delta> ignoredDeltas = new HashSet<>();

    private final long catalogVersion;
    private boolean isRetry;

    Confirmation(Scope scope) {
      this.scope = scope;
      // A load version includes the catalog against which its rows were written.
      catalogVersion = scope.kind() == Kind.ROWS ? 0 : consensus.getLocalState().catalogVersion();
      if (scope.kind() == Kind.ROWS) {
        consensus
            .getLocalState()
            .staging()
            .pendingDeltas()
            .forEach((index, deltas) -> forgetIfRequired(index, deltas.getLast()));
      }
    }

    private void forgetIfRequired(int partitionIndex, PendingDelta pending) {
      if (scope
          .isRequired()
          .test(new Delta(partitionIndex, pending.stagingId(), pending.loadVersion()))) {
        confirmedVersions.computeIfPresent(
            partitionIndex, (_, version) -> Math.min(version, pending.loadVersion() - 1));
      }
    }

    CompletableFuture<Void> runAttempt() {
      MetadataState state = consensus.getLocalState();
      Map<Delta, PendingDelta> deltas = listRemainingDeltas(state);
      return findDeficientDeltas(state, deltas)
          .thenCompose(
              deficientDeltas -> {
                if (deficientDeltas.isEmpty() && !deltas.isEmpty()) {
                  return runAttempt();
                }
                if (deficientDeltas.isEmpty()) {
                  return new WitnessConfirmer(consensus, synchronizer, eventLoop)
                      .confirmVersion(scope.loadVersion(), catalogVersion, startNanos);
                }
                if (eventLoop.getTimeNanos() - startNanos
                    > WitnessConfirmer.CONFIRMATION_TIMEOUT.toNanos()) {
                  throw createTimeoutError(deficientDeltas);
                }
                isRetry = true;
                return replaceHolders(deficientDeltas)
                    .handle((_, _) -> null)
                    .thenCompose(_ -> Futures.createDelay(eventLoop, RETRY_INTERVAL))
                    .thenCompose(_ -> runAttempt());
              });
    }

    /** Also advances {@link #confirmedVersions}. A released delta is on two replicas. */
    private Map<Delta, PendingDelta> listRemainingDeltas(MetadataState state) {
      Map<Delta, PendingDelta> deltas = new LinkedHashMap<>();
      for (int index : state.staging().pendingDeltas().keySet()) {
        long confirmedVersion = confirmedVersions.getOrDefault(index, 0L);
        List<PendingDelta> candidates =
            state.staging().getPendingDeltas(index).reversed().stream()
                .takeWhile(pending -> pending.loadVersion() > confirmedVersion)
                .filter(pending -> pending.loadVersion() <= scope.loadVersion())
                .toList();
        boolean isPrefixConfirmed = true;
        for (PendingDelta pending : candidates.reversed()) {
          Delta delta = new Delta(index, pending.stagingId(), pending.loadVersion());
          isPrefixConfirmed &= confirmedDeltas.contains(delta);
          if (isPrefixConfirmed) {
            confirmedVersions.put(index, pending.loadVersion());
          } else if (!confirmedDeltas.contains(delta)
              && !ignoredDeltas.contains(delta)
              && deltas.size() < MAX_DELTA_COUNT) {
            deltas.put(delta, pending);
          }
        }
      }
      return deltas;
    }

    /** Completes as soon as no delta lacks a copy. */
    private CompletableFuture<Set<Delta>> findDeficientDeltas(
        MetadataState state, Map<Delta, PendingDelta> deltas) {
      ListMultimap<Integer, Delta> deltasByNode =
          MultimapBuilder.treeKeys().arrayListValues().build();
      deltas.forEach(
          (delta, pending) ->
              listCandidates(state, delta.partitionIndex(), pending, isRetry)
                  .forEach(nodeId -> deltasByNode.put(nodeId, delta)));
      Set<Delta> deficientDeltas = new HashSet<>(deltas.keySet());
      int requiredCount = state.placement().getRequiredCopyCount();
      FailureDomains domains = state.membership().computeFailureDomains();
      SetMultimap<Delta, Integer> copyIds = HashMultimap.create();
      CompletableFuture<Void> completion = new CompletableFuture<>();
      BiConsumer<Integer, Delta> copyListener =
          (nodeId, delta) -> {
            copyIds.put(delta, nodeId);
            if (domains.hasEnoughCopies(copyIds.get(delta), requiredCount)) {
              confirmedDeltas.add(delta);
              if (deficientDeltas.remove(delta) && deficientDeltas.isEmpty()) {
                completion.complete(null);
              }
            }
          };
      Futures.collectSuccesses(
              deltasByNode.keySet(),
              nodeId ->
                  synchronizer
                      .sendRequest(
                          state.membership().getNode(nodeId),
                          new FindDeltas(nodeId, List.copyOf(deltasByNode.get(nodeId))),
                          REQUEST_TIMEOUT)
                      .thenApply(
                          found -> {
                            found.deltas().forEach(delta -> copyListener.accept(nodeId, delta));
                            return found;
                          }))
          .thenRun(() -> completion.complete(null));
      return completion.thenApply(
          _ -> {
            deficientDeltas.stream()
                .filter(delta -> !copyIds.containsKey(delta) && !scope.isRequired().test(delta))
                .forEach(ignoredDeltas::add);
            return Sets.difference(deficientDeltas, ignoredDeltas).immutableCopy();
          });
    }

    /**
     * The poll also announces the version, and has the holders added earlier fetch their deltas.
     */
    private CompletableFuture<?> replaceHolders(Set<Delta> deficientDeltas) {
      return synchronizer
          .requestInventory()
          .thenCompose(
              inventory -> {
                HolderPlanner planner =
                    new HolderPlanner(inventory, inventory.findWritableNodeIds());
                List<Command.AddHolders.Holder> holders = new ArrayList<>();
                Maps.filterKeys(listRemainingDeltas(inventory.state()), deficientDeltas::contains)
                    .forEach(
                        (delta, pending) ->
                            holders.addAll(planner.planHolders(delta.partitionIndex(), pending)));
                if (holders.isEmpty()) {
                  return CompletableFuture.completedFuture(null);
                }
                return consensus
                    .submitCommand(new Command.AddHolders(holders), REQUEST_TIMEOUT)
                    .thenCompose(_ -> consensus.readLatestState(REQUEST_TIMEOUT))
                    .thenAccept(_ -> synchronizer.requestInventory());
              });
    }

    private SqlException createTimeoutError(Set<Delta> deficientDeltas) {

      return new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "load version %d has committed, but %d of its partitions are not confirmed to be on two nodes in separate failure domains"
              .formatted(
                  scope.loadVersion(),
                  deficientDeltas.stream().map(Delta::partitionIndex).distinct().count()),
          "Start or decommission the nodes that are down, and send the batch again with the same cohash.batch_id.");
    }
  }

  /** Every node is a replica of the replicated tables, so a first attempt asks only the holders. */
  private static Set<Integer> listCandidates(
      MetadataState state, int partitionIndex, PendingDelta delta, boolean isRetry) {
    Set<Integer> nodeIds = new TreeSet<>(delta.holderNodeIds());
    if (isRetry || partitionIndex != PartitionEntry.REPLICATED_PARTITION_INDEX) {
      nodeIds.addAll(state.placement().getReplicaNodeIds(partitionIndex));
    }
    nodeIds.retainAll(state.membership().nodes().keySet());
    return nodeIds;
  }
}
