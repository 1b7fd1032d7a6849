package dev.cohash.dispatch.scheduler;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node with four cores, in simulated time. */
class CoreSchedulerTest {
  private static final int CORE_COUNT = 4;
  private static final long POOL_BYTES = 1 << 20;
  private static final Duration CHECKPOINT_INTERVAL = ofMillis(1);
  private static final byte[] NO_ROWS = Batch.fromRows(List.of(), List.of()).toBytes();
  private static final byte[] LARGE_ROWS =
      Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("x".repeat((int) POOL_BYTES / 8))))
          .toBytes();

  private final Simulation simulation = new Simulation(1);
  private final MemoryPool pool = new MemoryPool(POOL_BYTES);
  private final CoreScheduler scheduler = new CoreScheduler(CORE_COUNT, pool, simulation);
  private long nextQueryId;

  /** One partition whose buckets each take {@code bucketMillis}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private final class Scan {
    final Job job;
    final StepQueue queue;
    final List<Integer> finishedBuckets = new ArrayList<>();
    private final int bucketMillis;
    int usedMillis;
    int workerCount;
    long endMillis = -1;
    byte[] resultRows = NO_ROWS;

    Scan(String user, Goal goal, int bucketMillis, Duration timeout) {
      this.bucketMillis = bucketMillis;
      long nowNanos = simulation.getTimeNanos();
      job =
          scheduler.createJob(
              new SchedulingPolicy(0, user, goal, SchedulingPolicy.SAMPLE_FRACTION, 1),
              new RoundBudget(nowNanos, nowNanos + timeout.toNanos()));
      queue = addPartition();
      queue.getCompletion().thenRun(() -> endMillis = simulation.getTimeNanos() / 1_000_000);
    }

    StepQueue addPartition() {
      StepQueue added = StepQueue.fromBuckets(0, nextQueryId++, this::startWorker);
      scheduler.addQueue(job, added);
      simulation.execute(scheduler::assignCores);
      return added;
    }

    void fillMemory() {
      scheduler.openAccount(job).tryReserveBytes(POOL_BYTES / 10 * 9);
    }

    private CompletableFuture<byte[]> startWorker(Worker worker) {
      workerCount++;
      CompletableFuture<byte[]> result = new CompletableFuture<>();
      simulation.execute(() -> runStep(worker, worker.startUnit(), bucketMillis, result));
      return result;
    }

    private void runStep(
        Worker worker, @Nullable Step step, int remainingMillis, CompletableFuture<byte[]> result) {
      if (step == null || worker.isCanceled()) {
        result.complete(resultRows);
      } else if (remainingMillis > 0) {
        usedMillis++;
        simulation.scheduleTask(
            CHECKPOINT_INTERVAL,
            () ->
                worker
                    .passCheckpoint()
                    .thenRunAsync(
                        () -> runStep(worker, step, remainingMillis - 1, result), simulation));
      } else {
        finishedBuckets.add(step.bucketIndex());
        worker
            .finishStep()
            .thenRunAsync(
                () -> {
                  Step next = worker.continueUnit();
                  runStep(worker, next != null ? next : worker.startUnit(), bucketMillis, result);
                },
                simulation);
      }
    }

    int getCountedBucketCount() {
      return countBuckets(queue);
    }
  }

  private static int countBuckets(StepQueue queue) {
    return queue.getCompletion().resultNow().stream()
        .flatMap(result -> result.units().stream())
        .mapToInt(unit -> unit.bucketCount())
        .sum();
  }

  private Scan startScan(Goal goal, int bucketMillis) {
    return new Scan("analyst", goal, bucketMillis, ofSeconds(2));
  }

  @Test
  void lookupThatIsPreemptedInItsOnlyStepKeepsItsPrecedence() {
    for (int roleIndex = 0; roleIndex < 12; roleIndex++) {
      var _ = new Scan("analyst" + roleIndex, Goal.REQUIRE_EXACT, 1_000, Duration.ofMinutes(10));
    }
    Scan lookup = new Scan("dashboard", Goal.REQUIRE_EXACT, 40, ofSeconds(3));
    scheduler.cancelQueue(lookup.job, lookup.queue);
    StepQueue onlyStep = StepQueue.fromPartitions(new int[] {0}, lookup::startWorker);
    scheduler.addQueue(lookup.job, onlyStep);

    simulation.runFor(ofSeconds(1));

    assertThat(onlyStep.getCompletion()).isCompleted();
  }

  @Test
  void readsEveryBucketOnceInAnOrderThatDependsOnTheQuery() {
    Scan first = startScan(Goal.ESTIMATE, 2);
    Scan second = startScan(Goal.ESTIMATE, 2);
    simulation.runFor(ofSeconds(1));
    assertThat(first.finishedBuckets).hasSize(Buckets.COUNT).doesNotHaveDuplicates();
    assertThat(first.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
    assertThat(second.finishedBuckets.subList(0, 16))
        .isNotEqualTo(first.finishedBuckets.subList(0, 16));
  }

  @Test
  void finishesEveryStartedBucketBeforeTheRoundEnds() {
    Scan scan = startScan(Goal.ESTIMATE, 200);
    simulation.runFor(ofSeconds(2));
    assertThat(scan.endMillis).isBetween(1_700L, 1_900L);
    assertThat(scan.usedMillis).isEqualTo(200 * scan.getCountedBucketCount());
  }

  @Test
  void reportsAStepAsOverrunningFromItsStart() {
    Scan scan = startScan(Goal.ESTIMATE, Integer.MAX_VALUE);
    simulation.runFor(ofMillis(1));
    assertThat(scheduler.getOverrunningPartitions(scan.job).getCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"analyst", "loader"})
  void writesUseIdleCoresAndYieldToAQuery(String roleName) {
    List<Scan> writes = new ArrayList<>();
    for (int index = 0; index < CORE_COUNT; index++) {
      writes.add(new Scan(roleName, Goal.REQUIRE_EXACT, 100, Duration.ofHours(1)));
      scheduler.markWrite(writes.getLast().job);
    }
    simulation.runFor(ofSeconds(1));
    assertThat(writes).allMatch(write -> write.usedMillis > 900);
    Scan query = startScan(Goal.ESTIMATE, 10);
    simulation.runFor(ofSeconds(1));

    assertThat(query.endMillis).isBetween(1_320L, 1_400L);
  }

  @Test
  void pilotOvertakesAnOlderJobAndEndsAfterItsShare() {
    startScan(Goal.PREFER_EXACT, 40);
    simulation.runFor(ofSeconds(1));
    Scan pilot = startScan(Goal.PILOT, 10);
    simulation.runFor(ofMillis(100));

    assertThat(pilot.getCountedBucketCount()).isEqualTo(4);
  }

  @Test
  void usefulSharesPrecedeTheCompletionOfACheaperJob() {
    Scan cheap = startScan(Goal.ESTIMATE, 30);
    Scan half = startScan(new Goal(false, 0.5, 1), 90);
    simulation.runFor(ofSeconds(2));

    assertThat(half.getCountedBucketCount()).isBetween(64, 80);
    assertThat(cheap.getCountedBucketCount()).isBetween(8, 64);
  }

  @Test
  void exactJobContinuesUntilItIsCanceled() {
    Scan scan = startScan(Goal.REQUIRE_EXACT, 200);
    simulation.runFor(ofSeconds(3));
    scheduler.cancelQueue(scan.job, scan.queue);
    int usedMillis = scan.usedMillis;
    simulation.runFor(ofSeconds(1));
    assertThat(scan.queue.getCompletion()).isNotDone();
    assertThat(scan.usedMillis).isEqualTo(usedMillis).isGreaterThan(11_000);
  }

  @Test
  void completesAJobThatASampleCannotAnswerAndSamplesTheOther() {
    Scan aggregate = startScan(Goal.ESTIMATE, 35);
    Scan listing = startScan(Goal.PREFER_EXACT, 45);
    simulation.runFor(ofSeconds(2));
    assertThat(listing.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
    assertThat(aggregate.getCountedBucketCount()).isBetween(Buckets.COUNT / 16, Buckets.COUNT / 2);
  }

  @Test
  void runawayBucketsYieldTheirCoresAtCheckpoints() {
    for (int index = 0; index < 2 * CORE_COUNT; index++) {
      new Scan("heavy", Goal.PREFER_EXACT, Integer.MAX_VALUE, ofSeconds(60));
    }
    simulation.runFor(ofSeconds(5));
    Scan light = startScan(Goal.ESTIMATE, 2);
    simulation.runFor(ofMillis(150));
    assertThat(light.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
  }

  @Test
  void usersGetEqualSharesWhateverTheirNumberOfJobs() {
    Scan single = new Scan("single", Goal.ESTIMATE, 2_000, ofSeconds(60));
    for (int index = 0; index < 10; index++) {
      new Scan("many", Goal.PREFER_EXACT, 200, ofSeconds(60));
    }
    simulation.runFor(ofSeconds(10));
    int earlierMillis = single.usedMillis;
    simulation.runFor(ofSeconds(20));
    assertThat((single.usedMillis - earlierMillis) / 20_000.0).isBetween(1.8, 2.2);
  }

  @Test
  void mergeTakesTheCoreOfAWorker() {
    Scan scan = startScan(Goal.REQUIRE_EXACT, 100);
    simulation.runFor(ofMillis(500));
    var _ = scheduler.chargeCore("analyst", new CompletableFuture<>());
    int earlierMillis = scan.usedMillis;
    simulation.runFor(ofSeconds(1));
    assertThat(scan.usedMillis - earlierMillis).isBetween(2_950, 3_050);
  }

  @Test
  void backlogOfMergesLeavesOneCoreToFirstSamples() {
    for (int index = 0; index < 2 * CORE_COUNT; index++) {
      var _ = scheduler.chargeCore("analyst", new CompletableFuture<>());
    }
    Scan scan = startScan(Goal.ESTIMATE, 10);
    simulation.runFor(ofMillis(50));
    assertThat(scan.usedMillis).isBetween(45, 55);
    simulation.runFor(ofSeconds(2));
    assertThat(scan.getCountedBucketCount()).isBetween(Buckets.COUNT / 16, Buckets.COUNT / 8);
  }

  @Test
  void addsNoWorkerWhileHalfOfTheMemoryIsReserved() {
    pool.openAccount().tryReserveBytes(POOL_BYTES / 2);
    Scan scan = startScan(Goal.ESTIMATE, 4);
    simulation.runFor(ofSeconds(1));
    assertThat(scan.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
    assertThat(scan.workerCount).isOne();
  }

  @Test
  void jobThatFillsTheMemoryReturnsItsSample() {
    Scan large = startScan(Goal.ESTIMATE, 20);
    Scan small = startScan(Goal.ESTIMATE, 5);
    large.resultRows = LARGE_ROWS;
    simulation.runFor(ofMillis(100));
    large.fillMemory();
    simulation.runFor(ofSeconds(1));
    assertThat(large.getCountedBucketCount()).isBetween(1, Buckets.COUNT / 4);
    assertThat(small.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
  }

  @Test
  void jobWhoseBuffersFillTheMemoryAsksForARestartWithOneWorker() {
    Scan scan = new Scan("analyst", Goal.ESTIMATE, 20, ofSeconds(60));
    simulation.runFor(ofMillis(100));
    scan.fillMemory();
    simulation.runFor(ofMillis(100));

    assertThat(scan.queue.getCompletion().exceptionNow())
        .hasFieldOrPropertyWithValue("sqlState", SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(scheduler.limitToOneWorker(scan.job)).isTrue();
  }

  @Test
  void restartedJobThatFillsTheMemoryAgainReturnsItsSampleFromOneWorker() {
    Scan large = startScan(Goal.ESTIMATE, 20);
    Scan small = startScan(Goal.ESTIMATE, 5);
    simulation.runFor(ofMillis(100));
    large.fillMemory();
    simulation.runFor(ofMillis(100));
    assertThat(large.queue.getCompletion()).isCompletedExceptionally();

    assertThat(scheduler.limitToOneWorker(large.job)).isTrue();
    large.job.memory.close();
    large.workerCount = 0;
    StepQueue restarted = large.addPartition();
    simulation.runFor(ofMillis(100));
    large.fillMemory();
    simulation.runFor(ofMillis(800));

    assertThat(large.workerCount).isEqualTo(1);
    assertThat(countBuckets(restarted)).isBetween(1, Buckets.COUNT / 4);
    assertThat(small.getCountedBucketCount()).isEqualTo(Buckets.COUNT);
    assertThat(scheduler.limitToOneWorker(large.job)).as("a second restart").isFalse();
  }

  @Test
  void jobWhoseBuffersFillTheMemoryLateInItsRoundKeepsItsSample() {
    Scan scan = startScan(Goal.ESTIMATE, 100);
    simulation.runFor(ofSeconds(1));
    scan.fillMemory();
    simulation.runFor(ofMillis(200));

    assertThat(scan.getCountedBucketCount()).isBetween(Buckets.COUNT / 4, Buckets.COUNT / 2);
  }

  @Test
  void singleWorkerThatFillsTheMemorySamplesEveryPartitionAtOnce() {
    Scan scan = new Scan("analyst", Goal.ESTIMATE, 5, ofSeconds(60));
    scan.fillMemory();
    StepQueue unstarted = scan.addPartition();
    simulation.runFor(ofSeconds(1));

    assertThat(scan.getCountedBucketCount()).isBetween(1, Buckets.COUNT / 4);
    assertThat(countBuckets(unstarted)).isBetween(1, Buckets.COUNT / 4);
  }

  @Test
  void restartReopensAJobThatItsLargeResultsHadClosed() {
    Scan scan = new Scan("analyst", Goal.ESTIMATE, 20, ofSeconds(60));
    scan.resultRows = LARGE_ROWS;
    simulation.runFor(ofMillis(100));
    scan.fillMemory();
    simulation.runFor(ofMillis(100));
    scan.job.memory.close();

    assertThat(scheduler.limitToOneWorker(scan.job)).isTrue();
    StepQueue restarted = scan.addPartition();
    simulation.runFor(ofSeconds(5));
    assertThat(countBuckets(restarted)).isEqualTo(Buckets.COUNT);
  }
}
