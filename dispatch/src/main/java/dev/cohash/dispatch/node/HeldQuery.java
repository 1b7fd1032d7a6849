package dev.cohash.dispatch.node;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.scheduler.Job;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The large results of one query on this node, and their merges. Confined to the event loop. */
final class HeldQuery {
  /** The encoded rows of each held result, by its id. */
  final Map<Long, List<byte[]>> results = new HashMap<>();

  /** The requests that are being answered, by their id. */
  final Map<Long, RangeResponder> responders = new LinkedHashMap<>();

  /** By task id. All ranges of one merge share a job. */
  final Map<Long, Job> jobs = new HashMap<>();

  /** Is charged for the results, and for the rows that wait for a merge. */
  final MemoryAccount memory;

  /** Kept here, because the store may drop that version during a long query. */
  QueryBackend.@Nullable Replica replicated;

  @Nullable RemoteError error;
  EventLoop.Timer leaseTimer = () -> {};

  HeldQuery(MemoryPool pool, String roleName, EventLoop eventLoop) {
    memory = pool.openAccount(roleName, () -> eventLoop.execute(this::failForMemory));
  }

  /** Charges rows that are on the heap. If they do not fit, sets {@link #error}. */
  void reserveBytes(long byteCount) {
    if (!memory.tryClaimBytes(byteCount)) {
      failForMemory();
    }
  }

  void releaseResults() {
    List.copyOf(responders.values()).forEach(RangeResponder::closeResponder);
    results.clear();
    memory.close();
  }

  private void failForMemory() {
    RemoteError limitError =
        RemoteError.fromThrowable(
            memory.createExhaustionError(
                "a node holds %d bytes of this query's groups, and its %d bytes of query memory are exhausted"
                    .formatted(memory.getReservedBytes(), memory.getPool().getCapacityBytes())));
    error = limitError;
    List.copyOf(responders.values()).forEach(responder -> responder.sendError(limitError));
    releaseResults();
  }
}
