package dev.cohash.metadata.simulation;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.repair.CommitSubmitter;
import dev.cohash.metadata.repair.OpenBatches;
import dev.cohash.metadata.simulation.HistoryChecker.Batch;
import dev.cohash.metadata.simulation.SimulatedCluster.Coordinator;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.Consensus;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A client and the staging steps of a load, on top of the production commit. */
@SuppressWarnings("FutureReturnValueIgnored")
final class SimulatedLoader {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;
  private final List<Batch> sentBatches = new ArrayList<>();
  private int acknowledgedCount;
  private int discardCount;

  SimulatedLoader(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Sends a batch to a coordinator. Some repeat the previous batch, and some only its key. */
  void sendRandomBatch() {
    int choice = sentBatches.isEmpty() ? -1 : cluster.random.nextInt(8);
    if (choice == 0) {
      sendBatch(pickCoordinator(), sentBatches.getLast(), false);
    } else if (choice == 1) {
      sendBatch(pickCoordinator(), createBatch(sentBatches.getLast().key(), 0.5), false);
    } else {
      Batch batch = createBatch(choice % 2 == 0 ? null : Long.valueOf(sentBatches.size()), 0.5);
      sendBatch(pickCoordinator(), batch, choice == 2);
    }
  }

  /** Runs the simulation until each batch, in turn, is acknowledged. */
  void loadBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      int previousCount = acknowledgedCount;
      sendFullBatch();
      cluster.runUntil(() -> acknowledgedCount > previousCount, Duration.ofMinutes(3));
    }
  }

  void sendFullBatch() {
    sendFullBatch(pickCoordinator());
  }

  void sendFullBatch(Coordinator coordinator) {
    sendBatch(coordinator, createBatch(null, 1), false);
  }

  /** Discards a partition although its replicas may be alive, moving or being copied. */
  void sendDiscard(int partitionIndex) {
    String batchId = "discard" + ++discardCount;
    Batch batch = new Batch(batchId, null, Map.of(partitionIndex, List.of(batchId)));
    Coordinator coordinator = pickCoordinator();
    Consensus consensus = coordinator.submitter().consensus();
    OpenBatches openBatches = coordinator.submitter().openBatches();
    openBatches
        .beginBatch(cluster.random.nextInt(), TIMEOUT)
        .thenAccept(
            stagingId -> {
              cluster.checker.recordStaging(stagingId, batch);
              consensus
                  .readLatestState(TIMEOUT)
                  .thenCompose(state -> commitDiscard(coordinator, state, stagingId, batch))
                  .whenComplete((_, _) -> openBatches.abortBatch(stagingId));
            });
  }

  private CompletableFuture<CommandResult> commitDiscard(
      Coordinator coordinator, MetadataState state, long stagingId, Batch batch) {
    int partitionIndex = Iterables.getOnlyElement(batch.deltas().keySet());
    return stagePartition(coordinator, state, stagingId, batch, partitionIndex)
        .thenApply(
            ids ->
                new PartitionDelta(
                    partitionIndex, Fixtures.createRowStatistics(1, partitionIndex), ids))
        .thenApply(
            delta ->
                new Command.DiscardPartitions(
                    stagingId,
                    state.getLoadVersion(),
                    List.of(delta),
                    state.revision(),
                    Map.of(),
                    Map.of()))
        .thenCompose(
            command -> coordinator.submitter().consensus().submitCommand(command, TIMEOUT));
  }

  private Coordinator pickCoordinator() {
    return cluster.coordinators.get(cluster.random.nextInt(SimulatedCluster.COORDINATOR_COUNT));
  }

  private Batch createBatch(Long key, double partitionFraction) {
    String batchId = "b" + sentBatches.size();
    Map<Integer, List<String>> deltas = new TreeMap<>();
    for (int index = REPLICATED_PARTITION_INDEX;
        index < cluster.settings.partitionCount();
        index++) {
      if (index == 0 || cluster.random.nextDouble() < partitionFraction) {
        String prefix = batchId + "/" + index + "/";
        deltas.put(
            index,
            IntStream.range(0, cluster.random.nextInt(1, 3))
                .mapToObj(part -> prefix + part)
                .toList());
      }
    }
    return new Batch(batchId, key, deltas);
  }

  /** {@code isAborted} makes an abort race with the commit, as when its coordinator seems dead. */
  private void sendBatch(Coordinator coordinator, Batch batch, boolean isAborted) {
    sentBatches.add(batch);
    coordinator
        .submitter()
        .openBatches()
        .beginBatch(cluster.random.nextInt(), TIMEOUT)
        .thenAccept(stagingId -> loadBatch(coordinator, stagingId, batch, isAborted));
  }

  private void loadBatch(Coordinator coordinator, long stagingId, Batch batch, boolean isAborted) {
    CommitSubmitter submitter = coordinator.submitter();
    cluster.checker.recordStaging(stagingId, batch);
    Duration commitDelay = isAborted ? drawDelay() : Duration.ZERO;
    if (isAborted) {
      coordinator
          .transport()
          .scheduleTask(drawDelay(), () -> submitter.openBatches().abortBatch(stagingId));
    }
    submitter
        .consensus()
        .readLatestState(TIMEOUT)
        .thenCompose(
            state ->
                Futures.collectSuccesses(
                        batch.deltas().keySet(),
                        index -> stagePartition(coordinator, state, stagingId, batch, index))
                    .thenCompose(
                        holders ->
                            Futures.createDelay(coordinator.transport(), commitDelay)
                                .thenApply(_ -> holders))
                    .thenCompose(
                        holders -> commitBatch(submitter, state, stagingId, batch, holders)))
        .whenComplete(
            (_, failure) -> {
              submitter.openBatches().abortBatch(stagingId);
              if (failure != null && !(failure.getCause() instanceof SqlException)) {
                cluster.simulation.execute(
                    () -> {
                      throw new AssertionError(failure);
                    });
              }
            });
  }

  private CompletableFuture<List<Integer>> stagePartition(
      Coordinator coordinator,
      MetadataState state,
      long stagingId,
      Batch batch,
      int partitionIndex) {
    List<Integer> substituteIds = new ArrayList<>(state.placement().getNodeIds());
    Collections.shuffle(substituteIds, cluster.random);
    List<Integer> nodeIds = new ArrayList<>(state.placement().getReplicaNodeIds(partitionIndex));
    int replicaCount = nodeIds.size();
    substituteIds.removeAll(nodeIds);
    // In a zone's outage, three random substitutes often include none in a further zone.
    substituteIds.stream()
        .limit(cluster.settings.zoneCount() == 0 ? 3 : Long.MAX_VALUE)
        .forEach(nodeIds::add);
    Map<Integer, List<String>> deltas = Map.of(partitionIndex, batch.deltas().get(partitionIndex));
    Function<List<Integer>, CompletableFuture<List<Integer>>> stageOn =
        ids ->
            Futures.collectSuccesses(
                    ids,
                    id ->
                        coordinator
                            .transport()
                            .sendRequest(
                                state.membership().getNode(id).getAddress(),
                                new SimulatedCluster.Stage(id, stagingId, deltas),
                                Duration.ofMillis(500)))
                .thenApply(replies -> List.copyOf(replies.keySet()));
    CompletableFuture<List<Integer>> holders = stageOn.apply(nodeIds.subList(0, replicaCount));
    for (int substituteId : nodeIds.subList(replicaCount, nodeIds.size())) {
      holders =
          holders.thenCompose(
              ids ->
                  ids.size() >= 2
                          && (cluster.settings.zoneCount() == 0
                              || ids.stream().map(cluster::getLocation).distinct().count() >= 2)
                      ? CompletableFuture.completedFuture(ids)
                      : stageOn
                          .apply(List.of(substituteId))
                          .thenApply(
                              added -> Stream.concat(ids.stream(), added.stream()).toList()));
    }
    return holders;
  }

  /** Leaves it to the state machine to reject a batch that has too few holders. */
  private CompletableFuture<Void> commitBatch(
      CommitSubmitter submitter,
      MetadataState state,
      long stagingId,
      Batch batch,
      Map<Integer, List<Integer>> holders) {
    if (cluster.checker.hasKey(batch.key(), state.getLoadVersion())) {
      return CompletableFuture.completedFuture(null);
    }
    List<PartitionDelta> deltas =
        batch.deltas().keySet().stream()
            .map(
                index ->
                    new PartitionDelta(
                        index, Fixtures.createRowStatistics(1, index), holders.get(index)))
            .toList();
    KeyRanges keys =
        batch.key() == null ? KeyRanges.EMPTY : KeyRanges.coverValues(new long[] {batch.key()});
    TableWrite write = new TableWrite(Fixtures.TABLE_ID, keys, false);
    BatchCommit commit =
        new BatchCommit(
            stagingId,
            new BatchIdentity(batch.batchId(), ""),
            state.getLoadVersion(),
            List.of(write),
            deltas,
            state.revision(),
            Map.of());
    return submitter
        .commitBatch(commit, TIMEOUT)
        .thenAccept(
            result -> {
              switch (result) {
                case CommitResult.Committed(long version) -> acknowledgeBatch(batch, version);
                case CommitResult.Duplicate(long version) -> acknowledgeBatch(batch, version);
                case CommitResult.Conflict(long version) ->
                    assertThat(
                            cluster.checker.hasKey(batch.key(), version)
                                || cluster.checker.hasDiscardAfter(state.getLoadVersion()))
                        .isTrue();
                case CommitResult.CopiesLost() -> {}
                case CommitResult.DigestMismatch _ -> throw new AssertionError(result);
              }
            });
  }

  private void acknowledgeBatch(Batch batch, long loadVersion) {
    cluster.checker.checkAcknowledgement(batch.batchId(), loadVersion);
    assertThat(cluster.getState().getVisibleVersion()).isGreaterThanOrEqualTo(loadVersion);
    acknowledgedCount++;
  }

  private Duration drawDelay() {
    return Duration.ofMillis(cluster.random.nextInt(5_000));
  }
}
