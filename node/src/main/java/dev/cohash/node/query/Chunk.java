package dev.cohash.node.query;

import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Partitions that one call into the engine executes, and whose result is kept as a unit. */
final class Chunk {
  enum State {
    QUEUED,
    RUNNING,
    FINISHED,
  }

  final PartitionSet partitions;
  final long[] contentIds;

  /** The attempts that require this chunk, which run when it finishes. */
  final List<Runnable> subscribers = new ArrayList<>();

  State state = State.QUEUED;
  long busyNanos;
  byte @Nullable [] rows;
  @Nullable RemoteError error;

  Chunk(PartitionSet partitions, long[] contentIds) {
    this.partitions = partitions;
    this.contentIds = contentIds;
  }
}
