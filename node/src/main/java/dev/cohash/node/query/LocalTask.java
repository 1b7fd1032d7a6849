package dev.cohash.node.query;

import dev.cohash.common.error.SqlState;
import dev.cohash.node.query.Chunk.State;
import dev.cohash.node.query.QueryBackend.ChunkResult;
import dev.cohash.node.query.QueryBackend.Execution;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The chunks of one task on this node, which all attempts on the task share. */
final class LocalTask {
  /** The time without processing a row after which a running chunk counts as stalled. */
  private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

  /** Results are kept this long for an aggregator that takes over. */
  private static final long RESULT_RETENTION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MAX_RESULT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** A chunk yields its worker after this time, with the partitions that it has finished. */
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(250).toNanos();

  /** The most time that is kept before the deadline for results to reach the coordinator. */
  private static final long MAX_DELIVERY_NANOS = Duration.ofMillis(300).toNanos();

  private final Task task;
  private final QueryBackend backend;
  private final EventLoop eventLoop;
  private final long startNanos;
  private final long deadlineNanos;
  private final long executionDeadlineNanos;
  private final List<Chunk> chunks = new ArrayList<>();
  private @Nullable Execution execution;
  private int attemptCount;
  private int runningCount;
  private long busyNanos;
  private long activityTimeNanos;

  /** The least time per partition of a finished chunk; 0 before the first. */
  private long minPartitionNanos;

  LocalTask(Task task, long timeoutNanos, QueryBackend backend, EventLoop eventLoop) {
    this.task = task;
    this.backend = backend;
    this.eventLoop = eventLoop;
    startNanos = eventLoop.getTimeNanos();
    activityTimeNanos = startNanos;
    deadlineNanos = startNanos + timeoutNanos;
    executionDeadlineNanos = deadlineNanos - Math.min(timeoutNanos / 16, MAX_DELIVERY_NANOS);
  }

  Task getTask() {
    return task;
  }

  void addAttempt() {
    attemptCount++;
  }

  /**
   * Releases the lookups with the last attempt: rebuilding them for a hedge is cheaper than the GC.
   */
  void removeAttempt() {
    if (--attemptCount == 0) {
      execution = null;
    }
  }

  /** Returns the queued, running and successful chunks. They may overlap. */
  List<Chunk> getChunks() {
    return chunks;
  }

  void addChunk(Chunk chunk) {
    chunks.add(chunk);
  }

  /** Drops queued chunks that no attempt requires, and cancels if no running one is required. */
  void stopUnneededWork() {
    dropUnneededChunks();
    List<Chunk> running = chunks.stream().filter(chunk -> chunk.state == State.RUNNING).toList();
    if (execution != null
        && !running.isEmpty()
        && running.stream().allMatch(chunk -> chunk.subscribers.isEmpty())) {
      execution.cancelExecution();
      execution = null;
      chunks.removeAll(running);
    }
  }

  private void dropUnneededChunks() {
    chunks.removeIf(chunk -> chunk.state == State.QUEUED && chunk.subscribers.isEmpty());
  }

  boolean hasQueuedChunk() {
    return findQueuedChunk().isPresent();
  }

  /**
   * Predicts from the other partitions only. A partition that is never started is then missing at
   * random, whereas one that is cut off is likely to be large. See journal/admission.md.
   */
  boolean canFinishPartition() {
    return getStartSlackNanos() > 0;
  }

  /**
   * Returns for how much longer partitions may start. A task that is still required after its
   * deadline has too few partitions for an answer, and continues.
   */
  private long getStartSlackNanos() {
    long nowNanos = eventLoop.getTimeNanos();
    return nowNanos - deadlineNanos > 0
        ? TIME_SLICE_NANOS / 10
        : executionDeadlineNanos - minPartitionNanos - nowNanos;
  }

  private Optional<Chunk> findQueuedChunk() {
    return chunks.stream().filter(chunk -> chunk.state == State.QUEUED).findFirst();
  }

  boolean isRunning() {
    return runningCount > 0;
  }

