package dev.cohash.node.query;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.rpc.query.Task;
import dev.cohash.storage.PartitionSnapshot;
import dev.cohash.storage.ReplicaStore;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes tasks with the engine on a replica store. */
public final class EngineBackend implements QueryBackend, AutoCloseable {
  /** Every worker may be at this limit at once, with heap to spare for results and loads. */
  private static final long MEMORY_LIMIT_BYTES =
      Runtime.getRuntime().maxMemory() / (Runtime.getRuntime().availableProcessors() + 4);

  /** Up to this many partitions, their rows are smaller than the moments of those rows. */
  private static final int MAX_DEFERRED_PARTITION_COUNT = 4;

  private static final int MAX_SMALL_MERGE_BYTES = 1 << 20;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ReplicaStore store;
  private final LongFunction<CompletableFuture<?>> versionWaiter;
  private final int workerCount = Runtime.getRuntime().availableProcessors();

  /** Unbounded, because the scheduler bounds it. It reuses the most recently idle thread. */
  private final ExecutorService workers = Executors.newCachedThreadPool(createThreads("query-"));

  private final ExecutorService mergeWorkers =
      Executors.newFixedThreadPool(Math.min(workerCount, 2), createThreads("merge-"));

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
  public OptionalLong findRowCount(int partitionIndex, long contentId) {
    return store
        .findSnapshot(partitionIndex, contentId)
        .map(snapshot -> OptionalLong.of(snapshot.getRowCount()))
        .orElse(OptionalLong.empty());
  }

  @Override
  public CompletableFuture<?> awaitVersion(long loadVersion) {
    return versionWaiter.apply(loadVersion);
  }

  @Override
  public Execution openExecution(Task task) {
    return new EngineExecution(task);
  }

  @Override
  public CompletableFuture<byte[]> mergeResults(Task task, List<byte[]> results) {
    long byteCount = results.stream().mapToLong(Batch::getDecodedByteCount).sum();
    return submitComputation(
        () ->
            Engine.mergeResults(
                    fragments.getUnchecked(task).decodeMergeFragment(),
                    results.stream().map(Batch::fromBytes).toList(),
                    ExecutionContext.createSerial(() -> false, MEMORY_LIMIT_BYTES))
                .toPackedBytes(),
        byteCount < MAX_SMALL_MERGE_BYTES ? smallMergeWorker : mergeWorkers);
  }

  @Override
  public int getWorkerCount() {
    return workerCount;
  }

  @Override
  public void close() {
    List.of(workers, mergeWorkers, smallMergeWorker).forEach(ExecutorService::shutdown);
  }

  private static <T> CompletableFuture<T> submitComputation(
      Supplier<T> computation, ExecutorService executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return computation.get();
          } catch (OutOfMemoryError error) {
            String message =
                "concurrent queries exhausted a data node's heap of %d bytes"
                    .formatted(Runtime.getRuntime().maxMemory());
            throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message, null, error);
          }
        },
        executor);
  }

  private PartitionSnapshot getSnapshot(int partitionIndex, long contentId) {
    return store
        .findSnapshot(partitionIndex, contentId)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.IO_ERROR,
                    "partition %d at content id %016x was dropped"
                        .formatted(partitionIndex, contentId)));
  }

  private final class EngineExecution implements Execution {
    private final Task task;

    private final Supplier<PreparedFragment> prepared;
    private final Supplier<PreparedFragment> deferred;
    private volatile boolean isCanceled;
    private volatile boolean isActive;

    EngineExecution(Task task) {
      this.task = task;
      Supplier<OptimizedFragment> fragment = Suppliers.memoize(() -> fragments.getUnchecked(task));
      prepared = Suppliers.memoize(() -> prepareFragment(fragment.get()));
      deferred =
          Suppliers.memoize(
              () ->
                  fragment.get().deferAggregation().map(this::prepareFragment).orElseGet(prepared));
    }

    private PreparedFragment prepareFragment(OptimizedFragment fragment) {
      return Engine.prepareFragment(
          fragment,
          getSnapshot(PartitionEntry.REPLICATED_PARTITION_INDEX, task.replicatedContentId()),
          ExecutionContext.createSerial(this::checkCancellation, MEMORY_LIMIT_BYTES));
    }

    private boolean checkCancellation() {
      // Writing only on a change keeps the cache line shared among the workers.
      if (!isActive) {
        isActive = true;
      }
      return isCanceled;
    }

    @Override
    public CompletableFuture<ChunkResult> executePartitions(
        int[] partitionIndexes, long[] contentIds, Duration timeSlice) {
      return submitComputation(
          () -> {
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            List<PartitionSnapshot> snapshots = new ArrayList<>();
            for (int index = 0; index < partitionIndexes.length; index++) {
              snapshots.add(getSnapshot(partitionIndexes[index], contentIds[index]));
            }
            long endNanos = System.nanoTime() + timeSlice.toNanos();
            AtomicInteger startedCount = new AtomicInteger();
            UnitSource all = UnitSource.readWholePartitions(snapshots);
            UnitSource slice =
                new UnitSource() {
                  @Override
                  public @Nullable PartitionSnapshot nextUnit() {
                    if (startedCount.get() == snapshots.size()
                        || (startedCount.get() > 0 && System.nanoTime() - endNanos > 0)) {
                      return null;
                    }
                    startedCount.incrementAndGet();
                    return all.nextUnit();
                  }

                  @Override
                  public int nextBucket() {
                    return all.nextBucket();
                  }
                };
            Supplier<PreparedFragment> fragment =
                snapshots.size() <= MAX_DEFERRED_PARTITION_COUNT ? deferred : prepared;
            Batch rows = store.readSnapshots(() -> fragment.get().execute(slice));
            return new ChunkResult(
                rows.toPackedBytes(),
                startedCount.get(),
                THREADS.getCurrentThreadCpuTime() - startCpuNanos);
          },
          workers);
    }

    @Override
    public boolean pollActivity() {
      boolean wasActive = isActive;
      isActive = false;
      return wasActive;
    }

    @Override
    public void cancelExecution() {
      isCanceled = true;
    }
  }
}
