package dev.cohash.rpc.replication;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;

/** Reads a node's backlog entries after {@code afterVersion}. */
public record ReadBacklog(long afterVersion) implements Request<ReadBacklog.Page>, Bulk {
  /** {@code entries} are in order of load version, and empty only if there is no further one. */
  public record Page(List<BacklogEntry> entries) {}
}
