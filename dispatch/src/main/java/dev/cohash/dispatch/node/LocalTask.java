package dev.cohash.dispatch.node;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.attempt.ResultMemory;
import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.TaskUsage;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.dispatch.scheduler.Job;
import dev.cohash.dispatch.scheduler.StepQueue;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.profile.OperatorProfile;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.PartitionContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The subtasks of one task on this node, which all attempts share. Confined to the event loop. */
final class LocalTask {
  /** Results are kept this long for an aggregator that takes over. */
  private static final long RESULT_RETENTION_NANOS = Duration.ofSeconds(3).toNanos();

  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final EventLoop eventLoop;
  private final ResultCombiner combiner;
  private final Consumer<RemoteError> limitErrorListener;
  private final Job job;
  private final ResultMemory resultMemory;
  private final List<Subtask> subtasks = new ArrayList<>();
  private final Map<PartitionContent, Replica> retainedReplicas = new HashMap<>();

  /** Has no fragment while it has no attempt, since only attempts are charged for that. */
  private Task task;

  private @Nullable Preparation preparation;

  /** The totals of the preparations that were released. */
  private List<OperatorProfile> releasedOperators = List.of();

  private int attemptCount;
  private long idleStartNanos;

  /**
   * @param limitErrorListener receives a SQLSTATE 54000 that no restart can avoid
   */
  LocalTask(
      Assignment assignment,
      QueryBackend backend,
      CoreScheduler scheduler,
      EventLoop eventLoop,
      ResultCombiner combiner,
      Consumer<RemoteError> limitErrorListener) {
    this.limitErrorListener = limitErrorListener;
    this.combiner = combiner;
    this.backend = backend;
    this.scheduler = scheduler;
    this.eventLoop = eventLoop;
    task = assignment.task();
    long nowNanos = eventLoop.getTimeNanos();
    job =
        scheduler.createJob(
            task.policy(), new RoundBudget(nowNanos, nowNanos + assignment.timeoutNanos()));
    if (task.isWrite()) {
      scheduler.markWrite(job);
    }
    resultMemory =
        new ResultMemory(
            backend.getMemoryPool(), task, "partial results", eventLoop, this::revokeResults);
  }

  Task getTask() {
    return task;
  }

  void addAttempt(Task assignedTask) {
    if (attemptCount++ == 0) {
      task = assignedTask;
    }
  }

  /** Delivered results are kept only while memory is plentiful. */
  void removeAttempt() {
    if (--attemptCount == 0) {
      task = task.removeFragment();
      idleStartNanos = eventLoop.getTimeNanos();
      MemoryPool pool = backend.getMemoryPool();
      if (pool.getAvailableBytes() < pool.getCapacityBytes() / 4 * 3) {
        dropResults();
      }
    }
  }

  /** Keeps {@code replica} readable for as long as this task exists. */
  void retainReplica(PartitionContent content, Replica replica) {
    retainedReplicas.put(content, replica);
  }

  Optional<Replica> findRetainedReplica(PartitionContent content) {
    return Optional.ofNullable(retainedReplicas.get(content));
  }

  PartitionContent getReplicatedContent() {
    return new PartitionContent(REPLICATED_PARTITION_INDEX, task.replicatedContentId());
  }

  /** Returns the queued, running and successful subtasks. They may overlap. */
  List<Subtask> getSubtasks() {
    return subtasks;
  }

  /** Queues one bucketed partition or some small ones. The replicated tables must be retained. */
  Subtask addSubtask(ImmutableMap<Integer, Replica> replicas) {
    Subtask subtask = new Subtask(replicas);
    subtasks.add(subtask);
    enqueueSubtask(subtask);
    return subtask;
  }

  /** Cancels the unfinished subtasks that no attempt requires, and starts the others. */
  void scheduleSubtasks() {
    for (Subtask subtask : List.copyOf(subtasks)) {
      if (subtask.subscribers.isEmpty() && subtask.result == null) {
        subtask.isCanceled = true;
        dequeueSubtask(subtask);
        subtasks.remove(subtask);
      }
    }
    // Rebuilding the lookups for a hedge is cheaper than keeping them for the garbage collector.
    if (subtasks.stream().allMatch(Subtask::isExecuted)) {
      releasePreparation();
    }
    scheduler.assignCores();
  }

  /** Stops the executing subtasks, and returns the action that tells their subscribers. */
  Runnable abortSubtasks(RemoteError error) {
    List<Subtask> unfinished = subtasks.stream().filter(subtask -> !subtask.isExecuted()).toList();
    for (Subtask subtask : unfinished) {
      dequeueSubtask(subtask);
      subtask.error = error;
    }
    subtasks.removeAll(unfinished);
    return () -> unfinished.forEach(LocalTask::notifySubscribers);
  }

  void limitDeadline(long timeNanos) {
    scheduler.limitDeadline(job, timeNanos);
  }

  PartitionSet getOverrunningPartitions() {
    return scheduler.getOverrunningPartitions(job);
  }

  TaskUsage getUsage() {
    return scheduler.getUsage(job);
  }

  List<OperatorProfile> listOperators() {
    return preparation == null || !task.profilesOperators()
        ? releasedOperators
        : OperatorProfile.mergeTrees(
            Iterables.concat(releasedOperators, preparation.listOperators()));
  }

  boolean isStalled() {
    return scheduler.isStalled(job);
  }

