package dev.cohash.dispatch.node;

import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.load.PartitionContent;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Holds this node's tasks until no attempt can use their results. Confined to the event loop. */
final class TaskRegistry {
  private static final Duration EXPIRY_INTERVAL = Duration.ofMillis(500);

  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final EventLoop eventLoop;
  private final ResultCombiner combiner;
  private final Map<Long, LocalTask> tasks = new LinkedHashMap<>();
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
          return new LocalTask(assignment, backend, scheduler, eventLoop, combiner);
        });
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
    if (!tasks.isEmpty()) {
      eventLoop.scheduleTask(EXPIRY_INTERVAL, this::expireTasks);
    }
  }
}
