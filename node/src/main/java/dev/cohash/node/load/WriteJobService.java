package dev.cohash.node.load;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.CancelWriteJob;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the jobs of large writes, on at most half of the node's cores. */
public final class WriteJobService implements AutoCloseable {
  /** A job whose coordinator has not polled it for this long is canceled. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final long HEAP_BYTES_PER_WORKER = 192 << 20;

  private final int nodeId;
  private final Transport transport;
  private final ReplicaStore store;
  private final StagingService staging;
  private final LongFunction<CompletableFuture<?>> versionWaiter;
  private final int workerCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_WORKER,
          1,
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
  private final WriterScheduler workers =
      new WriterScheduler(workerCount, MemoryPool.getProcessPool());
  private final WriteAdmission admission = new WriteAdmission(MemoryPool.getProcessPool());
  private final Cache<Long, WriteJob> jobs =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterAccess(IDLE_TIMEOUT)
          .removalListener(
              (RemovalNotification<Long, WriteJob> removal) ->
                  requireNonNull(removal.getValue())
                      .failJob(createUnknownJobError(requireNonNull(removal.getKey()))))
          .build();

  /** {@code versionWaiter} completes when the node has applied a load version, or cannot soon. */
  public WriteJobService(
      int nodeId,
      Transport transport,
      ReplicaStore store,
      StagingService staging,
      LongFunction<CompletableFuture<?>> versionWaiter) {
    this.nodeId = nodeId;
    this.transport = transport;
    this.store = store;
    this.staging = staging;
    this.versionWaiter = versionWaiter;
    transport.registerBlockingHandler(RunWriteJob.class, this::pollJob);
    transport.registerBlockingHandler(CancelWriteJob.class, this::cancelJob);
    transport.getEventLoop().scheduleRepeatedly(IDLE_TIMEOUT.dividedBy(4), jobs::cleanUp);
  }

  /** Cancels the jobs, and returns when their workers have stopped. */
  @Override
  public void close() {
    jobs.invalidateAll();
    workers.close();
  }

  private RunWriteJob.Progress pollJob(RunWriteJob request) {
    staging.checkRecipient(request.nodeId());
    RunWriteJob.Definition definition = request.definition();
    WriteJob job =
        definition == null
            ? jobs.getIfPresent(request.jobId())
            : jobs.asMap()
                .computeIfAbsent(
                    request.jobId(), jobId -> startJob(jobId, definition, request.roleName()));
    if (job == null) {
      throw createUnknownJobError(request.jobId());
    }
    return job.awaitProgress(request.receivedPageCount(), request.acceptsPages());
  }

  private Acknowledgement cancelJob(CancelWriteJob request) {
    jobs.invalidate(request.jobId());
    staging.discardTransfer(request.jobId());
    return new Acknowledgement();
  }

  private WriteJob startJob(
      long jobId, RunWriteJob.Definition definition, @Nullable String roleName) {
    WriteJob job = new WriteJob(MemoryPool.getProcessPool(), roleName);
    var _ =
        CompletableFuture.supplyAsync(
                () -> runChargedJob(jobId, job, definition), Thread::startVirtualThread)
            .thenAccept(job::completeJob)
            .whenComplete((_, failure) -> recordFailure(job, failure));
    return job;
  }

  /** The fragment is on the heap from now on, also while the job waits for a worker. */
  private RunWriteJob.Result runChargedJob(
      long jobId, WriteJob job, RunWriteJob.Definition definition) {
    return definition.task() instanceof WriteTask.WriteRows task
        ? admission.runJob(
            job,
            task.fragment().length,
            definition.isExclusive(),
            () -> runJob(jobId, job, definition))
        : runJob(jobId, job, definition);
  }

  private RunWriteJob.Result runJob(long jobId, WriteJob job, RunWriteJob.Definition definition) {
    versionWaiter.apply(definition.loadVersion()).join();
    PartitionSnapshot replicated =
        store
            .findSnapshot(
                PartitionEntry.REPLICATED_PARTITION_INDEX,
                Objects.requireNonNullElse(definition.replicatedContentId(), 0L))
            .orElse(null);
    if (replicated == null) {
      return createResult(List.of());
    }
    List<PartitionSnapshot> partitions =
        definition.partitions().stream()
            .flatMap(
                partition ->
                    store.findSnapshot(partition.partitionIndex(), partition.contentId()).stream())
            .toList();
    return switch (definition.task()) {
      case WriteTask.WriteRows task -> {
        try (TableWriter writer =
            new TableWriter(
                job, task, replicated, new ReplicatedDeltaWriter(store, transport, task, jobId))) {
          List<PartitionSnapshot> readable =
              partitions.stream()
                  .filter(partition -> !isDisputed(partition) && !isDisputed(replicated))
                  .toList();
          yield writer.finishJob(nodeId, runWorkers(job, readable, writer::writePartition));
        }
      }
      case WriteTask.CheckDeltas task ->
          inspectDeltas(
              job,
              task.deltas(),
              partitions,
              (stagingId, contentIds) ->
                  store.inspectStep(
                      stagingId,
                      contentIds,
                      (base, step, scratch) -> {
                        job.checkNotFailed();
                        return new DeltaCheck(task, replicated, base, step, scratch).checkDeltas();
                      }));
      case WriteTask.ApplyPrivately task ->
          inspectDeltas(job, task.deltas(), partitions, this::applyPrivately);
    };
  }

