package dev.cohash.dispatch.attempt;

import dev.cohash.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The nodes on which a task was still queued long after most of their cell had finished it. New
 * tasks prefer the other replicas until that queue has drained, which needs no duplicate execution.
 */
final class BackloggedNodes {
  /** A few ticks of the waiting task. A longer time moves the backlog to the other replicas. */
  private static final long EXPIRY_NANOS = Duration.ofMillis(50).toNanos();

  private final Map<Address, Long> backlogNanosByNode = new HashMap<>();

  void recordBacklog(Address node, long nowNanos) {
    backlogNanosByNode.put(node, nowNanos);
  }

  boolean hasBacklog(Address node, long nowNanos) {
    Long backlogNanos = backlogNanosByNode.get(node);
    return backlogNanos != null && nowNanos - backlogNanos < EXPIRY_NANOS;
  }
}
