package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;

/** Asks whether a node stores the delta of {@code backlog} that applies to {@code contentId}. */
public record FindBacklogDelta(int partitionIndex, Backlog backlog, long contentId)
    implements Request<FindBacklogDelta.Result> {
  public record Result(boolean isStored) {}
}
