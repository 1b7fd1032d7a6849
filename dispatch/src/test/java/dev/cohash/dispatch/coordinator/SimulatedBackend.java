package dev.cohash.dispatch.coordinator;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.node.QueryBackend;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.RangePlan;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node whose result has one row per step, holding its content id and bucket index. Merging
 * concatenates, so a step that is counted twice, or at another version, is visible in the answer.
 */
final class SimulatedBackend implements QueryBackend {
  static final int DEFAULT_CORE_COUNT = 2;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final long CHECKPOINT_NANOS = Duration.ofMillis(10).toNanos();

  final Set<Integer> absentPartitions = new HashSet<>();
  final Set<Integer> corruptPartitions = new HashSet<>();
  final Set<Integer> hangingPartitions = new HashSet<>();
  final Set<Integer> failingPartitions = new HashSet<>();

  /** Steps that never finish, although they pass checkpoints. */
  final Set<Step> runawaySteps = new HashSet<>();

  /** The cost of a whole partition, or of one bucket if {@link #isBucketed}. */
  ToLongFunction<Task> stepNanos = _ -> 20_000;

  ToLongFunction<Task> mergeNanos = _ -> 1_000_000;
  IntUnaryOperator costFactor = _ -> 1;
  long partitionRowCount = 1_000;
  boolean isBucketed;

  /** Results are padded to this size, as if every partition had the same large set of groups. */
  int resultByteCount;

  /** If not null, results have these groups instead of one row per step. */
  @Nullable SimulatedGroups groups;

  /** If not null, it converts the rows of each execution to its result. */
  @Nullable BiFunction<Task, Batch, CompletableFuture<Batch>> sink;

  long rangeNanos = 1_000_000;

  /** The time at which this node applies the version that queries read. */
  long applyTimeNanos;

  int executedStepCount;

  /** The executions that have started and not ended, whether or not they have a core. */
  int runningCount;

  private final EventLoop eventLoop;
  private final int coreCount;
  private final MemoryPool pool = new MemoryPool(1L << 32);

  private record SimulatedReplica(long contentId, long rowCount, boolean isBucketed)
      implements Replica {
    @Override
    public long getRowCount() {
      return rowCount;
    }
  }

  SimulatedBackend(EventLoop eventLoop, int coreCount) {
    this.eventLoop = eventLoop;
    this.coreCount = coreCount;
  }

  @Override
  public Optional<Replica> findReplica(int partitionIndex, long contentId) {
    return absentPartitions.contains(partitionIndex) || eventLoop.getTimeNanos() < applyTimeNanos
        ? Optional.empty()
        : Optional.of(new SimulatedReplica(contentId, partitionRowCount, isBucketed));
  }

