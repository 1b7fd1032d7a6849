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

  private record Backlog(long startNanos, long observationNanos) {}

  private final Map<Address, Backlog> backlogs = new HashMap<>();

  /** Records that a task from {@code startNanos} is still queued. The oldest task counts. */
  void recordBacklog(Address node, long startNanos, long nowNanos) {
    if (nowNanos - startNanos >= getDelayNanos(node, nowNanos)) {
      backlogs.put(node, new Backlog(startNanos, nowNanos));
    }
  }

  /** Returns the age of the oldest task that is queued on {@code node}; 0 without a backlog. */
  long getDelayNanos(Address node, long nowNanos) {
    Backlog backlog = backlogs.get(node);
    return backlog != null && nowNanos - backlog.observationNanos() < EXPIRY_NANOS
        ? nowNanos - backlog.startNanos()
        : 0;
  }
}
