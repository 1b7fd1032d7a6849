package dev.cohash.node.backup;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.node.load.StagingService;
import dev.cohash.node.replication.ReplicationService;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.backup.CheckErasedColumns;
import dev.cohash.rpc.backup.JobStatus;
import dev.cohash.rpc.backup.PurgeReplicas;
import dev.cohash.rpc.backup.ReadStatistics;
import dev.cohash.rpc.backup.StallDetector;
import dev.cohash.rpc.backup.WriteBackup;
import dev.cohash.rpc.replication.MeasureStatistics;
import dev.cohash.storage.ReplicaStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Runs backups and purges, which outlast a request, each on a thread of its own. */
public final class MaintenanceService implements AutoCloseable {
  private static final Duration POLL_WAIT = Duration.ofSeconds(2);

  /** Longer than a replica that has moved away is kept. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

  private record Job(CompletableFuture<JobStatus> result, StallDetector stallDetector) {}

  private final int nodeId;
  private final ReplicaStore store;
  private final ReplicationService replication;
  private final StagingService staging;
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("maintenance-", 0).factory());
  private final Cache<Long, Job> jobs =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(Duration.ofMinutes(2))
          .build();

  public MaintenanceService(
      Transport transport,
      int nodeId,
      ReplicaStore store,
      ReplicationService replication,
      StagingService staging) {
    this.nodeId = nodeId;
    this.store = store;
    this.replication = replication;
    this.staging = staging;
    transport.registerRequestHandler(
        WriteBackup.class,
        request -> pollJob(request.jobId(), detector -> writeBackup(request, detector)));
    transport.registerRequestHandler(
        PurgeReplicas.class, request -> pollJob(request.jobId(), _ -> purgeReplicas(request)));
    transport.registerRequestHandler(
        CheckErasedColumns.class,
        request -> CompletableFuture.supplyAsync(() -> checkErasedColumns(request), executor));
    transport.registerRequestHandler(
        ReadStatistics.class,
        request ->
            replication
                .awaitVersion(request.loadVersion())
                .thenApplyAsync(_ -> readStatistics(request), executor));
    transport.registerRequestHandler(
        MeasureStatistics.class,
        request -> CompletableFuture.supplyAsync(() -> measureStatistics(request), executor));
  }

  /** Interrupts the jobs, and returns when they have stopped writing. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private CompletableFuture<JobStatus> pollJob(
      long jobId, Function<StallDetector, JobStatus> action) {
    Job job = jobs.asMap().computeIfAbsent(jobId, _ -> startJob(action));
    return job.result()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), POLL_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            status ->
                status.orElseGet(
                    () -> JobStatus.createRunning(job.stallDetector().measureStall())));
  }

  private Job startJob(Function<StallDetector, JobStatus> action) {
    StallDetector detector = replication.createStallDetector();
    return new Job(
        CompletableFuture.supplyAsync(
            () -> detector.callWithLongWaits(() -> action.apply(detector)), executor),
        detector);
  }

  private JobStatus writeBackup(WriteBackup request, StallDetector detector) {
    Futures.awaitResult(replication.awaitVersion(request.loadVersion()));
    BackupWriter writer = new BackupWriter(store, nodeId, request);
    return new JobStatus(true, detector.callWithShortWaits(writer::writePartitions), 0, 0);
  }

  private Acknowledgement checkErasedColumns(CheckErasedColumns request) {
    store
        .getReplicaStates()
        .forEach(
            (partitionIndex, state) ->
                store
                    .findErasedColumns(partitionIndex, state.contentId())
                    .forEach((tableId, indexes) -> checkNotErased(request, tableId, indexes)));
    return new Acknowledgement();
  }

  private static void checkNotErased(
      CheckErasedColumns request, int tableId, Set<Integer> erasedIndexes) {
    for (int index : erasedIndexes) {
      String description = request.columnDescriptions().getOrDefault(tableId, Map.of()).get(index);
      if (description != null) {
        throw new SqlException(
            SqlState.DATA_CORRUPTED,
            "the backup lacks values of %s, which was dropped and purged while it was written"
                .formatted(description));
      }
    }
  }

  private ReadStatistics.Response readStatistics(ReadStatistics request) {
    Map<Integer, PartitionStatistics> statistics = new TreeMap<>();
    request
        .contentIds()
        .forEach(
            (partitionIndex, contentId) ->
                store
                    .findSnapshot(partitionIndex, contentId)
                    .ifPresent(
                        snapshot -> statistics.put(partitionIndex, snapshot.getStatistics())));
    return new ReadStatistics.Response(statistics);
  }

  private MeasureStatistics.Response measureStatistics(MeasureStatistics request) {
    Map<Integer, PartitionEntry> entries = new TreeMap<>();
    request
        .contentIds()
        .forEach(
            (index, contentId) ->
                store
                    .measureStatistics(index, contentId)
                    .ifPresent(
                        measured -> entries.put(index, new PartitionEntry(contentId, measured))));
    return new MeasureStatistics.Response(entries);
  }

  private JobStatus purgeReplicas(PurgeReplicas request) {
    while (true) {
      awaitSettledReplicas(request);
      staging.discardTransfers(Futures.awaitResult(replication.readAssignment())::isBatchReleased);
      long importRevision = store.getImportRevision();
      if (Objects.equals(request.purgedImportRevision(), importRevision)
          || store.purgeReplicas(request.loadVersion(), request.droppedColumns())) {
        return new JobStatus(true, List.of(), importRevision, 0);
      }
    }
  }

  private void awaitSettledReplicas(PurgeReplicas request) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!Futures.awaitResult(
        replication.checkSettled(request.revision(), request.loadVersion()))) {
      if (request.precedesRemoval() && hasRetainedDeltas()) {
        stopwatch.reset().start();
      }
      if (executor.isShutdown() || stopwatch.elapsed().compareTo(SETTLE_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the node is still catching up after %d s".formatted(SETTLE_TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  /** The nodes of a large write have its only copies until its transaction ends. */
  private boolean hasRetainedDeltas() {
    return !Collections.disjoint(
        store.listStagingIds(),
        Futures.awaitResult(replication.readAssignment()).retainedStagingIds());
  }
}
