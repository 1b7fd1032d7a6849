package dev.cohash.dispatch.node;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.error.SqlState;
import dev.cohash.dispatch.attempt.ResultSource;
import dev.cohash.dispatch.node.QueryBackend.Replica;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.PartitionContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes the partitions of one attempt on this node, reusing the subtasks of earlier attempts.
 */
final class LocalAttempt implements ResultSource {
  /** Small partitions share a subtask up to this size, which bounds the cost of recomputing one. */
  private static final long SUBTASK_ROW_COUNT = 1 << 20;

  /** After a commit all replicas are briefly behind, so hedging sooner than this gains nothing. */
  private static final long VERSION_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private final TaskRegistry tasks;
  private final QueryBackend backend;
  private final EventLoop eventLoop;
  private final LocalTask localTask;
  private final int[] partitionIndexes;
  private final long[] contentIds;
  private final Runnable listener;
  private final long startNanos;
  private final Runnable subtaskSubscriber = this::handleChange;
  private final List<Subtask> subtasks = new ArrayList<>();
  private final List<EventLoop.Timer> delayTimers = new ArrayList<>();
  private PartitionSet required = PartitionSet.EMPTY;
  private PartitionSet delayed = PartitionSet.EMPTY;
  private PartitionSet awaitingVersion = PartitionSet.EMPTY;
  private PartitionSet unavailable = PartitionSet.EMPTY;

  /** Partitions of a subtask that could not be read. Each is retried alone, to find the bad one. */
  private PartitionSet isolated = PartitionSet.EMPTY;

  /** The time until the last partition that was delayed, or awaited its version, was released. */
  private long blockedNanos;

  private boolean hasAwaitedVersion;
  private int executionCount;
  private @Nullable RemoteError error;

  LocalAttempt(
      TaskRegistry tasks,
      QueryBackend backend,
      EventLoop eventLoop,
      PartitionSet partitions,
      Assignment assignment,
      Runnable listener) {
    this.tasks = tasks;
    this.backend = backend;
    this.eventLoop = eventLoop;
    this.listener = listener;
    partitionIndexes = partitions.toIndexes();
    contentIds = assignment.contentIds();
    startNanos = eventLoop.getTimeNanos();
    localTask = tasks.openTask(assignment);
    localTask.addAttempt(assignment.task());
    error = tasks.findQueryError(assignment.task());
  }

  /** Blocks one partition for {@code delay}, as a stalled disk would. */
  void delayPartition(int partitionIndex, Duration delay) {
    PartitionSet partition = PartitionSet.fromIndexes(partitionIndex);
    delayed = delayed.plus(partition);
    delayTimers.add(
        eventLoop.scheduleTask(
            delay,
            () -> {
              delayed = delayed.minus(partition);
              blockedNanos = eventLoop.getTimeNanos() - startNanos;
              handleChange();
            }));
  }

  @Override
  public void setRequired(PartitionSet partitions) {
    required = partitions;
    updateSubtasks();
  }

  @Override
  public void limitDeadline(long timeNanos) {
    localTask.limitDeadline(timeNanos);
  }

  @Override
  public List<PartialResult> getResults() {
    List<PartialResult> results = new ArrayList<>();
    for (Subtask subtask : subtasks) {
      if (subtask.result != null) {
        results.add(subtask.result);
      }
    }
    return results;
  }

  @Override
  public boolean isReportDue() {
    PartitionSet finished = getPartitions(subtask -> subtask.result != null);
    PartitionSet remaining = required.minus(finished).minus(unavailable);
    // Finished results do not wait for a blocked partition, which is being hedged.
    return remaining.isEmpty() || (!finished.isEmpty() && delayed.containsAll(remaining));
  }

  @Override
  public Progress getProgress() {
    PartitionSet running = getPartitions(Subtask::isRunning);
    // The workers of a write are limited, so its queued partitions wait for the stalled ones.
    PartitionSet blocked =
        localTask.getTask().isWrite() ? getPartitions(subtask -> !subtask.isExecuted()) : running;
    PartitionSet stalled = localTask.isStalled() ? delayed.plus(blocked) : delayed;
    if (eventLoop.getTimeNanos() - startNanos > VERSION_WAIT_NANOS) {
      stalled = stalled.plus(awaitingVersion);
    }
    // A blocked partition counts as requested, although a cancellation may precede its execution.
    int requestedCount =
        executionCount + delayed.plus(awaitingVersion).intersectWith(required).getCount();
    PartitionSet finished = getPartitions(Subtask::isExecuted);
    return new Progress(
        running,
        localTask.getOverrunningPartitions().intersectWith(required),
        getPartitions(Subtask::isPartlyRead),
        finished,
        stalled.intersectWith(required),
        unavailable,
        List.of(),
        new Usage(requestedCount, 0));
  }

  @Override
  public Timings drainTimings(boolean isFinal) {
    long elapsedNanos = eventLoop.getTimeNanos() - startNanos;
    return new Timings(
        elapsedNanos,
        delayed.plus(awaitingVersion).intersects(required) ? elapsedNanos : blockedNanos,
        localTask.getUsage(),
        List.of(),
        localTask.listOperators());
  }

