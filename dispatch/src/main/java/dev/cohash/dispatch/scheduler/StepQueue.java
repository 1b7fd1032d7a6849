package dev.cohash.dispatch.scheduler;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The buckets of one partition, or some small partitions, whose results are kept together. */
public final class StepQueue {
  final Deque<Step> steps;
  private int stepCount;
  final boolean isBucketed;
  final Function<Worker, CompletableFuture<byte[]>> launcher;
  final List<Worker> workers = new ArrayList<>();
  final List<PartialResult> results = new ArrayList<>();
  final CompletableFuture<List<PartialResult>> completion = new CompletableFuture<>();

  /** The partitions of which a step was abandoned. */
  PartitionSet cutOff = PartitionSet.EMPTY;

  int abandonedStepCount;
  int unitCount;
  long startNanos;
  volatile boolean hasStarted;
  volatile boolean hasFinishedBucket;

  /** Whether it hands out no further steps, although some may remain. */
  boolean isClosed;

  private StepQueue(
      List<Step> steps, boolean isBucketed, Function<Worker, CompletableFuture<byte[]>> launcher) {
    this.steps = new ArrayDeque<>(steps);
    this.isBucketed = isBucketed;
    this.launcher = launcher;
    stepCount = steps.size();
  }

  /**
   * Returns the buckets of a partition in a random order, which {@code seed} determines.
   *
   * @param launcher starts an execution without blocking, and returns its encoded result
   */
  public static StepQueue fromBuckets(
      int partitionIndex, long seed, Function<Worker, CompletableFuture<byte[]>> launcher) {
    List<Step> steps = new ArrayList<>();
    IntStream.range(0, Buckets.COUNT).forEach(index -> steps.add(new Step(partitionIndex, index)));
    Collections.shuffle(steps, new SplittableRandom(seed + partitionIndex));
    return new StepQueue(steps, true, launcher);
  }

  /** Returns partitions that are not bucketed, in the given order. */
  public static StepQueue fromPartitions(
      int[] partitionIndexes, Function<Worker, CompletableFuture<byte[]>> launcher) {
    return new StepQueue(
        Arrays.stream(partitionIndexes)
            .mapToObj(index -> new Step(index, Step.WHOLE_PARTITION))
            .toList(),
        false,
        launcher);
  }

  /**
   * Completes with the results of the executions, unless the queue is canceled. They count no step
   * twice, and all steps unless time ran out. A dependent action must not run synchronously.
   */
  public CompletableFuture<List<PartialResult>> getCompletion() {
    return completion;
  }

  public boolean hasStarted() {
    return hasStarted;
  }

  public boolean hasFinishedBucket() {
    return hasFinishedBucket;
  }

  /** Drops all but the first {@code share} of the buckets, before any is taken. */
  void limitBuckets(double share) {
    while (isBucketed && steps.size() > Math.ceil(share * Buckets.COUNT)) {
      steps.removeLast();
    }
    stepCount = steps.size();
  }

  boolean hasNextStep() {
    return !isClosed && !steps.isEmpty();
  }

  int getTakenCount() {
    return stepCount - steps.size();
  }
}
