package dev.cohash.coordinator.dispatch;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.node.query.QueryBackend;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.query.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * A node whose result has one row per partition, holding its content id. Merging concatenates, so a
 * partition that is counted twice, or at another version, is visible in the answer.
 */
final class SimulatedBackend implements QueryBackend {
  static final int WORKER_COUNT = 2;
  private static final List<DataType> TYPES = List.of(DataType.BIGINT);
  private static final long SLICE_NANOS = Duration.ofMillis(20).toNanos();

  final Set<Integer> absentPartitions = new HashSet<>();
  final Set<Integer> corruptPartitions = new HashSet<>();
  final Set<Integer> hangingPartitions = new HashSet<>();
  final Set<Integer> failingPartitions = new HashSet<>();
  ToLongFunction<Task> partitionNanos = _ -> 20_000;
  ToLongFunction<Task> mergeNanos = _ -> 1_000_000;
  long partitionRowCount = 1_000;

  /** Results are padded to this size, as if every partition had the same large set of groups. */
  int resultByteCount;

  /** The time at which this node applies the version that queries read. */
  long applyTimeNanos;

  int executionCount;
  int runningCount;
  private final EventLoop eventLoop;

  SimulatedBackend(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public OptionalLong findRowCount(int partitionIndex, long contentId) {
    return absentPartitions.contains(partitionIndex) || eventLoop.getTimeNanos() < applyTimeNanos
        ? OptionalLong.empty()
        : OptionalLong.of(partitionRowCount);
  }

  @Override
  public CompletableFuture<?> awaitVersion(long loadVersion) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    eventLoop.scheduleTask(
        Duration.ofNanos(applyTimeNanos - eventLoop.getTimeNanos()), () -> future.complete(null));
    return future;
  }

  @Override
  public Execution openExecution(Task task) {
    return new SimulatedExecution(task);
  }

  @Override
  public CompletableFuture<byte[]> mergeResults(Task task, List<byte[]> results) {
    CompletableFuture<byte[]> future = new CompletableFuture<>();
    Batch merged = Batch.concatenateBatches(TYPES, results.stream().map(Batch::fromBytes).toList());
    eventLoop.scheduleTask(
        Duration.ofNanos(mergeNanos.applyAsLong(task)),
        () -> future.complete(encodeResult(merged)));
    return future;
  }

  @Override
  public int getWorkerCount() {
    return WORKER_COUNT;
  }

  private byte[] encodeResult(Batch rows) {
    byte[] bytes = rows.toBytes();
    return Arrays.copyOf(bytes, Math.max(bytes.length, resultByteCount));
  }

  private final class SimulatedExecution implements Execution {
    private final Task task;
    private boolean isCanceled;
    private boolean isActive;

    SimulatedExecution(Task task) {
      this.task = task;
    }

    @Override
    public CompletableFuture<ChunkResult> executePartitions(
        int[] allIndexes, long[] allContentIds, Duration timeSlice) {
      long nanos = partitionNanos.applyAsLong(task);
      int partitionCount =
          Math.clamp(
              Math.ceilDiv(timeSlice.toNanos(), Math.max(1, nanos)), 1, allContentIds.length);
      int[] partitionIndexes = Arrays.stream(allIndexes).limit(partitionCount).toArray();
      long[] contentIds = Arrays.copyOf(allContentIds, partitionCount);
      executionCount += partitionCount;
      runningCount++;
      CompletableFuture<Void> work = new CompletableFuture<>();
      boolean hangs = containsAny(hangingPartitions, partitionIndexes);
      runSlice(nanos * partitionCount, hangs, work);
      return work.thenApply(
          _ -> {
            runningCount--;
            if (isCanceled) {
              throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
            } else if (containsAny(corruptPartitions, partitionIndexes)) {
              throw new SqlException(SqlState.DATA_CORRUPTED, "checksum mismatch");
            } else if (containsAny(failingPartitions, partitionIndexes)) {
              throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
            }
            List<List<Long>> rows = new ArrayList<>();
            Arrays.stream(contentIds).forEach(contentId -> rows.add(List.of(contentId)));
            return new ChunkResult(
                encodeResult(Batch.fromRows(TYPES, rows)), partitionCount, nanos * partitionCount);
          });
    }

    /** Shares the node's cores equally among its running executions. */
    private void runSlice(long remainingNanos, boolean hangs, CompletableFuture<Void> work) {
      if (isCanceled || (remainingNanos == 0 && !hangs)) {
        work.complete(null);
        return;
      }
      isActive |= !hangs;
      long sliceNanos = hangs ? 0 : Math.min(SLICE_NANOS, remainingNanos);
      long elapsedNanos = sliceNanos * Math.max(runningCount, WORKER_COUNT) / WORKER_COUNT;
      eventLoop.scheduleTask(
          Duration.ofNanos(hangs ? SLICE_NANOS : elapsedNanos),
          () -> runSlice(remainingNanos - sliceNanos, hangs, work));
    }

    private static boolean containsAny(Set<Integer> partitions, int[] partitionIndexes) {
      return Arrays.stream(partitionIndexes).anyMatch(partitions::contains);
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
