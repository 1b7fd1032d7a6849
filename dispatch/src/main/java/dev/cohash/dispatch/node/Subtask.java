package dev.cohash.dispatch.node;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.scheduler.StepQueue;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One bucketed partition, or some small ones, whose result is kept and reported as a whole. */
final class Subtask {
  /** What each step reads, by partition index, in order of execution. */
  final ImmutableMap<Integer, Replica> replicas;

  /** Shrinks to those that were read, if time runs out. */
  PartitionSet partitions;

  /** The attempts that require this subtask, which run when it finishes. */
  final List<Runnable> subscribers = new ArrayList<>();

  /** Null once its executions have ended. */
  @Nullable StepQueue queue;

  @Nullable PartialResult result;
  @Nullable RemoteError error;
  volatile boolean isCanceled;

  Subtask(ImmutableMap<Integer, Replica> replicas) {
    this.replicas = replicas;
    partitions = PartitionSet.fromIndexes(Ints.toArray(replicas.keySet()));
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
