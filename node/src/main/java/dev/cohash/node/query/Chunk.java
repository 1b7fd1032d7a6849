package dev.cohash.node.query;

import dev.cohash.node.scheduler.StepQueue;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One bucketed partition, or some small ones, whose result is kept and reported as a whole. */
final class Chunk {
  /** In order of execution. */
  final int[] partitionIndexes;

  /** Shrinks to those that were read, if time runs out. */
  PartitionSet partitions;

  /** The attempts that require this chunk, which run when it finishes. */
  final List<Runnable> subscribers = new ArrayList<>();

  /** Null once its executions have ended. */
  @Nullable StepQueue queue;

  @Nullable PartialResult result;
  @Nullable RemoteError error;
  volatile boolean isCanceled;

  Chunk(int[] partitionIndexes) {
    this.partitionIndexes = partitionIndexes;
    partitions = PartitionSet.fromIndexes(partitionIndexes);
  }

  boolean isRunning() {
    return queue != null && queue.hasStarted();
  }

  boolean isPartlyRead() {
    return queue != null && queue.hasFinishedBucket();
  }

  /** Returns whether it has a result, or that result is being merged. */
  boolean isExecuted() {
    return queue == null;
  }
}
