package dev.cohash.node.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.exchange.ConsumeRange;
import dev.cohash.dispatch.exchange.ExchangeEndpoint;
import dev.cohash.dispatch.node.QueryBackend;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.GroupSampler;
import dev.cohash.engine.OptimizedFragment;
import dev.cohash.engine.PreparedFragment;
import dev.cohash.engine.RangePlan;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.engine.profile.OperatorProfile;
import dev.cohash.engine.profile.OperatorProfiler;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.node.load.WriteService;
import dev.cohash.rpc.Receipts;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.spill.SpillSpace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes tasks with the engine on a replica store. */
public final class EngineBackend implements QueryBackend, AutoCloseable {
  /** Up to this many partitions, their rows are smaller than the moments of those rows. */
  private static final int MAX_DEFERRED_PARTITION_COUNT = 4;

  private static final int MAX_SMALL_MERGE_BYTES = 1 << 20;

  /** Decoding a smaller fragment again costs less than the weak references of the cache. */
  private static final int MIN_SHARED_FRAGMENT_BYTES = 64 << 10;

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

    @Override
    public boolean canComputeBuckets() {
      return snapshot.canComputeBuckets();
    }
  }

  private final ReplicaStore store;
  private final @Nullable ExchangeEndpoint exchanges;
  private final @Nullable WriteService writes;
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

  /** Creates a backend that has no sinks. */
  public EngineBackend(ReplicaStore store, LongFunction<CompletableFuture<?>> versionWaiter) {
    this(store, versionWaiter, null, null);
  }

  public EngineBackend(
      ReplicaStore store,
      LongFunction<CompletableFuture<?>> versionWaiter,
      @Nullable ExchangeEndpoint exchanges,
      @Nullable WriteService writes) {
    this.writes = writes;
    this.exchanges = exchanges;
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
        ExecutionContext.createSerial(() -> passCheckpoint(CURRENT_WORKER.get()), memory)
            .withProfiler(OperatorProfiler.createProfiler(task.profilesOperators())));
  }

  @Override
  public CompletableFuture<byte[]> mergeResults(
      Task task, List<byte[]> results, BooleanSupplier cancellation) {
    long byteCount = results.stream().mapToLong(Batch::getDecodedByteCount).sum();
    return submitMerge(
        task.policy().user(),
        memory -> {
          new ExecutionLimits(cancellation, memory).reserveBytes(byteCount);
          List<Batch> inputs = results.stream().map(Batch::fromBytes).toList();
          if (task.isWrite()) {
            return Batch.concatenateBatches(inputs.getFirst().types(), inputs).toPackedBytes();
          }
          OptimizedFragment fragment = decodeFragment(task);
          Batch merged =
              Engine.combineResults(
                  fragment.decodeMergeFragment(),
                  inputs,
                  ExecutionContext.createSerial(cancellation, memory));
          return SplitBatches.encodeRows(merged, fragment.rangeKeyIndexes());
        },
        byteCount < MAX_SMALL_MERGE_BYTES ? smallMergeWorker : mergeWorkers);
  }

  @Override
  public CompletableFuture<GroupSample> mergeSamples(
      Task task, List<byte[]> results, List<GroupSample> samples) {
    return submitMerge(
        task.policy().user(),
        memory -> {
          return new GroupSampler(
                  decodeFragment(task).decodeMergeFragment(),
                  GroupSampler.DEFAULT_BYTE_COUNT,
                  ExecutionContext.createSerial(() -> false, memory))
              .mergeSamples(results, samples);
        },
        smallMergeWorker);
  }

  @Override
  public CompletableFuture<byte[]> mergeRange(Worker worker, RangeMerge merge) {
    return submitMerge(
        worker.getRoleName(),
        memory -> {
          ExecutionContext context =
              ExecutionContext.createSerial(() -> passCheckpoint(worker), memory);
          OutOfMemoryHandler.runSharedUpdate(worker::startUnit);
          RangePlan plan = RangePlan.fromBytes(merge.plan());
          Replica replicated = merge.replicated();
          byte[] rows;
          if (replicated == null) {
            rows = plan.mergePart(merge.range(), merge.results(), merge.mergedParts(), context);
          } else {
            Batch merged =
                plan.mergeRange(merge.range(), merge.results(), merge.mergedParts(), context);
            rows =
                store
                    .readSnapshots(() -> plan.finishRange(merged, getSnapshot(replicated), context))
                    .toPackedBytes();
          }
          OutOfMemoryHandler.runSharedUpdate(worker::finishStep).join();
          return rows;
        },
        workers);
  }

  /**
   * Executes {@code request} over {@code ranges} as the only step of {@code worker}.
   *
   * @param replicated null if this node lacks the replicated tables of the task
   * @param pageConsumer receives the pages of a large result, whose returned batch is then empty
   */
  CompletableFuture<byte[]> consumeRange(
      Worker worker,
      ConsumeRange request,
      List<EncodedRows> ranges,
      @Nullable Replica replicated,
      MemoryAccount jobMemory,
      SpillSpace spillSpace,
      Consumer<byte[]> pageConsumer,
      OperatorProfiler profiler) {
    Task task = request.task();
    MemoryAccount memory = jobMemory.openChild();
    ExecutionContext context =
        ExecutionContext.createSerial(() -> passCheckpoint(worker), memory).withProfiler(profiler);
    Supplier<byte[]> computation =
        () -> {
          OutOfMemoryHandler.runSharedUpdate(worker::startUnit);
          OptimizedFragment fragment = decodeFragment(task);
          if (replicated == null && !fragment.tablesById().isEmpty()) {
            throw new SqlException(
                SqlState.CONNECTION_FAILURE,
                "the node lacks the replicated tables of load version " + task.loadVersion());
          }
          PartitionSnapshot tables =
              replicated == null
                  ? PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX)
                  : getSnapshot(replicated);
          Batch rows =
              collectRows(
                  fragment.decodePlan().getOutputs(),
                  fragment.sink(),
                  (types, limits) ->
                      new PageWriter(types, request.holdsResult(), limits, pageConsumer),
                  context,
                  consumer ->
                      Engine.streamRanges(fragment, ranges, tables, context, spillSpace, consumer));
          OutOfMemoryHandler.runSharedUpdate(worker::finishStep).join();
          return rows.toPackedBytes();
        };
    return submitComputation(memory, () -> worker.getWorkCounter().runCounted(computation), workers)
        .whenComplete((_, _) -> memory.close());
  }

  /** Returns the rows of {@code producer}, or their receipt if {@code sink} is not null. */
  private Batch collectRows(
      List<Variable> outputs,
      @Nullable ExchangeSink sink,
      BiFunction<List<DataType>, ExecutionLimits, ResultWriter> rowWriterFactory,
      ExecutionContext context,
      Consumer<ChunkConsumer> producer) {
    try (ExecutionLimits limits = new ExecutionLimits(context.cancellation(), context.memory())) {
      ResultWriter writer =
          sink == null
              ? rowWriterFactory.apply(Layouts.getTypes(outputs), limits)
              : new SinkWriter(requireNonNull(exchanges), sink, outputs, limits);
      return store.readSnapshots(
          () -> {
            producer.accept(writer);
            return writer.finishWriter();
          });
    }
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

  private OptimizedFragment decodeFragment(Task task) {
    return task.fragment().length < MIN_SHARED_FRAGMENT_BYTES
        ? OptimizedFragment.fromBytes(task.fragment())
        : fragments.getUnchecked(task);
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
      String roleName, Function<MemoryAccount, T> merge, ExecutorService executor) {
    MemoryAccount memory = getMemoryPool().openAccount(roleName, () -> {});
    return submitComputation(memory, () -> merge.apply(memory), executor)
        .whenComplete((_, _) -> memory.close());
  }

  /** The parts of a fragment that every execution reads. */
  private record Output(@Nullable ExchangeSink sink, List<Integer> rangeKeyIndexes) {
    Output(OptimizedFragment fragment) {
      this(fragment.sink(), fragment.rangeKeyIndexes());
    }
  }

  private final class EngineTask implements PreparedTask {
    private final ExecutionContext context;
    private final MemoryAccount memory;
    private final Supplier<Output> output;
    private final Supplier<PreparedFragment> prepared;
    private final Supplier<PreparedFragment> deferred;
    private final WriteService.@Nullable PreparedWrite write;

    EngineTask(Task task, PartitionSnapshot replicated, ExecutionContext context) {
      this.context = context;
      memory = context.memory();
      // A large fragment is not kept, since it is an uncharged copy of the task's broadcast rows.
      Supplier<OptimizedFragment> fragment =
          task.fragment().length < MIN_SHARED_FRAGMENT_BYTES
              ? Suppliers.memoize(() -> decodeFragment(task))
              : () -> decodeFragment(task);
      output = Suppliers.memoize(() -> new Output(fragment.get()));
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
      write =
          task.write() == null
              ? null
              : requireNonNull(writes).prepareWrite(task.write(), replicated, prepared, context);
    }

    @Override
    public CompletableFuture<byte[]> executeSteps(Worker worker, Map<Integer, Replica> replicas) {
      ScheduledUnitSource source =
          new ScheduledUnitSource(
              worker, partitionIndex -> getSnapshot(requireNonNull(replicas.get(partitionIndex))));
      Supplier<byte[]> execution =
          write == null ? () -> computeRows(source, replicas.size()) : () -> runWriter(source);
      return submitComputation(
          memory,
          () ->
              ScopedValue.where(CURRENT_WORKER, worker)
                  .call(() -> worker.getWorkCounter().runCounted(execution)),
          workers);
    }

    private byte[] computeRows(UnitSource source, int partitionCount) {
      Supplier<PreparedFragment> plan =
          partitionCount <= MAX_DEFERRED_PARTITION_COUNT ? deferred : prepared;
      List<Integer> rangeKeyIndexes = output.get().rangeKeyIndexes();
      return SplitBatches.encodeRows(executePlan(plan.get(), source), rangeKeyIndexes);
    }

    private byte[] runWriter(UnitSource source) {
      WriteReceipt receipt =
          store.readSnapshots(() -> requireNonNull(write).runWriter(source::nextUnit));
      return Receipts.encodeReceipt(receipt, WriteReceipt.class).toPackedBytes();
    }

    @Override
    public List<OperatorProfile> listOperators() {
      return context.profiler().listProfiles();
    }

    private Batch executePlan(PreparedFragment plan, UnitSource source) {
      return collectRows(
          plan.getOutputs(),
          output.get().sink(),
          ResultWriter::createBatchWriter,
          context,
          consumer -> plan.streamRows(source, consumer));
    }
  }
}
