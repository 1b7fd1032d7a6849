package dev.cohash.dispatch.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.simulation.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Attempts on two bucketed partitions, whose executions reserve memory. */
class LocalAttemptTest {
  private static final long POOL_BYTES = 100 << 20;
  private static final PartitionSet PARTITIONS = PartitionSet.fromIndexes(0, 1);

  private final Simulation simulation = new Simulation(1);
  private final FakeBackend backend = new FakeBackend();
  private final TaskRegistry tasks =
      new TaskRegistry(
          backend,
          new CoreScheduler(4, backend.pool, simulation),
          simulation,
          (_, results, _) ->
              CompletableFuture.completedFuture(
                  PartialResult.combineResults(results, backend.createRows(), null)));

  /** Each bucket takes a millisecond. */
  private final class FakeBackend implements QueryBackend, QueryBackend.Replica {
    final MemoryPool pool = new MemoryPool(POOL_BYTES);
    long executionBytes;
    long oversizedTaskId = -1;
    int resultBytes;
    int bucketCount;
    boolean isConverted = true;
    final List<MemoryAccount> reservations = new ArrayList<>();
    IntPredicate hasPartition = _ -> true;

    @Override
    public Optional<Replica> findReplica(int partitionIndex, long contentId) {
      return hasPartition.test(partitionIndex) ? Optional.of(this) : Optional.empty();
    }