  /** Orders tasks by arrival, delayed by the time they have used, so that light ones overtake. */
  long getPriorityNanos() {
    return startNanos + 2 * busyNanos / backend.getWorkerCount();
  }

  boolean isStalled() {
    if (execution != null && execution.pollActivity()) {
      activityTimeNanos = eventLoop.getTimeNanos();
    }
    return isRunning() && eventLoop.getTimeNanos() - activityTimeNanos > STALL_NANOS;
  }

  /** Starts the first queued chunk, and passes the size of its result to {@code listener}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void startChunk(IntConsumer listener) {
    Chunk chunk = findQueuedChunk().orElseThrow();
    if (execution == null) {
      execution = backend.openExecution(task);
    }
    chunk.state = State.RUNNING;
    runningCount++;
    long chunkStartNanos = eventLoop.getTimeNanos();
    activityTimeNanos = chunkStartNanos;
    int[] partitionIndexes = task.isReplicatedOnly() ? new int[0] : chunk.partitionIndexes;
    Duration timeSlice = Duration.ofNanos(Math.min(TIME_SLICE_NANOS, getStartSlackNanos()));
    execution
        .executePartitions(partitionIndexes, chunk.contentIds, timeSlice)
        .whenCompleteAsync(
            (result, failure) -> {
              runningCount--;
              activityTimeNanos = eventLoop.getTimeNanos();
              long elapsedNanos = activityTimeNanos - chunkStartNanos;
              busyNanos += elapsedNanos;
              if (result != null) {
                recordResult(chunk, result, elapsedNanos);
              }
              finishChunk(chunk, failure);
              listener.accept(result == null ? 0 : result.rows().length);
            },
            eventLoop);
  }

  private void recordResult(Chunk chunk, ChunkResult result, long elapsedNanos) {
    chunk.rows = result.rows();
    chunk.cpuNanos = result.cpuNanos();
    int finishedCount = task.isReplicatedOnly() ? 1 : result.partitionCount();
    long partitionNanos = elapsedNanos / finishedCount;
    if (minPartitionNanos == 0 || partitionNanos < minPartitionNanos) {
      minPartitionNanos = partitionNanos;
    }
    int remainingCount = chunk.partitionIndexes.length - finishedCount;
    if (remainingCount > 1) {
      // Two halves can use two workers.
      chunks.add(chunk.splitOffTail(finishedCount + remainingCount / 2));
    }
    if (remainingCount > 0) {
      chunks.add(chunk.splitOffTail(finishedCount));
    }
  }

  private void finishChunk(Chunk chunk, @Nullable Throwable failure) {
    chunk.state = State.FINISHED;
    if (failure != null) {
      chunk.error = RemoteError.fromThrowable(failure);
    } else if (getResultBytes() > MAX_RESULT_BYTES) {
      dropUnneededResults();
      if (getResultBytes() > MAX_RESULT_BYTES) {
        String message =
            "partial results of %d bytes exceed a data node's limit of %d bytes"
                .formatted(getResultBytes(), MAX_RESULT_BYTES);
        chunk.error = new RemoteError(SqlState.PROGRAM_LIMIT_EXCEEDED, message, null);
      }
    }
    if (chunk.error != null) {
      chunk.rows = null;
      chunks.remove(chunk);
    }
    List.copyOf(chunk.subscribers).forEach(Runnable::run);
    dropUnneededChunks();
  }

  long getResultBytes() {
    long byteCount = 0;
    for (Chunk chunk : chunks) {
      byteCount += chunk.rows == null ? 0 : chunk.rows.length;
    }
    return byteCount;
  }

  void dropUnneededResults() {
    chunks.removeIf(chunk -> chunk.state == State.FINISHED && chunk.subscribers.isEmpty());
  }

  /** Returns whether no attempt can use the results any more. */
  boolean isExpired() {
    long nowNanos = eventLoop.getTimeNanos();
    if (attemptCount > 0 || isRunning()) {
      return false;
    }
    long idleNanos = nowNanos - activityTimeNanos;
    return idleNanos > RESULT_RETENTION_NANOS || nowNanos - deadlineNanos > 0;
  }
}