  /** Releases the results and returns true if no attempt is expected any more. */
  boolean releaseIfExpired() {
    boolean isExpired =
        attemptCount == 0 && eventLoop.getTimeNanos() - idleStartNanos > RESULT_RETENTION_NANOS;
    if (isExpired) {
      dropResults();
    }
    return isExpired;
  }

  private void revokeResults(RemoteError error) {
    List<Subtask> finished = subtasks.stream().filter(subtask -> subtask.result != null).toList();
    for (Subtask subtask : finished) {
      subtask.result = null;
      subtask.error = error;
    }
    subtasks.removeAll(finished);
    resultMemory.setByteCount(0);
    finished.forEach(LocalTask::notifySubscribers);
  }

  private void dropResults() {
    subtasks.clear();
    resultMemory.setByteCount(0);
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"})
  private void enqueueSubtask(Subtask subtask) {
    if (preparation == null) {
      preparation = prepareTask();
    }
    Preparation prepared = preparation;
    Function<Worker, CompletableFuture<byte[]>> launcher =
        worker -> prepared.executeSteps(worker, subtask.replicas);
    int[] partitionIndexes = Ints.toArray(subtask.replicas.keySet());
    StepQueue queue =
        !task.isReplicatedOnly()
                && subtask.replicas.values().asList().getFirst().hasBucketSteps(task)
            ? StepQueue.fromBuckets(partitionIndexes[0], task.policy().queryId(), launcher)
            : StepQueue.fromPartitions(partitionIndexes, launcher);
    subtask.queue = queue;
    queue
        .getCompletion()
        .whenCompleteAsync(
            (results, failure) -> {
              if (subtask.queue == queue) {
                handleCompletion(subtask, results, failure);
              }
            },
            eventLoop);
    scheduler.addQueue(job, queue);
  }

  private void dequeueSubtask(Subtask subtask) {
    if (subtask.queue != null) {
      scheduler.cancelQueue(job, subtask.queue);
      subtask.queue = null;
    }
  }

  private Preparation prepareTask() {
    MemoryAccount memory = scheduler.openAccount(job);
    Replica replicated = findRetainedReplica(getReplicatedContent()).orElseThrow();
    return new Preparation(backend.prepareTask(task, replicated, memory), memory);
  }

  private void releasePreparation() {
    if (preparation != null) {
      releasedOperators = listOperators();
      preparation.releaseMemory();
      preparation = null;
    }
  }

  private void handleCompletion(
      Subtask subtask, @Nullable List<PartialResult> results, @Nullable Throwable failure) {
    if (results != null) {
      subtask.queue = null;
      requeueUnread(subtask, PartitionSet.collectUnion(results, PartialResult::partitions));
      mergeResults(subtask, results);
      return;
    }
    RemoteError error = RemoteError.fromThrowable(requireNonNull(failure));
    boolean exceedsLimit = error.sqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
    if (exceedsLimit && scheduler.limitToOneWorker(job)) {
      restartSubtasks();
    } else if (exceedsLimit && !task.isReplicatedOnly()) {
      // A query may do without a fragment over replicated tables, but not without any other.
      limitErrorListener.accept(error);
    } else {
      subtask.queue = null;
      failSubtask(subtask, error);
    }
  }

  /** Discards the unfinished work with all its memory, and queues it again. */
  private void restartSubtasks() {
    List<Subtask> unfinished = subtasks.stream().filter(subtask -> !subtask.isExecuted()).toList();
    unfinished.forEach(this::dequeueSubtask);
    releasePreparation();
    unfinished.forEach(this::enqueueSubtask);
    scheduleSubtasks();
  }

  /** Moves the partitions that were not read to a new subtask, which the subscribers then adopt. */
  private void requeueUnread(Subtask subtask, PartitionSet read) {
    if (!read.equals(subtask.partitions)) {
      subtask.partitions = read;
      addSubtask(
          ImmutableMap.copyOf(Maps.filterKeys(subtask.replicas, index -> !read.contains(index))));
      notifySubscribers(subtask);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void mergeResults(Subtask subtask, List<PartialResult> results) {
    if (results.size() == 1 && !SplitBatches.isSplit(results.getFirst().rows())) {
      finishSubtask(subtask, results.getFirst());
      return;
    }
    scheduleSubtasks();
    combiner
        .combineResults(task, results, () -> subtask.isCanceled)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                finishSubtask(subtask, result);
              } else {
                failSubtask(subtask, RemoteError.fromThrowable(failure));
              }
            },
            eventLoop);
  }

  private void finishSubtask(Subtask subtask, PartialResult result) {
    if (subtask.isCanceled) {
      return;
    }
    subtask.result = result;
    scheduleSubtasks();
    RemoteError error =
        resultMemory.setByteCount(
            subtasks.stream()
                .mapToLong(other -> other.result == null ? 0 : other.result.rows().length)
                .sum());
    if (error == null) {
      notifySubscribers(subtask);
    } else {
      subtask.result = null;
      failSubtask(subtask, error);
    }
  }

  private void failSubtask(Subtask subtask, RemoteError error) {
    subtask.error = error;
    subtasks.remove(subtask);
    notifySubscribers(subtask);
  }

  private static void notifySubscribers(Subtask subtask) {
    List.copyOf(subtask.subscribers).forEach(Runnable::run);
  }
}
