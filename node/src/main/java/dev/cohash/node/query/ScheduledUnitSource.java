package dev.cohash.node.query;

import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.dispatch.scheduler.Step;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Hands the engine the steps of a {@link Worker}, and blocks while that has no core. */
final class ScheduledUnitSource implements UnitSource {
  private final Worker worker;
  private final IntFunction<PartitionSnapshot> snapshots;
  private int firstBucketIndex = NO_BUCKET;
  private boolean isInStep;
  private boolean hasBuckets;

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
    isInStep = true;
    firstBucketIndex = step.bucketIndex();
    hasBuckets = firstBucketIndex != Step.WHOLE_PARTITION;
    return snapshots.apply(step.partitionIndex());
  }

  @Override
  public boolean hasBuckets(PartitionSnapshot partition) {
    return hasBuckets;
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
    isInStep = true;
    return step.bucketIndex();
  }

  private void finishStep() {
    if (isInStep) {
      isInStep = false;
      OutOfMemoryHandler.runSharedUpdate(worker::finishStep).join();
    }
  }
}
