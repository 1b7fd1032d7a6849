package dev.cohash.node.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.node.QueryBackend;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.RangePlan;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Executes tasks with the engine on a replica store. */
public final class EngineBackend implements QueryBackend, AutoCloseable {
  /** Up to this many partitions, their rows are smaller than the moments of those rows. */
  private static final int MAX_DEFERRED_PARTITION_COUNT = 4;

  private static final int MAX_SMALL_MERGE_BYTES = 1 << 20;

  /** The executions of a prepared fragment share one cancellation callback. */
  private static final ScopedValue<Worker> CURRENT_WORKER = ScopedValue.newInstance();

  private record StoredReplica(PartitionSnapshot snapshot) implements Replica {
    @Override
    public long getRowCount() {
      return snapshot.getRowCount();
    }

    @Override
    public boolean isBucketed() {
      return snapshot.isBucketed();
    }
  }

  private final ReplicaStore store;
  private final LongFunction<CompletableFuture<?>> versionWaiter;
  private final int coreCount = Runtime.getRuntime().availableProcessors();

  /** Unbounded, because the scheduler bounds it. It reuses the most recently idle thread. */
  private final ExecutorService workers = Executors.newCachedThreadPool(createThreads("query-"));

  private final ExecutorService mergeWorkers =
      Executors.newFixedThreadPool(coreCount, createThreads("merge-"));

  /** Keeps the merges of most queries from waiting for those of a large one. */
  private final ExecutorService smallMergeWorker =
      Executors.newSingleThreadExecutor(createThreads("small-merge-"));

  private final LoadingCache<Task, OptimizedFragment> fragments =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakKeys()
          .weakValues()
          .build(CacheLoader.from(task -> OptimizedFragment.fromBytes(task.fragment())));

  public EngineBackend(ReplicaStore store, LongFunction<CompletableFuture<?>> versionWaiter) {
    this.store = store;
    this.versionWaiter = versionWaiter;
  }

  private static ThreadFactory createThreads(String prefix) {
    return Thread.ofPlatform().name(prefix, 0).daemon().factory();
  }

  @Override
  public Optional<Replica> findReplica(int partitionIndex, long contentId) {
    return store.getDisputedPartitions().containsPartition(partitionIndex)
        ? Optional.empty()
        : store.findSnapshot(partitionIndex, contentId).map(StoredReplica::new);
  }

  @Override
  public CompletableFuture<?> awaitVersion(long loadVersion) {
    return versionWaiter.apply(loadVersion);
  }

  @Override
  public PreparedTask prepareTask(Task task, Replica replicated, MemoryAccount memory) {
    return new EngineTask(
        task,
        getSnapshot(replicated),
        ExecutionContext.createSerial(() -> passCheckpoint(CURRENT_WORKER.get()), memory));
  }

  @Override
  public CompletableFuture<byte[]> mergeResults(
      Task task, List<byte[]> results, BooleanSupplier cancellation) {
    long byteCount = results.stream().mapToLong(Batch::getDecodedByteCount).sum();
    return submitMerge(
        memory -> {
          new ExecutionLimits(cancellation, memory).reserveBytes(byteCount);
          OptimizedFragment fragment = fragments.getUnchecked(task);
          Batch merged =
              Engine.combineResults(
                  fragment.decodeMergeFragment(),
                  results.stream().map(Batch::fromBytes).toList(),
                  ExecutionContext.createSerial(cancellation, memory));
          return SplitBatches.encodeRows(merged, fragment.rangeKeyIndexes());
        },
        byteCount < MAX_SMALL_MERGE_BYTES ? smallMergeWorker : mergeWorkers);
  }

  @Override
  public CompletableFuture<GroupSample> mergeSamples(
      Task task, List<byte[]> results, List<GroupSample> samples) {
    return submitMerge(
        memory -> {
          return new GroupSampler(
                  fragments.getUnchecked(task).decodeMergeFragment(),
                  GroupSampler.DEFAULT_BYTE_COUNT,
                  ExecutionContext.createSerial(() -> false, memory))
              .mergeSamples(results, samples);
        },
        smallMergeWorker);
  }

