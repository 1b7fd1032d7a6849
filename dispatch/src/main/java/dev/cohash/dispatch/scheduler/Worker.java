package dev.cohash.dispatch.scheduler;

import dev.cohash.common.WorkCounter;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a fragment, which draws steps from one queue and returns one result. It starts
 * on a core, and calls the public methods from one thread:
 *
 * <pre>
 * startUnit (passCheckpoint* finishStep continueUnit)+ ... until startUnit returns null
 * </pre>
 *
 * <p>It must wait for each returned future, during which another worker may have its core.
 */
public final class Worker {
  static final CompletableFuture<Void> PROCEED = CompletableFuture.completedFuture(null);

  private static final long MAX_FINISH_NANOS = Duration.ofMillis(100).toNanos();

  final Job job;
  final StepQueue queue;
  final List<Step> steps = new ArrayList<>();
  private final List<SamplingUnit> units = new ArrayList<>();
  private final CoreScheduler scheduler;
  private final WorkCounter workCounter = new WorkCounter();

  /** The count of {@link #workCounter} when the last step was taken. */
  private long stepStartChunkCount;

  /** Not null while it waits for a core. */
  @Nullable CompletableFuture<Void> resumption;

  /** False while it waits for a core, and while it is blocked on something else. */
  volatile boolean holdsCore;

  volatile boolean isCanceled;

  /** When it got its core. */
  volatile long sliceStartNanos;

  volatile long checkpointNanos;

  /** Whether its last step is unfinished. */
  boolean isInStep;

  /** Whether it gets no further step, although its queue may have some. */
  boolean isEnding;

  /** The core time since it took or finished a step, up to {@code accountedNanos}. */
  private long coreNanos;

  private long accountedNanos;

  /** The core time of its finished steps. */
  long finishedStepNanos;

  /** The first step is taken on creation, so that no execution is empty. */
  private @Nullable Step firstStep;

  Worker(CoreScheduler scheduler, Job job, StepQueue queue) {
    this.scheduler = scheduler;
    this.job = job;
    this.queue = queue;
    firstStep = takeStep(true);
  }

  /** Returns the first step of the next sampling unit, or null to end the execution. */
  public @Nullable Step startUnit() {
    synchronized (scheduler) {
      Step step = firstStep;
      firstStep = null;
      if (step != null) {
        return step;
      }
      isEnding = !hasNextStep();
      return isEnding ? null : takeStep(true);
    }
  }

  /** Returns the next bucket of the current unit, or null to end the unit. */
  public @Nullable Step continueUnit() {
    synchronized (scheduler) {
      return queue.isBucketed
              && hasNextStep()
              && !job.isUnitComplete(queue, units.getLast().bucketCount())
          ? takeStep(false)
          : null;
    }
  }

  /** Completes when the worker may ask for its next step. */
  public CompletableFuture<Void> finishStep() {
    return scheduler.finishStep(this);
  }

  /** Completes when the worker may continue its step. Cheap enough for each chunk of rows. */
  public CompletableFuture<Void> passCheckpoint() {
    return scheduler.passCheckpoint(this);
  }

  /** Returns the counter with which the execution must run. */
  public WorkCounter getWorkCounter() {
    return workCounter;
  }

  public String getRoleName() {
    return job.policy.user();
  }

  /** Returns whether the result is no longer needed. */
  public boolean isCanceled() {
    return isCanceled;
  }

  boolean hasNextStep() {
    return !isCanceled && !isEnding && queue.hasNextStep();
  }

  /** Returns whether it only has to produce its result, and has not spent long on that. */
  boolean isFinishing() {
    return !isInStep && !hasNextStep() && coreNanos < MAX_FINISH_NANOS;
  }

  /** Returns the core time that its current step had used when it last yielded. */
  long getCoreNanos() {
    return coreNanos;
  }

  /**
   * Returns the partitions that may delay its result by their own rows. That excludes the finished
   * steps while they wait for one that has run for longer than all of them together.
   */
  PartitionSet getDelayingPartitions(long nowNanos) {
    long stepNanos = coreNanos + (isParked() ? 0 : nowNanos - accountedNanos);
    return isInStep && stepNanos > finishedStepNanos
        ? PartitionSet.fromIndexes(steps.getLast().partitionIndex())
        : getPartitions();
  }

  /** Returns the work of its unfinished step, or 0 if it has none. */
  long countStepChunks() {
    return isInStep ? workCounter.getChunkCount() - stepStartChunkCount : 0;
  }

  boolean isParked() {
    return resumption != null;
  }

  /** Adds the time since the last call to its core time, if it was not parked. */
  void accountTime(long nowNanos, boolean hasRun) {
    coreNanos += hasRun ? nowNanos - accountedNanos : 0;
    accountedNanos = nowNanos;
  }

  /** Returns the core time since the previous call. */
  long drainCoreNanos(long nowNanos) {
    accountTime(nowNanos, true);
    long drainedNanos = coreNanos;
    coreNanos = 0;
    return drainedNanos;
  }

  PartitionSet getPartitions() {
    return PartitionSet.fromIndexes(steps.stream().mapToInt(Step::partitionIndex).toArray());
  }

  PartialResult createResult(byte[] rows) {
    return new PartialResult(getPartitions(), List.copyOf(units), PartitionSet.EMPTY, rows);
  }

  private Step takeStep(boolean startsUnit) {
    Step step = queue.steps.removeFirst();
    steps.add(step);
    isInStep = true;
    stepStartChunkCount = workCounter.getChunkCount();
    if (queue.isBucketed) {
      queue.unitCount += startsUnit ? 1 : 0;
      int bucketCount = startsUnit ? 1 : units.removeLast().bucketCount() + 1;
      units.add(new SamplingUnit(step.partitionIndex(), bucketCount));
    }
    return step;
  }
}
