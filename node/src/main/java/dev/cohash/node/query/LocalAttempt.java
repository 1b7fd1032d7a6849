package dev.cohash.node.query;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.error.SqlState;
import dev.cohash.node.query.QueryBackend.Replica;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.query.Assignment;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.Progress;
import dev.cohash.rpc.query.ResultSource;
import dev.cohash.rpc.query.Task;
import dev.cohash.rpc.query.Usage;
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

/** Executes the partitions of one attempt on this node, reusing the chunks of earlier attempts. */
final class LocalAttempt implements ResultSource {
  /** Small partitions share a chunk up to this size, which bounds the cost of recomputing one. */
  private static final long CHUNK_ROW_COUNT = 1 << 20;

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
  private final Runnable chunkSubscriber = this::handleChange;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<EventLoop.Timer> delayTimers = new ArrayList<>();
  private PartitionSet required = PartitionSet.EMPTY;
  private PartitionSet delayed = PartitionSet.EMPTY;
  private PartitionSet awaitingVersion = PartitionSet.EMPTY;
  private PartitionSet unavailable = PartitionSet.EMPTY;

  /** Partitions of a chunk that could not be read. Each is retried alone, to find the bad one. */
  private PartitionSet isolated = PartitionSet.EMPTY;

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
    localTask.addAttempt();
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
              handleChange();
            }));
  }

  @Override
  public void setRequired(PartitionSet partitions) {
    required = partitions;
    updateChunks();
  }

  @Override
  public void limitDeadline(long timeNanos) {
    localTask.limitDeadline(timeNanos);
  }

  @Override
  public List<PartialResult> getResults() {
    List<PartialResult> results = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.result != null) {
        results.add(chunk.result);
      }
    }
    return results;
  }

  @Override
  public boolean isReportDue() {
    PartitionSet finished = getPartitions(chunk -> chunk.result != null);
    PartitionSet remaining = required.minus(finished).minus(unavailable);
    // Finished results do not wait for a blocked partition, which is being hedged.
    return remaining.isEmpty() || (!finished.isEmpty() && delayed.containsAll(remaining));
  }

  @Override
  public Progress getProgress() {
    PartitionSet running = getPartitions(Chunk::isRunning);
    PartitionSet stalled = localTask.isStalled() ? delayed.plus(running) : delayed;
    if (eventLoop.getTimeNanos() - startNanos > VERSION_WAIT_NANOS) {
      stalled = stalled.plus(awaitingVersion);
    }
    // A blocked partition counts as requested, although a cancellation may precede its execution.
    int requestedCount =
        executionCount + delayed.plus(awaitingVersion).intersectWith(required).getCount();
    return new Progress(
        running,
        getPartitions(Chunk::isPartlyRead),
        getPartitions(Chunk::isExecuted),
        stalled.intersectWith(required),
        unavailable,
        List.of(),
        new Usage(requestedCount, 0));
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
    updateChunks();
    listener.run();
  }

  private PartitionSet getPartitions(Predicate<Chunk> isSelected) {
    return PartitionSet.collectUnion(
        chunks, chunk -> isSelected.test(chunk) ? chunk.partitions : PartitionSet.EMPTY);
  }

  /** Makes {@code chunks} a disjoint cover of the required partitions that are ready to run. */
  private void updateChunks() {
    for (Chunk chunk : List.copyOf(chunks)) {
      if (chunk.error != null) {
        recordFailure(chunk.partitions, chunk.error);
      }
      if (chunk.error != null || !required.containsAll(chunk.partitions)) {
        chunks.remove(chunk);
        chunk.subscribers.remove(chunkSubscriber);
      }
    }
    PartitionSet uncovered =
        required
            .minus(PartitionSet.collectUnion(chunks, chunk -> chunk.partitions))
            .minus(delayed.plus(awaitingVersion).plus(unavailable));
    if (!uncovered.isEmpty() && error == null) {
      coverPartitions(uncovered);
    }
    localTask.scheduleChunks();
  }

  private void coverPartitions(PartitionSet partitions) {
    PartitionSet uncovered = partitions;
    for (Chunk chunk : localTask.getChunks()) {
      if (uncovered.containsAll(chunk.partitions)) {
        subscribeToChunk(chunk);
        uncovered = uncovered.minus(chunk.partitions);
      }
    }
    if (!uncovered.isEmpty()) {
      createChunks(uncovered);
    }
  }

  private void recordFailure(PartitionSet partitions, RemoteError failure) {
    if (failure.sqlState() != SqlState.DATA_CORRUPTED && failure.sqlState() != SqlState.IO_ERROR) {
      error = failure;
    } else if (partitions.getCount() == 1) {
      unavailable = unavailable.plus(partitions);
    } else {
      isolated = isolated.plus(partitions);
    }
  }

  private void createChunks(PartitionSet partitions) {
    Task task = localTask.getTask();
    Optional<Replica> replicated =
        tasks.acquireReplica(localTask, localTask.getReplicatedContent());
    BitSet absent = new BitSet();
    Map<Integer, Replica> members = new LinkedHashMap<>();
    long chunkRowCount = 0;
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
      boolean isAlone = isolated.contains(partitionIndex) || replica.get().isBucketed();
      long weight = isAlone ? CHUNK_ROW_COUNT + 1 : replica.get().getRowCount();
      if (chunkRowCount + weight > CHUNK_ROW_COUNT) {
        addChunk(members);
        members.clear();
        chunkRowCount = 0;
      }
      members.put(partitionIndex, replica.get());
      chunkRowCount += weight;
    }
    addChunk(members);
    handleAbsentPartitions(PartitionSet.fromBits(absent));
  }

  private void addChunk(Map<Integer, Replica> members) {
    if (!members.isEmpty()) {
      executionCount += members.size();
      subscribeToChunk(localTask.addChunk(ImmutableMap.copyOf(members)));
    }
  }

  private void subscribeToChunk(Chunk chunk) {
    chunks.add(chunk);
    chunk.subscribers.add(chunkSubscriber);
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
