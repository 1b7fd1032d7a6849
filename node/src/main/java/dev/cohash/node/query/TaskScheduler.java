package dev.cohash.node.query;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.query.Assignment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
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

  /** The tasks that may have a queued chunk. Most other tasks only hold delivered results. */
  private final Set<LocalTask> runnableTasks = new LinkedHashSet<>();

  /** An upper bound on the bytes of all results, which {@link #evictResults} makes exact. */
  private long keptBytes;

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

  /** Schedules the queued chunks of {@code task}. */
  void submitTask(LocalTask task) {
    runnableTasks.add(task);
    startChunks();
  }

  private void startChunks() {
    for (LocalTask task = findNextTask(); task != null; task = findNextTask()) {
      runningCount++;
      task.startChunk(
          resultBytes -> {
            runningCount--;
            keptBytes += resultBytes;
            if (keptBytes > MAX_KEPT_BYTES) {
              evictResults();
            }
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
    runnableTasks.removeIf(task -> !task.hasQueuedChunk());
    LocalTask best = null;
    for (LocalTask task : runnableTasks) {
      if ((runningCount < workerCount || !task.isRunning())
          && (best == null || task.getPriorityNanos() - best.getPriorityNanos() < 0)
          && task.canFinishPartition()) {
        best = task;
      }
    }
    return best;
  }

  /** Drops delivered results, oldest first, while the kept results exceed their limit. */
  private void evictResults() {
    keptBytes = tasks.values().stream().mapToLong(LocalTask::getResultBytes).sum();
    for (LocalTask task : tasks.values()) {
      if (keptBytes <= MAX_KEPT_BYTES) {
        return;
      }
      keptBytes -= task.getResultBytes();
      task.dropUnneededResults();
      keptBytes += task.getResultBytes();
    }
  }

  private void expireTasks() {
    tasks.values().removeIf(LocalTask::isExpired);
    if (!tasks.isEmpty()) {
      eventLoop.scheduleTask(EXPIRY_INTERVAL, this::expireTasks);
    }
  }
}
