package dev.cohash.node.query;

import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.PartitionSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Partitions that one call into the engine executes, and whose result is kept as a unit. */
final class Chunk {
  enum State {
    QUEUED,
    RUNNING,
    FINISHED,
  }

  /** In order of execution, as are {@code contentIds}. */
  int[] partitionIndexes;

  long[] contentIds;
  PartitionSet partitions;

  /** The attempts that require this chunk, which run when it finishes. */
  final List<Runnable> subscribers = new ArrayList<>();

  State state = State.QUEUED;
  long cpuNanos;
  byte @Nullable [] rows;
  @Nullable RemoteError error;

  Chunk(int[] partitionIndexes, long[] contentIds) {
    this.partitionIndexes = partitionIndexes;
    this.contentIds = contentIds;
    partitions = PartitionSet.fromIndexes(partitionIndexes);
  }

  /** Moves the partitions from position {@code keptCount} on to a new chunk. */
  Chunk splitOffTail(int keptCount) {
    Chunk tail =
        new Chunk(
            Arrays.copyOfRange(partitionIndexes, keptCount, partitionIndexes.length),
            Arrays.copyOfRange(contentIds, keptCount, contentIds.length));
    partitionIndexes = Arrays.copyOf(partitionIndexes, keptCount);
    contentIds = Arrays.copyOf(contentIds, keptCount);
    partitions = partitions.minus(tail.partitions);
    return tail;
  }
}
