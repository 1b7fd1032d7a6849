package dev.cohash.node.query;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.query.Assignment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds this node's tasks, and assigns their chunks to workers. Confined to the event loop. */
final class TaskScheduler {
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(500);
  private static final long MAX_KEPT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** Extra workers for tasks that have none, so that a long or stuck chunk blocks no other task. */
  private static final int EXTRA_WORKER_COUNT = 2;

  private final QueryBackend backend;
  private final EventLoop eventLoop;
  private final Map<Long, LocalTask> tasks = new LinkedHashMap<>();
  private int runningCount;
  private long openedTaskCount;

  TaskScheduler(QueryBackend backend, EventLoop eventLoop) {
    this.backend = backend;
    this.eventLoop = eventLoop;
  }

  LocalTask openTask(Assignment assignment) {
    if (tasks.isEmpty()) {
      eventLoop.scheduleTask(EXPIRY_INTERVAL, this::expireTasks);
    }
    return tasks.computeIfAbsent(
        assignment.task().id(),
        _ -> {
          openedTaskCount++;
          return new LocalTask(assignment.task(), assignment.timeoutNanos(), backend, eventLoop);
        });
  }

  long getOpenedTaskCount() {
    return openedTaskCount;
  }

  /** Starts queued chunks while there are workers for them. */
  void startChunks() {
    for (LocalTask task = findNextTask(); task != null; task = findNextTask()) {
      runningCount++;
      task.startChunk(
          () -> {
            runningCount--;
            evictResults();
            startChunks();
          });
    }
  }

  private @Nullable LocalTask findNextTask() {
    // With two workers at least, one stuck chunk does not hold back the rest of its task.
    int workerCount = Math.max(2, backend.getWorkerCount());
    if (runningCount >= workerCount + EXTRA_WORKER_COUNT) {
      return null;
    }
    LocalTask best = null;
    for (LocalTask task : tasks.values()) {
      if ((runningCount < workerCount || !task.isRunning())
          && (best == null || task.getPriorityNanos() - best.getPriorityNanos() < 0)
          && task.hasQueuedChunk()) {
        best = task;
      }
    }
    return best;
  }

  /** Drops delivered results, oldest first, while the kept results exceed their limit. */
  private void evictResults() {
    long excessBytes = -MAX_KEPT_BYTES;
    for (LocalTask task : tasks.values()) {
      excessBytes += task.getResultBytes();
    }
    for (LocalTask task : tasks.values()) {
      if (excessBytes <= 0) {
        return;
      }
      excessBytes -= task.getResultBytes();
      task.dropUnneededResults();
      excessBytes += task.getResultBytes();
    }
  }

  private void expireTasks() {
    tasks.values().removeIf(LocalTask::isExpired);
    if (!tasks.isEmpty()) {
      eventLoop.scheduleTask(EXPIRY_INTERVAL, this::expireTasks);
    }
  }
}
