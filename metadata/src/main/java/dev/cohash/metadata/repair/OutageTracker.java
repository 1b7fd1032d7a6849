package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Measures how long nodes have been down, on the leader's monotonic clock. Only time between two
 * polls that both missed a node counts, and only up to {@link #MAX_POLL_GAP} of it, so a pause of
 * the leader does not use up a grace period.
 */
final class OutageTracker {
  private static final Duration MAX_POLL_GAP = Duration.ofSeconds(10);

  /** More than one in this many nodes being down is a mass outage. */
  private static final int MASS_OUTAGE_DIVISOR = 4;

  private final Map<Integer, Long> downNanos = new HashMap<>();
  private long lastPollNanos;
  private boolean isMassOutage;

  /**
   * Records a poll. A mass outage is most likely power or network and ends by itself, whereas
   * rebuilding would overload the survivors, so it restarts every grace period.
   *
   * @param loadedNodeIds the nodes that have replicas; one whose replicas were rebuilt is harmless
   */
  void recordPoll(Set<Integer> downNodeIds, Set<Integer> loadedNodeIds, long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - lastPollNanos, MAX_POLL_GAP.toNanos());
    lastPollNanos = nowNanos;
    long downCount = downNodeIds.stream().filter(loadedNodeIds::contains).count();
    isMassOutage = downCount > Math.max(1, loadedNodeIds.size() / MASS_OUTAGE_DIVISOR);
    downNanos.keySet().retainAll(isMassOutage ? Set.of() : downNodeIds);
    downNodeIds.forEach(id -> downNanos.merge(id, 0L, (nanos, _) -> nanos + elapsedNanos));
  }

  void resetOutages() {
    downNanos.clear();
  }

  boolean isMassOutage() {
    return isMassOutage;
  }

  Set<Integer> findNodesDownFor(Duration duration) {
    return Set.copyOf(Maps.filterValues(downNanos, nanos -> nanos >= duration.toNanos()).keySet());
  }
}
