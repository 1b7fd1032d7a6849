package dev.cohash.metadata.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.replication.FindDeltas;
import dev.cohash.rpc.replication.PendingDelta;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * The last step before a batch is acknowledged: two nodes confirm, after the commit, that they have
 * each of its deltas. A holder that has failed since it staged one is replaced first. Half of all
 * nodes must also have seen its version. See journal/bugs/k11-acknowledged-with-one-copy.md.
 *
 * @param partitionFilter selects, by index, the partitions whose deltas are confirmed
 */
@SuppressWarnings("FutureReturnValueIgnored") // The next attempt repeats whatever failed.
record CopyConfirmer(
    Consensus consensus,
    NodeSynchronizer synchronizer,
    EventLoop eventLoop,
    IntPredicate partitionFilter) {
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** The local state must include {@code loadVersion}. Fails with 08007 after the timeout. */
  CompletableFuture<Void> confirmCopies(long loadVersion) {
    return Futures.composeOn(
        eventLoop, () -> attemptConfirmation(loadVersion, eventLoop.getTimeNanos()));
  }

  private CompletableFuture<Void> attemptConfirmation(long loadVersion, long startNanos) {
    return findDeficientPartitions(consensus.getLocalState(), loadVersion)
        .thenCompose(
            partitionIndexes -> {
              if (partitionIndexes.isEmpty()
                  && synchronizer.isWitnessed(loadVersion)) {
                return CompletableFuture.completedFuture(null);
              }
              if (eventLoop.getTimeNanos() - startNanos > CONFIRMATION_TIMEOUT.toNanos()) {
                throw new SqlException(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    "the batch committed as load version %d, but %s"
                        .formatted(
                            loadVersion,
                            partitionIndexes.isEmpty()
                                ? "fewer than half of the nodes have confirmed that version"
                                : partitionIndexes.size()
                                    + " of its partitions are not confirmed to be on two nodes"),
                    partitionIndexes.isEmpty()
 ? "Start the nodes that are down, or run ACCEPT METADATA if they will not return. Then send the batch again with the same cohash.batch_id."
 : "Start or decommission the nodes that are down, and send the batch again with the same cohash.batch_id.");
              }
              return replaceHolders(loadVersion, partitionIndexes)
                  .handle((_, _) -> null)
                  .thenCompose(_ -> Futures.createDelay(eventLoop, RETRY_INTERVAL))
                  .thenCompose(_ -> attemptConfirmation(loadVersion, startNanos));
            });
  }

  /** Completes as soon as no partition lacks a copy. A released delta is on two replicas. */
  private CompletableFuture<Set<Integer>> findDeficientPartitions(
      MetadataState state, long loadVersion) {
    Set<Integer> deficientIndexes = new TreeSet<>();
    Map<Integer, FindDeltas> requests = new TreeMap<>();
    findDeltas(state, loadVersion)
        .forEach(
            (index, delta) -> {
              deficientIndexes.add(index);
              for (int nodeId : listCandidates(state, index, delta)) {
                requests
                    .computeIfAbsent(
                        nodeId,
                        _ ->
                            new FindDeltas(
                                nodeId, delta.stagingId(), loadVersion, new ArrayList<>()))
                    .partitionIndexes()
                    .add(index);
              }
            });
    if (requests.isEmpty()) {
      return CompletableFuture.completedFuture(deficientIndexes);
    }
    int requiredCount = state.placement().getRequiredCopyCount();
    Multiset<Integer> copyCounts = HashMultiset.create();
    Set<Integer> awaitedIds = new HashSet<>(requests.keySet());
    CompletableFuture<Set<Integer>> result = new CompletableFuture<>();
    requests.forEach(
        (nodeId, request) ->
            synchronizer
                .sendRequest(state.membership().getNode(nodeId), request, REQUEST_TIMEOUT)
                .whenComplete(
                    (found, failure) -> {
                      for (int index :
                          failure == null ? found.partitionIndexes() : List.<Integer>of()) {
                        copyCounts.add(index);
                        if (copyCounts.count(index) >= requiredCount) {
                          deficientIndexes.remove(index);
                        }
                      }
                      awaitedIds.remove(nodeId);
                      if (deficientIndexes.isEmpty() || awaitedIds.isEmpty()) {
                        result.complete(Set.copyOf(deficientIndexes));
                      }
                    }));
    return result;
  }

  /** The poll also announces the version, and has the holders added earlier fetch their deltas. */
  private CompletableFuture<?> replaceHolders(long loadVersion, Set<Integer> partitionIndexes) {
    return synchronizer
        .requestInventory()
        .thenCompose(
            inventory -> {
              HolderPlanner planner = new HolderPlanner(inventory, inventory.findWritableNodeIds());
              Map<Integer, PendingDelta> deltas = findDeltas(inventory.state(), loadVersion);
              deltas.keySet().retainAll(partitionIndexes);
              List<Command.AddHolders.Holder> holders = new ArrayList<>();
              deltas.forEach((index, delta) -> holders.addAll(planner.planHolders(index, delta)));
              if (holders.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              return consensus
                  .submitCommand(new Command.AddHolders(holders), REQUEST_TIMEOUT)
                  .thenCompose(_ -> consensus.readLatestState(REQUEST_TIMEOUT))
                  .thenAccept(_ -> synchronizer.requestInventory());
            });
  }

  private Map<Integer, PendingDelta> findDeltas(MetadataState state, long loadVersion) {
    Map<Integer, PendingDelta> deltasByPartition = new TreeMap<>();
    state
        .staging()
        .pendingDeltas()
        .forEach(
            (index, deltas) ->
                deltas.reversed().stream()
                    .takeWhile(delta -> delta.loadVersion() >= loadVersion)
                    .filter(
                        delta -> delta.loadVersion() == loadVersion && partitionFilter.test(index))
                    .forEach(delta -> deltasByPartition.put(index, delta)));
    return deltasByPartition;
  }

  private static Set<Integer> listCandidates(
      MetadataState state, int partitionIndex, PendingDelta delta) {
    Set<Integer> nodeIds = new TreeSet<>(delta.holderNodeIds());
    if (partitionIndex != PartitionEntry.REPLICATED_PARTITION_INDEX) {
      nodeIds.addAll(state.placement().getReplicaNodeIds(partitionIndex));
    }
    nodeIds.retainAll(state.membership().nodes().keySet());
    return nodeIds;
  }
}