  @Override
  public @Nullable RemoteError getError() {
    return error;
  }

  @Override
  public void closeSource() {
    delayTimers.forEach(EventLoop.Timer::cancelTimer);
    setRequired(PartitionSet.EMPTY);
    localTask.removeAttempt();
  }

  private void handleChange() {
    updateSubtasks();
    listener.run();
  }

  private PartitionSet getPartitions(Predicate<Subtask> isSelected) {
    return PartitionSet.collectUnion(
        subtasks, subtask -> isSelected.test(subtask) ? subtask.partitions : PartitionSet.EMPTY);
  }

  /** Makes {@code subtasks} a disjoint cover of the required partitions that are ready to run. */
  private void updateSubtasks() {
    for (Subtask subtask : List.copyOf(subtasks)) {
      if (subtask.error != null) {
        recordFailure(subtask.partitions, subtask.error);
      }
      if (subtask.error != null || !required.containsAll(subtask.partitions)) {
        subtasks.remove(subtask);
        subtask.subscribers.remove(subtaskSubscriber);
      }
    }
    PartitionSet uncovered =
        required
            .minus(PartitionSet.collectUnion(subtasks, subtask -> subtask.partitions))
            .minus(delayed.plus(awaitingVersion).plus(unavailable));
    if (!uncovered.isEmpty() && error == null) {
      coverPartitions(uncovered);
    }
    localTask.scheduleSubtasks();
  }

  private void coverPartitions(PartitionSet partitions) {
    PartitionSet uncovered = partitions;
    for (Subtask subtask : localTask.getSubtasks()) {
      if (uncovered.containsAll(subtask.partitions)) {
        subscribeToSubtask(subtask);
        uncovered = uncovered.minus(subtask.partitions);
      }
    }
    if (!uncovered.isEmpty()) {
      createSubtasks(uncovered);
    }
  }

  private void recordFailure(PartitionSet partitions, RemoteError failure) {
    if (failure.sqlState() == SqlState.CONNECTION_FAILURE) {
      // The exchange of the fragment's sink is unreachable from this node.
      unavailable = unavailable.plus(partitions);
    } else if (failure.sqlState() != SqlState.DATA_CORRUPTED
        && failure.sqlState() != SqlState.IO_ERROR) {
      error = failure;
    } else if (partitions.getCount() == 1) {
      unavailable = unavailable.plus(partitions);
    } else {
      isolated = isolated.plus(partitions);
    }
  }

  private void createSubtasks(PartitionSet partitions) {
    Task task = localTask.getTask();
    Optional<Replica> replicated =
        tasks.acquireReplica(localTask, localTask.getReplicatedContent());
    BitSet absent = new BitSet();
    Map<Integer, Replica> members = new LinkedHashMap<>();
    long subtaskRowCount = 0;
    int[] indexes = partitions.toIndexes();
    // A random start keeps the same partitions from being last, and so late, in every query.
    int offset = Math.floorMod(task.id(), Math.max(1, indexes.length));
    for (int position = 0; position < indexes.length; position++) {
      int partitionIndex = indexes[(position + offset) % indexes.length];
      Optional<Replica> replica =
          task.isReplicatedOnly() || replicated.isEmpty()
              ? replicated
              : tasks.acquireReplica(localTask, getContent(partitionIndex));
      if (replica.isEmpty()) {
        absent.set(partitionIndex);
        continue;
      }
      boolean isAlone = isolated.contains(partitionIndex) || replica.get().hasBucketSteps(task);
      long weight = isAlone ? SUBTASK_ROW_COUNT + 1 : replica.get().getRowCount();
      if (subtaskRowCount + weight > SUBTASK_ROW_COUNT) {
        addSubtask(members);
        members.clear();
        subtaskRowCount = 0;
      }
      members.put(partitionIndex, replica.get());
      subtaskRowCount += weight;
    }
    addSubtask(members);
    handleAbsentPartitions(PartitionSet.fromBits(absent));
  }

  private void addSubtask(Map<Integer, Replica> members) {
    if (!members.isEmpty()) {
      executionCount += members.size();
      subscribeToSubtask(localTask.addSubtask(ImmutableMap.copyOf(members)));
    }
  }

  private void subscribeToSubtask(Subtask subtask) {
    subtasks.add(subtask);
    subtask.subscribers.add(subtaskSubscriber);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleAbsentPartitions(PartitionSet absent) {
    if (hasAwaitedVersion || absent.isEmpty()) {
      unavailable = unavailable.plus(absent);
      return;
    }
    boolean isWaiting = !awaitingVersion.isEmpty();
    awaitingVersion = awaitingVersion.plus(absent);
    if (!isWaiting) {
      backend
          .awaitVersion(localTask.getTask().loadVersion())
          .whenCompleteAsync(
              (_, _) -> {
                hasAwaitedVersion = true;
                awaitingVersion = PartitionSet.EMPTY;
                blockedNanos = eventLoop.getTimeNanos() - startNanos;
                handleChange();
              },
              eventLoop);
    }
  }

  private PartitionContent getContent(int partitionIndex) {
    return new PartitionContent(
        partitionIndex, contentIds[Arrays.binarySearch(partitionIndexes, partitionIndex)]);
  }
}