  @Override
  public CompletableFuture<?> awaitVersion(long loadVersion) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    eventLoop.scheduleTask(
        Duration.ofNanos(applyTimeNanos - eventLoop.getTimeNanos()), () -> future.complete(null));
    return future;
  }

  @Override
  public PreparedTask prepareTask(Task task, Replica replicated, MemoryAccount memory) {
    return (worker, replicas) -> {
      SimulatedExecution execution = new SimulatedExecution(task, worker, replicas);
      runningCount++;
      eventLoop.execute(() -> execution.startStep(worker.startUnit()));
      return execution.result.whenComplete((_, _) -> runningCount--);
    };
  }

  @Override
  public CompletableFuture<byte[]> mergeResults(
      Task task, List<byte[]> results, BooleanSupplier cancellation) {
    CompletableFuture<byte[]> future = new CompletableFuture<>();
    List<Batch> batches = results.stream().map(Batch::fromBytes).toList();
    Batch merged = Batch.concatenateBatches(batches.getFirst().types(), batches);
    eventLoop.scheduleTask(
        Duration.ofNanos(mergeNanos.applyAsLong(task)),
        () -> future.complete(encodeResult(merged)));
    return future;
  }

  @Override
  public CompletableFuture<GroupSample> mergeSamples(
      Task task, List<byte[]> results, List<GroupSample> samples) {
    return CompletableFuture.completedFuture(
        SimulatedGroups.SAMPLER.mergeSamples(results, samples));
  }

  @Override
  public CompletableFuture<byte[]> mergeRange(Worker worker, RangeMerge merge) {
    worker.startUnit();
    ExecutionContext context = ExecutionContext.createSerial(() -> false, Long.MAX_VALUE);
    return Futures.createDelay(eventLoop, Duration.ofNanos(rangeNanos))
        .thenCompose(_ -> worker.finishStep())
        .thenApplyAsync(
            _ ->
                RangePlan.fromBytes(merge.plan())
                    .mergeRange(merge.range(), merge.results(), merge.mergedParts(), context)
                    .toBytes(),
            eventLoop);
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public MemoryPool getMemoryPool() {
    return pool;
  }

  private byte[] encodeResult(Batch rows) {
    if (groups != null) {
      return groups.encodeRows(rows);
    }
    byte[] bytes = rows.toBytes();
    return Arrays.copyOf(bytes, Math.max(bytes.length, resultByteCount));
  }

  /** Calls its worker as the engine does. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private final class SimulatedExecution {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final Task task;
    private final Worker worker;
    private final Map<Integer, Replica> replicas;
    private final List<List<Long>> rows = new ArrayList<>();

    SimulatedExecution(Task task, Worker worker, Map<Integer, Replica> replicas) {
      this.task = task;
      this.worker = worker;
      this.replicas = replicas;
    }

    void startStep(@Nullable Step step) {
      if (step == null && sink != null) {
        CompletableFuture.completedFuture(sink)
            .thenCompose(writer -> writer.apply(task, Batch.fromRows(TYPES, rows)))
            .handle(
                (receipt, error) ->
                    error == null
                        ? result.complete(receipt.toBytes())
                        : result.completeExceptionally(error));
      } else if (step == null) {
        result.complete(
            encodeResult(
                groups == null ? Batch.fromRows(TYPES, rows) : SimulatedGroups.createRows(rows)));
      } else {
        executedStepCount++;
        runStep(
            step,
            runawaySteps.contains(step)
                ? Long.MAX_VALUE
                : costFactor.applyAsInt(step.partitionIndex()) * stepNanos.applyAsLong(task));
      }
    }

    private void runStep(Step step, long remainingNanos) {
      if (worker.isCanceled()) {
        result.completeExceptionally(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
      } else if (hangingPartitions.contains(step.partitionIndex())) {
        runAfter(CHECKPOINT_NANOS, () -> runStep(step, remainingNanos));
      } else if (remainingNanos > CHECKPOINT_NANOS) {
        runAfter(
            CHECKPOINT_NANOS,
            () ->
                runWhenDone(
                    worker.passCheckpoint(),
                    () -> runStep(step, remainingNanos - CHECKPOINT_NANOS)));
      } else {
        runAfter(remainingNanos, () -> finishStep(step));
      }
    }

    private void finishStep(Step step) {
      if (corruptPartitions.contains(step.partitionIndex())) {
        result.completeExceptionally(new SqlException(SqlState.DATA_CORRUPTED, "bad checksum"));
      } else if (failingPartitions.contains(step.partitionIndex())) {
        result.completeExceptionally(
            new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero"));
      } else {
        SimulatedReplica replica = (SimulatedReplica) replicas.get(step.partitionIndex());
        rows.add(List.of(replica.contentId(), (long) step.bucketIndex()));
        runWhenDone(
            worker.finishStep(),
            () -> {
              Step next = worker.continueUnit();
              startStep(next != null ? next : worker.startUnit());
            });
      }
    }

    private void runAfter(long delayNanos, Runnable action) {
      eventLoop.scheduleTask(Duration.ofNanos(delayNanos), action);
    }

    private void runWhenDone(CompletableFuture<Void> future, Runnable action) {
      if (future.isDone()) {
        action.run();
      } else {
        future.thenRun(() -> eventLoop.execute(action));
      }
    }
  }
}