    @Override
    public CompletableFuture<?> awaitVersion(long loadVersion) {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public PreparedTask prepareTask(Task task, Replica replicated, MemoryAccount memory) {
      reservations.add(memory);
      AtomicInteger openCount = new AtomicInteger();
      long workerBytes = task.id() == oversizedTaskId ? 2 * POOL_BYTES : executionBytes;
      return (worker, _) -> {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        // Like the engine, an execution reuses the buffers of one that has ended.
        simulation.execute(
            () ->
                startExecution(worker, memory, openCount.incrementAndGet() * workerBytes, result));
        return result.whenComplete((_, _) -> openCount.decrementAndGet());
      };
    }

    /** Like the engine, waits for memory unless {@code requiredBytes} can never fit. */
    private void startExecution(
        Worker worker, MemoryAccount memory, long requiredBytes, CompletableFuture<byte[]> result) {
      if (memory.tryReserveBytes(Math.max(0, requiredBytes - memory.getReservedBytes()))) {
        runBucket(worker, worker.startUnit() != null, result);
      } else if (requiredBytes > POOL_BYTES) {
        result.completeExceptionally(MemoryPool.createLimitError("out of memory"));
      } else {
        simulation.scheduleTask(
            ofMillis(1), () -> startExecution(worker, memory, requiredBytes, result));
      }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void runBucket(Worker worker, boolean hasBucket, CompletableFuture<byte[]> result) {
      if (!hasBucket) {
        result.complete(createRows());
        return;
      }
      bucketCount++;
      simulation.scheduleTask(
          ofMillis(1),
          () ->
              worker
                  .finishStep()
                  .thenRunAsync(
                      () ->
                          runBucket(
                              worker,
                              worker.continueUnit() != null || worker.startUnit() != null,
                              result),
                      simulation));
    }

    private byte[] createRows() {
      byte[] rows = Batch.fromRows(List.of(), List.of()).toBytes();
      return Arrays.copyOf(rows, rows.length + resultBytes);
    }

    @Override
    public CompletableFuture<byte[]> mergeResults(
        Task task, List<byte[]> results, BooleanSupplier cancellation) {
      return CompletableFuture.completedFuture(createRows());
    }

    @Override
    public CompletableFuture<GroupSample> mergeSamples(
        Task task, List<byte[]> results, List<GroupSample> samples) {
      throw new UnsupportedOperationException("no result is held");
    }

    @Override
    public CompletableFuture<byte[]> mergeRange(Worker worker, RangeMerge merge) {
      throw new UnsupportedOperationException("no result is held");
    }

    @Override
    public int getCoreCount() {
      return 4;
    }

    @Override
    public MemoryPool getMemoryPool() {
      return pool;
    }

    @Override
    public long getRowCount() {
      return 100_000_000;
    }

    @Override
    public boolean isBucketed() {
      return isConverted;
    }

    @Override
    public boolean canComputeBuckets() {
      return !isConverted;
    }
  }

  private LocalAttempt startAttempt(long taskId, long queryId) {
    return startAttempt(taskId, queryId, false, 1);
  }

  private LocalAttempt startAttempt(
      long taskId, long queryId, boolean isReplicatedOnly, long contentId) {
    return startAttempt(taskId, queryId, isReplicatedOnly, contentId, Goal.REQUIRE_EXACT);
  }

  private LocalAttempt startAttempt(
      long taskId, long queryId, boolean isReplicatedOnly, long contentId, Goal goal) {
    SchedulingPolicy policy = new SchedulingPolicy(queryId, "analyst", goal, 1, 1);
    Task task = new Task(taskId, new byte[0], 1, 1, isReplicatedOnly, policy);
    Assignment assignment =
        new Assignment(task, ofSeconds(3).toNanos(), new long[] {contentId, contentId}, null);
    LocalAttempt attempt =
        new LocalAttempt(tasks, backend, simulation, PARTITIONS, assignment, () -> {});
    attempt.setRequired(PARTITIONS);
    return attempt;
  }

  private LocalAttempt runAttempt(long taskId, long queryId) {
    LocalAttempt attempt = startAttempt(taskId, queryId);
    simulation.runFor(ofSeconds(1));
    return attempt;
  }

  private static void assertComplete(LocalAttempt attempt) {
    assertThat(attempt.getError()).isNull();
    assertThat(
            PartitionSet.collectUnion(attempt.getResults(), PartialResult::findCompletePartitions))
        .isEqualTo(PARTITIONS);
  }

  @Test
  void secondAttemptReusesTheResultsOfTheFirst() {
    runAttempt(1, 1).closeSource();
    assertComplete(runAttempt(1, 1));
    assertThat(backend.bucketCount).isEqualTo(256);
  }

  @Test
  void onlyFirstWaveReadsUnconvertedPartitionsByBucket() {
    backend.isConverted = false;
    assertComplete(runAttempt(1, 1));
    assertThat(backend.bucketCount).as("steps of an exact task").isEqualTo(2);

    backend.bucketCount = 0;
    LocalAttempt firstWave = startAttempt(2, 2, false, 1, Goal.FIRST_WAVE);
    simulation.runFor(ofSeconds(1));
    assertThat(backend.bucketCount).isEqualTo(8);
    assertThat(firstWave.getResults())
        .isNotEmpty()
        .allMatch(result -> result.findCompletePartitions().isEmpty());
  }

  @Test
  void cancellationStopsTheWorkersAndReleasesTheirMemory() {
    backend.executionBytes = 1 << 20;
    LocalAttempt attempt = startAttempt(1, 1);
    simulation.runFor(ofMillis(20));
    assertThat(backend.pool.getAvailableBytes()).isLessThan(POOL_BYTES);
    attempt.closeSource();
    assertThat(backend.pool.getAvailableBytes()).as("while the workers run").isLessThan(POOL_BYTES);
    int bucketCount = backend.bucketCount;
    simulation.runFor(ofSeconds(1));
    assertThat(backend.bucketCount).isEqualTo(bucketCount);
    assertThat(backend.pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
  }

  @Test
  void taskThatRunsOutOfMemoryRestartsWithOneWorker() {
    backend.executionBytes = POOL_BYTES / 10 * 6;
    assertComplete(runAttempt(1, 1));
    assertThat(backend.pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
  }

  @Test
  void estimateWhoseBuffersFillTheMemoryRestartsAndCountsEachBucketOnce() {
    LocalAttempt attempt = startAttempt(1, 1, false, 1, Goal.ESTIMATE);
    simulation.runFor(ofMillis(10));
    assertThat(backend.reservations.getFirst().tryReserveBytes(POOL_BYTES / 10 * 9)).isTrue();
    simulation.runFor(ofSeconds(1));

    assertThat(backend.reservations).hasSize(2);
    assertComplete(attempt);
    assertThat(
            attempt.getResults().stream()
                .flatMap(result -> result.units().stream())
                .mapToInt(unit -> unit.bucketCount())
                .sum())
        .isEqualTo(256);
    assertThat(backend.pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
  }

  @Test
  void taskFailsIfOneWorkerDoesNotFit() {
    backend.executionBytes = 2 * POOL_BYTES;
    assertThat(runAttempt(1, 1).getError())
        .extracting(RemoteError::sqlState)
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void taskThatDoesNotFitFailsTheRunningAndLaterTasksOfOnlyItsQuery() {
    LocalAttempt sibling = startAttempt(1, 1);
    LocalAttempt otherQuery = startAttempt(2, 2);
    backend.oversizedTaskId = 3;
    runAttempt(3, 1);

    assertThat(List.of(sibling, runAttempt(4, 1)))
        .extracting(attempt -> attempt.getError().sqlState())
        .containsOnly(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertComplete(otherQuery);
  }

  @Test
  void replicatedTaskThatDoesNotFitFailsNoOtherTask() {
    backend.oversizedTaskId = 1;
    LocalAttempt replicated = startAttempt(1, 1, true, 1);

    assertComplete(runAttempt(2, 1));
    assertThat(replicated.getError()).isNotNull();
  }

  @Test
  void keptResultsAreChargedUntilTheyExpire() {
    backend.resultBytes = 1 << 20;
    runAttempt(1, 1).closeSource();
    assertThat(backend.pool.getAvailableBytes()).isLessThan(POOL_BYTES - (1 << 20));
    simulation.runFor(ofSeconds(4));
    assertThat(backend.pool.getAvailableBytes()).isEqualTo(POOL_BYTES);
  }

  @Test
  void queryKeepsAVersionThatTheStoreHasDropped() {
    runAttempt(1, 1).closeSource();
    backend.hasPartition = _ -> false;
    assertComplete(runAttempt(2, 1));
    assertThat(runAttempt(3, 2).getProgress().unavailable()).isEqualTo(PARTITIONS);
  }

  @Test
  void replicatedTablesOfAnotherRoundDoNotReplaceAnAbsentPartition() {
    backend.hasPartition = partitionIndex -> partitionIndex != 0;
    startAttempt(1, 1, true, 1);
    assertThat(runAttempt(2, 1).getProgress().unavailable()).isEqualTo(PartitionSet.fromIndexes(0));
  }

  @Test
  void retainedReplicaDoesNotReplaceAnotherContentId() {
    runAttempt(1, 1);
    backend.hasPartition = _ -> false;
    LocalAttempt attempt = startAttempt(2, 1, false, 2);
    simulation.runFor(ofSeconds(1));
    assertThat(attempt.getProgress().unavailable()).isEqualTo(PARTITIONS);
  }
}