  private boolean isDisputed(PartitionSnapshot partition) {
    return store.getDisputedPartitions().containsPartition(partition.getPartitionIndex());
  }

  private Map<Integer, PartitionStatistics> applyPrivately(
      long stagingId, Map<Integer, Long> contentIds) {
    store.createPrivateVersions(stagingId, contentIds);
    return Maps.transformValues(
        Maps.filterEntries(
            contentIds,
            entry ->
                store
                    .findSnapshot(
                        entry.getKey(),
                        PartitionEntry.computePrivateContentId(entry.getValue(), stagingId))
                    .isPresent()),
        _ -> PartitionStatistics.EMPTY);
  }

  /**
   * Fetches missing {@code deltas}, and passes their staging id and some content ids to {@code
   * inspector}.
   */
  private RunWriteJob.Result inspectDeltas(
      WriteJob job,
      List<DeltaRange> deltas,
      List<PartitionSnapshot> partitions,
      BiFunction<Long, Map<Integer, Long>, Map<Integer, PartitionStatistics>> inspector) {
    new DeltaCopier(store, transport).fetchMissingDeltas(deltas);
    Map<Integer, DeltaRange> ranges = Maps.uniqueIndex(deltas, DeltaRange::partitionIndex);
    Function<PartitionSnapshot, Long> stagingIds =
        partition -> requireNonNull(ranges.get(partition.getPartitionIndex())).stagingId();
    List<List<PartitionSnapshot>> shares =
        partitions.stream().collect(Collectors.groupingBy(stagingIds)).values().stream()
            .flatMap(
                group -> Lists.partition(group, Math.ceilDiv(group.size(), workerCount)).stream())
            .toList();
    List<Map<Integer, PartitionStatistics>> results =
        runWorkers(
            job,
            shares,
            share ->
                inspector.apply(
                    stagingIds.apply(share.getFirst()),
                    share.stream()
                        .collect(
                            Collectors.toMap(
                                PartitionSnapshot::getPartitionIndex,
                                PartitionSnapshot::getContentId))));
    return createResult(
        results.stream()
            .flatMap(result -> result.entrySet().stream())
            .map(entry -> RunWriteJob.Receipt.createEmpty(entry.getKey(), entry.getValue()))
            .toList());
  }

  /**
   * Applies {@code work} to each item, and returns or fails once no worker of the job is running.
   */
  private <T, R> List<R> runWorkers(WriteJob job, List<T> items, Function<T, R> work) {
    List<CompletableFuture<R>> results = new ArrayList<>();
    try {
      for (T item : items) {
        results.add(
            workers
                .startWorker(job, () -> store.readSnapshots(() -> work.apply(item)))
                .whenComplete((_, failure) -> recordFailure(job, failure)));
      }
    } finally {
      results.forEach(result -> result.handle((_, _) -> true).join());
    }
    job.checkNotFailed();
    return results.stream().map(CompletableFuture::join).toList();
  }

  private static void recordFailure(WriteJob job, @Nullable Throwable failure) {
    if (failure == null) {
      return;
    }
    if (failure.getCause() instanceof SqlException cause) {
      job.failJob(cause);
    } else {
      LoggerFactory.getLogger(WriteJobService.class).error("A write job failed", failure);
      job.failJob(new SqlException(SqlState.INTERNAL_ERROR, failure.toString(), null, failure));
    }
  }

  private static RunWriteJob.Result createResult(List<RunWriteJob.Receipt> receipts) {
    return new RunWriteJob.Result(receipts, List.of(), KeyRanges.EMPTY, KeyRanges.EMPTY);
  }

  private static SqlException createUnknownJobError(long jobId) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "write job %d was canceled, or the node has restarted".formatted(jobId));
  }
}
