package dev.cohash.dispatch.node;

import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.load.PartitionContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Holds this node's tasks until no attempt can use their results. Confined to the event loop. */
final class TaskRegistry {
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(500);

  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final EventLoop eventLoop;
  private final ResultCombiner combiner;
  private final Map<Long, LocalTask> tasks = new LinkedHashMap<>();

  /** By query id, for as long as the query has a task. */
  private final Map<Long, RemoteError> queryErrors = new HashMap<>();

  private long openedTaskCount;

  TaskRegistry(
      QueryBackend backend, CoreScheduler scheduler, EventLoop eventLoop, ResultCombiner combiner) {
    this.combiner = combiner;
    this.backend = backend;
    this.scheduler = scheduler;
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
          long queryId = assignment.task().policy().queryId();
          return new LocalTask(
              assignment,
              backend,
              scheduler,
              eventLoop,
              combiner,
              error -> failQuery(queryId, error));
        });
  }

  /** Returns the error with which another task has failed the query of {@code task}, if any. */
  @Nullable RemoteError findQueryError(Task task) {
    return queryErrors.get(task.policy().queryId());
  }

  /**
   * Fails all tasks of a query without waiting for their cancellations. Each would otherwise fill
   * the heap in turn, and the collections would keep the event loop from reading those messages.
   */
  private void failQuery(long queryId, RemoteError error) {
    queryErrors.put(queryId, error);
    // A notification assigns the free cores, so all tasks stop before the first.
    List<Runnable> notifications = new ArrayList<>();
    for (LocalTask task : tasks.values()) {
      if (task.getTask().policy().queryId() == queryId) {
        notifications.add(task.abortSubtasks(error));
      }
    }
    notifications.forEach(Runnable::run);
  }

  long getOpenedTaskCount() {
    return openedTaskCount;
  }

  /**
   * Returns {@code content} from the store, or else from a task of the same query, and makes {@code
   * localTask} retain it. A long query thus keeps its version after the store has dropped it.
   */
  Optional<Replica> acquireReplica(LocalTask localTask, PartitionContent content) {
    Optional<Replica> replica = findReplica(localTask.getTask().policy().queryId(), content);
    replica.ifPresent(found -> localTask.retainReplica(content, found));
    return replica;
  }

  /** As {@link #acquireReplica}, but the caller retains the result. */
  Optional<Replica> findReplica(long queryId, PartitionContent content) {
    return backend
        .findReplica(content.partitionIndex(), content.contentId())
        .or(
            () ->
                tasks.values().stream()
                    .filter(other -> other.getTask().policy().queryId() == queryId)
                    .flatMap(other -> other.findRetainedReplica(content).stream())
                    .findFirst());
  }

  private void expireTasks() {
    tasks.values().removeIf(LocalTask::releaseIfExpired);
    queryErrors
        .keySet()
        .removeIf(
            queryId ->
                tasks.values().stream()
                    .noneMatch(task -> task.getTask().policy().queryId() == queryId));
    if (!tasks.isEmpty()) {
      eventLoop.scheduleTask(EXPIRY_INTERVAL, this::expireTasks);
    }
  }
}
