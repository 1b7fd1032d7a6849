package dev.cohash.node.query;

import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.node.query.Chunk.State;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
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
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Executes the partitions of one attempt on this node, reusing the chunks of earlier attempts. */
final class LocalAttempt implements ResultSource {
  /** Small partitions share a chunk up to this size, which bounds the cost of recomputing one. */
  private static final long CHUNK_ROW_COUNT = 1 << 20;

  /** After a commit all replicas are briefly behind, so hedging sooner than this gains nothing. */
  private static final long VERSION_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private final TaskScheduler scheduler;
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
  private long droppedCpuNanos;
  private @Nullable RemoteError error;

  LocalAttempt(
      TaskScheduler scheduler,
      QueryBackend backend,
      EventLoop eventLoop,
      PartitionSet partitions,
      Assignment assignment,
      Runnable listener) {
    this.scheduler = scheduler;
    this.backend = backend;
    this.eventLoop = eventLoop;
    this.listener = listener;
    partitionIndexes = partitions.toIndexes();
    contentIds = assignment.contentIds();
    startNanos = eventLoop.getTimeNanos();
    localTask = scheduler.openTask(assignment);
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
    // A poll after the deadline resumes the chunks that the deadline held back.
    scheduler.submitTask(localTask);
  }

  @Override
  public List<PartialResult> getResults() {
    List<PartialResult> results = new ArrayList<>();
    for (Chunk chunk : chunks) {
      if (chunk.rows != null) {
        results.add(new PartialResult(chunk.partitions, chunk.rows));
      }
    }
    return results;
  }

  @Override
  public boolean isReportDue() {
    PartitionSet finished = getPartitions(State.FINISHED);
    PartitionSet remaining = required.minus(finished).minus(unavailable);
    // Finished results do not wait for a blocked partition, which is being hedged.
    return remaining.isEmpty() || (!finished.isEmpty() && delayed.containsAll(remaining));
  }

  @Override
  public Progress getProgress() {
    PartitionSet running = getPartitions(State.RUNNING);
    PartitionSet stalled = localTask.isStalled() ? delayed.plus(running) : delayed;
    if (eventLoop.getTimeNanos() - startNanos > VERSION_WAIT_NANOS) {
      stalled = stalled.plus(awaitingVersion);
    }
    // A blocked partition counts as requested, although a cancellation may precede its execution.
    int requestedCount = executionCount + delayed.plus(awaitingVersion).getCount();
    long cpuNanos = droppedCpuNanos + chunks.stream().mapToLong(chunk -> chunk.cpuNanos).sum();
    return new Progress(
        running,
        getPartitions(State.FINISHED),
        stalled.intersectWith(required),
        unavailable,
        List.of(),
        new Usage(requestedCount, 0, cpuNanos));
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

  private PartitionSet getPartitions(State state) {
    return PartitionSet.collectUnion(
        chunks, chunk -> chunk.state == state ? chunk.partitions : PartitionSet.EMPTY);
  }

  /** Makes {@code chunks} a disjoint cover of the required partitions that are ready to run. */
  private void updateChunks() {
    boolean hasDroppedChunk = false;
    for (Chunk chunk : List.copyOf(chunks)) {
      if (chunk.error != null) {
        recordFailure(chunk.partitions, chunk.error);
      }
      if (chunk.error != null || !required.containsAll(chunk.partitions)) {
        chunks.remove(chunk);
        droppedCpuNanos += chunk.cpuNanos;
        chunk.subscribers.remove(chunkSubscriber);
        hasDroppedChunk = true;
      }
    }
    if (hasDroppedChunk) {
      localTask.stopUnneededWork();
    }
    PartitionSet uncovered =
        required
            .minus(PartitionSet.collectUnion(chunks, chunk -> chunk.partitions))
            .minus(delayed.plus(awaitingVersion).plus(unavailable));
    if (uncovered.isEmpty() || error != null) {
      return;
    }
    for (Chunk chunk : localTask.getChunks()) {
      if (uncovered.containsAll(chunk.partitions)) {
        subscribeToChunk(chunk);
        uncovered = uncovered.minus(chunk.partitions);
      }
    }
    createChunks(uncovered);
    scheduler.submitTask(localTask);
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
    OptionalLong replicatedRowCount =
        backend.findRowCount(PartitionEntry.REPLICATED_PARTITION_INDEX, task.replicatedContentId());
    BitSet absent = new BitSet();
    List<Integer> members = new ArrayList<>();
    long chunkRowCount = 0;
    int[] indexes = partitions.toIndexes();
    // A random start keeps the same partitions from being last, and so late, in every query.
    int offset = Math.floorMod(task.id(), Math.max(1, indexes.length));
    for (int position = 0; position < indexes.length; position++) {
      int partitionIndex = indexes[(position + offset) % indexes.length];
      OptionalLong rowCount =
          task.isReplicatedOnly() || replicatedRowCount.isEmpty()
              ? replicatedRowCount
              : backend.findRowCount(partitionIndex, getContentId(partitionIndex));
      if (rowCount.isEmpty()) {
        absent.set(partitionIndex);
        continue;
      }
      long weight = isolated.contains(partitionIndex) ? CHUNK_ROW_COUNT + 1 : rowCount.getAsLong();
      if (chunkRowCount + weight > CHUNK_ROW_COUNT) {
        addChunk(members);
        members.clear();
        chunkRowCount = 0;
      }
      members.add(partitionIndex);
      chunkRowCount += weight;
    }
    addChunk(members);
    handleAbsentPartitions(PartitionSet.fromBits(absent));
  }

  private void addChunk(List<Integer> members) {
    if (!members.isEmpty()) {
      Chunk chunk =
          new Chunk(
              Ints.toArray(members), members.stream().mapToLong(this::getContentId).toArray());
      executionCount += members.size();
      localTask.addChunk(chunk);
      subscribeToChunk(chunk);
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

  private long getContentId(int partitionIndex) {
    return contentIds[Arrays.binarySearch(partitionIndexes, partitionIndex)];
  }
}