  @Override
  public CompletableFuture<byte[]> mergeRange(Worker worker, RangeMerge merge) {
    return submitMerge(
        memory -> {
          ExecutionContext context =
              ExecutionContext.createSerial(() -> passCheckpoint(worker), memory);
          OutOfMemoryHandler.runSharedUpdate(worker::startUnit);
          RangePlan plan = RangePlan.fromBytes(merge.plan());
          Batch merged =
              plan.mergeRange(merge.range(), merge.results(), merge.mergedParts(), context);
          Replica replicated = merge.replicated();
          Batch rows =
              replicated == null
                  ? merged
                  : store.readSnapshots(
                      () -> plan.finishRange(merged, getSnapshot(replicated), context));
          OutOfMemoryHandler.runSharedUpdate(worker::finishStep).join();
          return rows.toPackedBytes();
        },
        workers);
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public MemoryPool getMemoryPool() {
    return MemoryPool.getProcessPool();
  }

  @Override
  public void close() {
    List.of(workers, mergeWorkers, smallMergeWorker).forEach(ExecutorService::shutdown);
  }

  /** Waits while another worker has the core; returns whether the execution is canceled. */
  private static boolean passCheckpoint(Worker worker) {
    OutOfMemoryHandler.runSharedUpdate(worker::passCheckpoint).join();
    return worker.isCanceled();
  }

  private static PartitionSnapshot getSnapshot(Replica replica) {
    return ((StoredReplica) replica).snapshot();
  }

  private static <T> CompletableFuture<T> submitComputation(
      MemoryAccount memory, Supplier<T> computation, ExecutorService executor) {
    return CompletableFuture.supplyAsync(
        () -> QueryComputation.runComputation(memory, computation), executor);
  }

  /** Gives {@code merge} a reservation of its own. */
  private <T> CompletableFuture<T> submitMerge(
      Function<MemoryAccount, T> merge, ExecutorService executor) {
    MemoryAccount memory = getMemoryPool().openAccount();
    return submitComputation(memory, () -> merge.apply(memory), executor)
        .whenComplete((_, _) -> memory.close());
  }

  private final class EngineTask implements PreparedTask {
    private final MemoryAccount memory;
    private final Supplier<OptimizedFragment> fragment;
    private final Supplier<PreparedFragment> prepared;
    private final Supplier<PreparedFragment> deferred;

    EngineTask(Task task, PartitionSnapshot replicated, ExecutionContext context) {
      memory = context.memory();
      fragment = Suppliers.memoize(() -> fragments.getUnchecked(task));
      prepared =
          Suppliers.memoize(() -> Engine.prepareFragment(fragment.get(), replicated, context));
      deferred =
          Suppliers.memoize(
              () ->
                  fragment
                      .get()
                      .deferAggregation()
                      .map(rows -> Engine.prepareFragment(rows, replicated, context))
                      .orElseGet(prepared));
    }

    @Override
    public CompletableFuture<byte[]> executeSteps(Worker worker, Map<Integer, Replica> replicas) {
      Supplier<PreparedFragment> plan =
          replicas.size() <= MAX_DEFERRED_PARTITION_COUNT ? deferred : prepared;
      UnitSource source =
          new ScheduledUnitSource(
              worker, partitionIndex -> getSnapshot(requireNonNull(replicas.get(partitionIndex))));
      return submitComputation(
          memory,
          () ->
              SplitBatches.encodeRows(
                  ScopedValue.where(CURRENT_WORKER, worker)
                      .call(() -> store.readSnapshots(() -> plan.get().execute(source))),
                  fragment.get().rangeKeyIndexes()),
          workers);
    }
  }
}
