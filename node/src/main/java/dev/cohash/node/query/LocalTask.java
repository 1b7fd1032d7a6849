package dev.cohash.node.query;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.node.query.QueryBackend.PreparedTask;
import dev.cohash.node.query.QueryBackend.Replica;
import dev.cohash.node.scheduler.CoreScheduler;
import dev.cohash.node.scheduler.Job;
import dev.cohash.node.scheduler.StepQueue;
import dev.cohash.node.scheduler.Worker;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.query.Assignment;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.ResultMemory;
import dev.cohash.rpc.query.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The chunks of one task on this node, which all attempts share. Confined to the event loop. */
final class LocalTask {
  /** Results are kept this long for an aggregator that takes over. */
  private static final long RESULT_RETENTION_NANOS = Duration.ofSeconds(3).toNanos();

  /** The lookups and buffers of the executions, and the memory that they are charged to. */
  private record Preparation(PreparedTask prepared, MemoryPool.Reservation memory) {}

  private final Task task;
  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final EventLoop eventLoop;
  private final ResultCombiner combiner;
  private final Job job;
  private final ResultMemory resultMemory;
  private final List<Chunk> chunks = new ArrayList<>();
  private final Map<PartitionContent, Replica> retainedReplicas = new HashMap<>();
  private @Nullable Preparation preparation;
  private int attemptCount;
  private long idleStartNanos;

  LocalTask(
      Assignment assignment,
      QueryBackend backend,
      CoreScheduler scheduler,
      EventLoop eventLoop,
      ResultCombiner combiner) {
    this.combiner = combiner;
    this.backend = backend;
    this.scheduler = scheduler;
    this.eventLoop = eventLoop;
    task = assignment.task();
    long nowNanos = eventLoop.getTimeNanos();
    job =
        scheduler.createJob(
            task.policy(), new RoundBudget(nowNanos, nowNanos + assignment.timeoutNanos()));
    resultMemory = new ResultMemory(backend.getMemoryPool());
  }

  Task getTask() {
    return task;
  }

  void addAttempt() {
    attemptCount++;
  }

  /** Delivered results are kept only while memory is plentiful. */
  void removeAttempt() {
    if (--attemptCount == 0) {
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

  /** Returns the queued, running and successful chunks. They may overlap. */
  List<Chunk> getChunks() {
    return chunks;
  }

  /** Queues one bucketed partition or some small ones. The replicated tables must be retained. */
  Chunk addChunk(ImmutableMap<Integer, Replica> replicas) {
    Chunk chunk = new Chunk(replicas);
    chunks.add(chunk);
    enqueueChunk(chunk);
    return chunk;
  }

  /** Cancels the unfinished chunks that no attempt requires, and starts the others. */
  void scheduleChunks() {
    for (Chunk chunk : List.copyOf(chunks)) {
      if (chunk.subscribers.isEmpty() && chunk.result == null) {
        chunk.isCanceled = true;
        dequeueChunk(chunk);
        chunks.remove(chunk);
      }
    }
    // Rebuilding the lookups for a hedge is cheaper than keeping them for the garbage collector.
    if (chunks.stream().allMatch(Chunk::isExecuted)) {
      releasePreparation();
    }
    scheduler.assignCores();
  }

  void limitDeadline(long timeNanos) {
    scheduler.limitDeadline(job, timeNanos);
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

  private void dropResults() {
    chunks.clear();
    resultMemory.setByteCount(0);
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"})
  private void enqueueChunk(Chunk chunk) {
    if (preparation == null) {
      preparation = prepareTask();
    }
    PreparedTask prepared = preparation.prepared();
    Function<Worker, CompletableFuture<byte[]>> launcher =
        worker -> prepared.executeSteps(worker, chunk.replicas);
    int[] partitionIndexes = Ints.toArray(chunk.replicas.keySet());
    StepQueue queue =
        !task.isReplicatedOnly() && chunk.replicas.values().asList().getFirst().isBucketed()
            ? StepQueue.fromBuckets(partitionIndexes[0], task.policy().queryId(), launcher)
            : StepQueue.fromPartitions(partitionIndexes, launcher);
    chunk.queue = queue;
    queue
        .getCompletion()
        .whenCompleteAsync(
            (results, failure) -> {
              if (chunk.queue == queue) {
                handleCompletion(chunk, results, failure);
              }
            },
            eventLoop);
    scheduler.addQueue(job, queue);
  }

  private void dequeueChunk(Chunk chunk) {
    if (chunk.queue != null) {
      scheduler.cancelQueue(job, chunk.queue);
      chunk.queue = null;
    }
  }

  private Preparation prepareTask() {
    MemoryPool.Reservation memory = scheduler.openReservation(job);
    Replica replicated = findRetainedReplica(getReplicatedContent()).orElseThrow();
    return new Preparation(backend.prepareTask(task, replicated, memory), memory);
  }

  private void releasePreparation() {
    if (preparation != null) {
      preparation.memory().close();
      preparation = null;
    }
  }

  private void handleCompletion(
      Chunk chunk, @Nullable List<PartialResult> results, @Nullable Throwable failure) {
    if (results != null) {
      chunk.queue = null;
      requeueUnread(chunk, PartitionSet.collectUnion(results, PartialResult::partitions));
      mergeResults(chunk, results);
      return;
    }
    RemoteError error = RemoteError.fromThrowable(requireNonNull(failure));
    if (error.sqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED && scheduler.limitToOneWorker(job)) {
      restartChunks();
    } else {
      chunk.queue = null;
      failChunk(chunk, error);
    }
  }

  /** Discards the unfinished work with all its memory, and queues it again. */
  private void restartChunks() {
    List<Chunk> unfinished = chunks.stream().filter(chunk -> !chunk.isExecuted()).toList();
    unfinished.forEach(this::dequeueChunk);
    releasePreparation();
    unfinished.forEach(this::enqueueChunk);
    scheduleChunks();
  }

  /** Moves the partitions that were not read to a new chunk, which the subscribers then adopt. */
  private void requeueUnread(Chunk chunk, PartitionSet read) {
    if (!read.equals(chunk.partitions)) {
      chunk.partitions = read;
      addChunk(
          ImmutableMap.copyOf(Maps.filterKeys(chunk.replicas, index -> !read.contains(index))));
      notifySubscribers(chunk);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void mergeResults(Chunk chunk, List<PartialResult> results) {
    if (results.size() == 1 && !SplitBatches.isSplit(results.getFirst().rows())) {
      finishChunk(chunk, results.getFirst());
      return;
    }
    scheduleChunks();
    combiner
        .combineResults(task, results, () -> chunk.isCanceled)
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                finishChunk(chunk, result);
              } else {
                failChunk(chunk, RemoteError.fromThrowable(failure));
              }
            },
            eventLoop);
  }

  private void finishChunk(Chunk chunk, PartialResult result) {
    if (chunk.isCanceled) {
      return;
    }
    chunk.result = result;
    scheduleChunks();
    RemoteError error =
        resultMemory.setByteCount(
            chunks.stream()
                .mapToLong(other -> other.result == null ? 0 : other.result.rows().length)
                .sum());
    if (error == null) {
      notifySubscribers(chunk);
    } else {
      chunk.result = null;
      failChunk(chunk, error);
    }
  }

  private void failChunk(Chunk chunk, RemoteError error) {
    chunk.error = error;
    chunks.remove(chunk);
    notifySubscribers(chunk);
  }

  private static void notifySubscribers(Chunk chunk) {
    List.copyOf(chunk.subscribers).forEach(Runnable::run);
  }
}
