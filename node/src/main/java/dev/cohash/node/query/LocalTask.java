package dev.cohash.node.query;

import dev.cohash.common.error.SqlState;
import dev.cohash.node.query.Chunk.State;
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

  /** A chunk starts only if this multiple of its predicted time fits before the deadline. */
  private static final int DURATION_MARGIN = 2;

  private record ChunkTiming(int partitionCount, long busyNanos) {}

  private final Task task;
  private final QueryBackend backend;
  private final EventLoop eventLoop;
  private final long startNanos;
  private final long deadlineNanos;
  private final List<Chunk> chunks = new ArrayList<>();
  private @Nullable Execution execution;
  private int attemptCount;
  private int runningCount;
  private long busyNanos;
  private long activityTimeNanos;

  /** The finished chunk that took the least time. */
  private @Nullable ChunkTiming fastestChunk;

  LocalTask(Task task, long timeoutNanos, QueryBackend backend, EventLoop eventLoop) {
    this.task = task;
    this.backend = backend;
    this.eventLoop = eventLoop;
    startNanos = eventLoop.getTimeNanos();
    activityTimeNanos = startNanos;
    deadlineNanos = startNanos + timeoutNanos;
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
    chunks.removeIf(chunk -> chunk.state == State.QUEUED && chunk.subscribers.isEmpty());
    List<Chunk> running = chunks.stream().filter(chunk -> chunk.state == State.RUNNING).toList();
    if (execution != null
        && !running.isEmpty()
        && running.stream().allMatch(chunk -> chunk.subscribers.isEmpty())) {
      execution.cancelExecution();
      execution = null;
      chunks.removeAll(running);
    }
  }

  boolean hasQueuedChunk() {
    return findQueuedChunk().isPresent();
  }

  /**
   * Predicts from the other partitions only. A partition that is never started is then missing at
   * random, whereas one that is cut off is likely to be large. See journal/admission.md.
   */
  boolean canFinishNextChunk() {
    if (fastestChunk == null) {
      return true;
    }
    // A smaller chunk's time is mostly fixed cost, so it is not scaled up.
    int partitionCount = findQueuedChunk().orElseThrow().contentIds.length;
    double sizeRatio = Math.min(1, (double) partitionCount / fastestChunk.partitionCount());
    return DURATION_MARGIN * sizeRatio * fastestChunk.busyNanos()
        < deadlineNanos - eventLoop.getTimeNanos();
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
    int[] partitionIndexes = task.isReplicatedOnly() ? new int[0] : chunk.partitions.toIndexes();
    execution
        .executePartitions(partitionIndexes, chunk.contentIds)
        .whenCompleteAsync(
            (rows, failure) -> {
              runningCount--;
              activityTimeNanos = eventLoop.getTimeNanos();
              chunk.busyNanos = activityTimeNanos - chunkStartNanos;
              busyNanos += chunk.busyNanos;
              finishChunk(chunk, rows, failure);
              listener.accept(rows == null ? 0 : rows.length);
            },
            eventLoop);
  }

  private void finishChunk(Chunk chunk, byte @Nullable [] rows, @Nullable Throwable failure) {
    chunk.state = State.FINISHED;
    chunk.rows = rows;
    if (failure == null && (fastestChunk == null || chunk.busyNanos < fastestChunk.busyNanos())) {
      fastestChunk = new ChunkTiming(chunk.contentIds.length, chunk.busyNanos);
    }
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
