package dev.cohash.node.query;

import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Hands the engine the steps of a {@link Worker}, and blocks while that has no core. */
final class ScheduledUnitSource implements UnitSource {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record StepStart(long threadId, long cpuNanos) {}

  private final Worker worker;
  private final IntFunction<PartitionSnapshot> snapshots;
  private int firstBucketIndex = NO_BUCKET;
  private boolean isInStep;
  private volatile @Nullable StepStart stepStart;

  ScheduledUnitSource(Worker worker, IntFunction<PartitionSnapshot> snapshots) {
    this.worker = worker;
    this.snapshots = snapshots;
  }

  @Override
  public @Nullable PartitionSnapshot nextUnit() {
    finishStep();
    Step step = OutOfMemoryHandler.runSharedUpdate(worker::startUnit);
    if (step == null) {
      return null;
    }
    startStep();
    firstBucketIndex = step.bucketIndex();
    return snapshots.apply(step.partitionIndex());
  }

  @Override
  public int nextBucket() {
    int bucketIndex = firstBucketIndex;
    firstBucketIndex = NO_BUCKET;
    if (bucketIndex != NO_BUCKET) {
      return bucketIndex;
    }
    finishStep();
    Step step = OutOfMemoryHandler.runSharedUpdate(worker::continueUnit);
    if (step == null) {
      return NO_BUCKET;
    }
    startStep();
    return step.bucketIndex();
  }

  /** Returns the CPU time since the start of the last step. Any thread may call it. */
  long getStepCpuNanos() {
    StepStart start = stepStart;
    return start == null ? 0 : THREADS.getThreadCpuTime(start.threadId()) - start.cpuNanos();
  }

  private void startStep() {
    isInStep = true;
    stepStart = new StepStart(Thread.currentThread().threadId(), THREADS.getCurrentThreadCpuTime());
  }

  private void finishStep() {
    if (isInStep) {
      isInStep = false;
      OutOfMemoryHandler.runSharedUpdate(worker::finishStep).join();
    }
  }
}
