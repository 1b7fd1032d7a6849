package dev.cohash.dispatch.scheduler;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.scheduler.Priority.Phase;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work of one task on this node: how urgent it is, and which of its workers runs next. */
public final class Job {
  /** Jobs that have used less than this run in order of arrival, so cheap ones do not alternate. */
  private static final long QUANTUM_NANOS = Duration.ofMillis(10).toNanos();

  /** A first sample may use all cores for this long, which bounds the claim of a runaway query. */
  private static final long MAX_SAMPLING_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A job of at most this many steps has no cheaper first sample than all of them, since its fixed
   * cost dominates. It is not interrupted until it has used {@link #MAX_SHORT_JOB_NANOS}.
   */
  private static final int MAX_SHORT_JOB_STEP_COUNT = 8;

  private static final long MAX_SHORT_JOB_NANOS = Duration.ofMillis(100).toNanos();

  /** Small partitions return those that are finished after this time, and queue the others. */
  private static final long RESULT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** The same after the round's end, when the query still lacks the partitions for any answer. */
  private static final long LATE_RESULT_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  /** Less work than this does not pay for another execution and the merge of its result. */
  private static final long MIN_WORKER_NANOS = Duration.ofMillis(10).toNanos();

  /** Each worker also builds, encodes and merges its own copy of the groups. */
  private static final long WORKER_NANOS_PER_BYTE = 20;

  /** Beside one for each core, so that few cores still read several partitions evenly. */
  private static final int EXTRA_WORKER_COUNT = 4;

  /** Partitions whose progress differs by fewer buckets count as even. */
  private static final int EVEN_BUCKET_COUNT = 4;

  /** Similar jobs complete in order of arrival, which is the same on every node. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Results below the pool's capacity divided by this did not cause a shortage of memory. */
  private static final int SMALL_RESULT_DIVISOR = 64;

  /** A write has at most one worker for this much of the pool, since key checks charge nothing. */
  private static final long POOL_BYTES_PER_WRITER = 96 << 20;

  final SchedulingPolicy policy;
  final List<StepQueue> queues = new ArrayList<>();
  final List<Worker> workers = new ArrayList<>();
  final CostModel costs = new CostModel();
  final JobMeter meter = new JobMeter();
  final FairShare share;
  private final int coreCount;
  RoundBudget budget;
  int usedCoreCount;
  long usedNanos;
  private boolean hasProbed;

  /** What its executions are charged to. */
  MemoryAccount memory;

  private int maxWorkerCount = Integer.MAX_VALUE;
  boolean isWrite;
  boolean hasHadSeveralWorkers;
  private boolean hasExhaustedMemory;

  /** Whether its time or memory has run out, so that its started queues hand out no more steps. */
  private boolean hasClosed;

  private long abandonNanos;

  /** The part of {@link #getOverrunningPartitions} whose workers were abandoned. */
  PartitionSet abandonedPartitions = PartitionSet.EMPTY;

  Job(
      SchedulingPolicy policy,
      RoundBudget budget,
      FairShare share,
      int coreCount,
      MemoryPool pool) {
    memory = pool.openAccount(policy.user(), () -> {});
    this.policy = policy;
    this.budget = budget;
    this.share = share;
    this.coreCount = coreCount;
  }

  void markWrite() {
    isWrite = true;
    maxWorkerCount =
        Math.clamp(memory.getPool().getCapacityBytes() / POOL_BYTES_PER_WRITER, 1, coreCount);
  }

  /** Returns the started partitions whose own rows may be why their queues have not completed. */
  PartitionSet getOverrunningPartitions(long nowNanos) {
    PartitionSet partitions = abandonedPartitions;
    for (StepQueue queue : queues) {
      partitions =
          partitions.plus(PartitionSet.collectUnion(queue.results, PartialResult::partitions));
    }
    return partitions.plus(
        PartitionSet.collectUnion(workers, worker -> worker.getDelayingPartitions(nowNanos)));
  }

  /** Closes the queues whose results are due. */
  void checkDeadlines(long nowNanos) {
    if (!policy.goal().requiresExact() && !hasClosed && costs.getFinishedStepCount() > 0) {
      closeIfDue(nowNanos);
      probeResult(nowNanos);
    }
    closeQueues(nowNanos);
  }

  private void closeQueues(long nowNanos) {
    boolean maySample = !policy.goal().requiresExact();
    for (StepQueue queue : queues) {
      if (queue.hasStarted && !queue.isClosed) {
        long ageNanos = nowNanos - queue.startNanos;
        queue.isClosed =
            (maySample && queue.startNanos - budget.endNanos() > 0)
                ? ageNanos > LATE_RESULT_INTERVAL_NANOS
                : hasClosed || (!queue.isBucketed && ageNanos > RESULT_INTERVAL_NANOS);
      }
    }
  }

  /**
   * Before the pool is exhausted, a job that holds much of it ends its workers after their current
   * steps. Their results show what the memory is used for. An exact job continues.
   */
  void relieveMemory() {
    if (!policy.goal().requiresExact()
        && costs.getFinishedStepCount() > 0
        && isExhaustingMemory()) {
      hasExhaustedMemory = true;
      workers.forEach(worker -> worker.isEnding = true);
    }
  }

  /**
   * Returns whether the idle buffers of several workers exhaust the memory, early enough in the
   * round that a restart with one worker reads more than the job has read.
   */
  boolean needsRestart(long nowNanos) {
    return isHoldingMemoryWithoutWorkers()
        && !hasLargeResults()
        && canRestart()
        && nowNanos - budget.getProbeNanos() < 0;
  }

  /**
   * After a shortage of memory, ends the job with its sample if its results are large. Otherwise
   * only {@code queue} ends, so that the unstarted queues do not wait for the end of the round.
   *
   * @param queue has just received a result
   */
  void closeIfMemoryIsShort(StepQueue queue, long nowNanos) {
    if (hasExhaustedMemory && !hasClosed && hasLargeResults()) {
      hasClosed = true;
      abandonNanos = budget.getStopNanos(0, 0, 0) + budget.getOverrunNanos();
      closeQueues(nowNanos);
    } else if (isHoldingMemoryWithoutWorkers()) {
      queue.isClosed = true;
    }
  }

  private boolean hasLargeResults() {
    return costs.getResultBytes() > memory.getPool().getCapacityBytes() / SMALL_RESULT_DIVISOR;
  }

  private boolean isHoldingMemoryWithoutWorkers() {
    return hasExhaustedMemory && !hasClosed && workers.isEmpty() && isExhaustingMemory();
  }

  private boolean canRestart() {
    return maxWorkerCount > 1 && hasHadSeveralWorkers;
  }

  private boolean isExhaustingMemory() {
    MemoryPool pool = memory.getPool();
    long thresholdBytes = pool.getCapacityBytes() / 8;
    return pool.getAvailableBytes() < thresholdBytes && memory.getReservedBytes() > thresholdBytes;
  }

  /** See {@link CoreScheduler#limitToOneWorker}. */
  boolean limitToOneWorker() {
    boolean canSaveMemory = canRestart();
    maxWorkerCount = 1;
    if (canSaveMemory && hasExhaustedMemory) {
      // The restart discards the sample, and a closed job would not start the new queues.
      hasExhaustedMemory = false;
      hasClosed = false;
    }
    return canSaveMemory;
  }

  /** A job that can become exact keeps no time for a large result, since no estimate follows. */
  private void closeIfDue(long nowNanos) {
    int takenCount = 0;
    for (Worker worker : workers) {
      takenCount += worker.steps.size();
    }
    long finishNanos = costs.predictFinishNanos() / coreCount;
    long stopNanos =
        canFinish(countQueuedSteps(), nowNanos)
            ? budget.getStopNanos(finishNanos, 0, 0)
            : budget.getStopNanos(
                finishNanos, costs.predictResultBytes(takenCount), costs.getMaxResultBytes());
    long stepNanos = costs.predictStepNanos();
    hasClosed = stopNanos - nowNanos <= stepNanos;
    abandonNanos = nowNanos + stepNanos + budget.getOverrunNanos();
  }

  /** Ends one execution early, because only a result shows how long results take. */
  private void probeResult(long nowNanos) {
    if (!hasProbed && !costs.hasResult() && nowNanos - budget.getProbeNanos() >= 0) {
      hasProbed = true;
      workers.stream()
          .filter(worker -> worker.queue.isBucketed)
          .findFirst()
          .ifPresent(worker -> worker.isEnding = true);
    }
  }

  /** Returns the workers whose overrunning steps hold back the finished results of their queues. */
  List<Worker> findOverrunningWorkers(long nowNanos) {
    if (!hasClosed || nowNanos - abandonNanos < 0) {
      return List.of();
    }
    return workers.stream()
        .filter(worker -> worker.isInStep && !worker.queue.results.isEmpty())
        .toList();
  }

  /** The first units are small, so that even the first sample has enough of them. */
  boolean isUnitComplete(StepQueue queue, int bucketCount) {
    int minUnitCount = policy.minUnitsPerPartition();
    return queue.unitCount < minUnitCount
        && bucketCount * minUnitCount >= Buckets.COUNT * SchedulingPolicy.SAMPLE_FRACTION;
  }

  Priority getPriority(FairShare.Status userStatus, long nowNanos) {
    if (isClosing(nowNanos)) {
      return new Priority(Phase.CLOSING, userStatus, 0);
    }
    int finishedCount = costs.getFinishedStepCount();
    // The only step of an exact lookup is in none of these counts while its worker is parked.
    int stepCount =
        Math.max(
            policy.goal().requiresExact() ? 1 : 0,
            finishedCount + countQueuedSteps() + usedCoreCount);
    if (stepCount <= MAX_SHORT_JOB_STEP_COUNT
        && usedNanos < MAX_SHORT_JOB_NANOS
        && policy.sampleShare() < 1
        && !policy.goal().isSmallest()
        && !policy.goal().requiresExact()) {
      // In order of arrival, an overloaded node would start every job just before its deadline.
      boolean isOverdue =
          finishedCount == 0 && workers.isEmpty() && nowNanos - budget.getHalfTimeNanos() > 0;
      return new Priority(isOverdue ? Phase.REFINING : Phase.SAMPLING, userStatus, 0);
    }
    if (finishedCount < policy.sampleShare() / policy.goal().maxShare() * stepCount
        && usedNanos < coreCount * MAX_SAMPLING_NANOS) {
      return policy.goal().isSmallest()
          ? new Priority(Phase.FIRST_WAVE, userStatus, budget.endNanos() - nowNanos)
          : new Priority(Phase.SAMPLING, userStatus, usedNanos / QUANTUM_NANOS);
    }
    if (share.getStatus() == FairShare.Status.OWED) {
      return new Priority(Phase.OWED, userStatus, usedNanos);
    }
    int neededCount = countQueuedSteps() - (int) ((1 - policy.goal().usefulShare()) * stepCount);
    boolean lacksUsefulShare = neededCount > 0 || policy.goal().usefulShare() == 1;
    int targetCount = lacksUsefulShare ? neededCount : countQueuedSteps();
    if (!isWrite && finishedCount > 0 && canFinish(targetCount, nowNanos)) {
      long ageNanos = Math.min(nowNanos - budget.startNanos(), MAX_AGE_NANOS);
      return new Priority(
          lacksUsefulShare ? Phase.NARROWING : Phase.COMPLETING,
          userStatus,
          2 * predictRemainingNanos(targetCount) - ageNanos);
    }
    Phase phase = policy.goal().requiresExact() ? Phase.BACKGROUND : Phase.REFINING;
    return new Priority(phase, userStatus, usedNanos / QUANTUM_NANOS);
  }

  /** Returns whether a parked worker is about to deliver finished steps. */
  private boolean isClosing(long nowNanos) {
    boolean isDue = hasClosed && nowNanos - budget.endNanos() < 0;
    for (Worker worker : workers) {
      if (worker.isParked() && (isDue || worker.isFinishing())) {
        return true;
      }
    }
    return false;
  }

  private int countQueuedSteps() {
    int stepCount = 0;
    for (StepQueue queue : queues) {
      stepCount += queue.steps.size();
    }
    return stepCount;
  }

  /**
   * Returns the time for the running steps, which count as half done, and {@code stepCount} more,
   * on all cores.
   */
  private long predictRemainingNanos(int stepCount) {
    long coreNanos = stepCount * costs.predictStepNanos() + costs.predictFinishNanos();
    for (Worker worker : workers) {
      coreNanos += worker.getCoreNanos();
    }
    return coreNanos / coreCount;
  }

  private boolean canFinish(int stepCount, long nowNanos) {
    return predictRemainingNanos(stepCount) < budget.getStopNanos(0, 0, 0) - nowNanos;
  }

  /**
   * Returns the parked worker that is next, unless a new one should start first. A worker inside a
   * step precedes all others, since it may hold a lock on the job's lookups.
   *
   * @param yielding wins ties, which saves a context switch
   */
  @Nullable Worker findParkedWorker(@Nullable Worker yielding, long nowNanos) {
    Worker best = null;
    for (Worker worker : workers) {
      if (worker.isParked()) {
        if (worker.isInStep || !worker.hasNextStep()) {
          return worker;
        }
        int difference = best == null ? -1 : getProgress(worker) - getProgress(best);
        if (difference < 0 || (difference == 0 && worker.equals(yielding))) {
          best = worker;
        }
      }
    }
    if (best != null && best.queue.isBucketed && workers.size() < coreCount + EXTRA_WORKER_COUNT) {
      StepQueue queue = findQueueForNewWorker(nowNanos);
      return queue != null && queue.workers.isEmpty() ? null : best;
    }
    return best;
  }

  private static int getProgress(Worker worker) {
    return worker.queue.getTakenCount() / EVEN_BUCKET_COUNT;
  }

  /** Returns the queue that gains most from another worker, if any does. */
  @Nullable StepQueue findQueueForNewWorker(long nowNanos) {
    if (!mayAddWorker()) {
      return null;
    }
    // A round that is still open after its final reports were due lacks partitions for an answer.
    boolean mayStartQueue = !hasClosed || nowNanos - budget.endNanos() > budget.getOverrunNanos();
    StepQueue best = null;
    long bestNanos = MIN_WORKER_NANOS + getWorkerBytes() * WORKER_NANOS_PER_BYTE;
    for (StepQueue queue : queues) {
      if (!queue.hasNextStep() || !(queue.hasStarted || mayStartQueue)) {
        continue;
      }
      if (queue.workers.isEmpty()) {
        return queue;
      }
      long stepNanos = queue.isBucketed ? costs.predictStepNanos() : costs.predictLaterStepNanos();
      long workerNanos = queue.steps.size() * stepNanos / (queue.workers.size() + 1);
      if (workerNanos > bestNanos) {
        best = queue;
        bestNanos = workerNanos;
      }
    }
    return best;
  }

  /** A further worker of average size must leave half of the memory, since workers grow. */
  private boolean mayAddWorker() {
    MemoryPool pool = memory.getPool();
    return workers.isEmpty()
        || (workers.size() < maxWorkerCount
            && pool.getAvailableBytes() - getWorkerBytes() > pool.getCapacityBytes() / 2);
  }

  private long getWorkerBytes() {
    return memory.getReservedBytes() / Math.max(1, workers.size());
  }

  boolean isRunnable(long nowNanos) {
    for (Worker worker : workers) {
      if (worker.isParked()) {
        return true;
      }
    }
    return findQueueForNewWorker(nowNanos) != null;
  }
}
