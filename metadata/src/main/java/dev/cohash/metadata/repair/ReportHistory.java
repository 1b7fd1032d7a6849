package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The last report of each node, so that one missed poll does not undo what the node needs. */
final class ReportHistory {
  /** How long a report stands for a node that is unreachable. */
  private static final Duration MAX_REPORT_AGE = Duration.ofMinutes(1);

  private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(4);

  /**
   * With more pending deltas, none is kept for a copy. Less than {@link
   * RepairController#MAX_PENDING_DELTA_COUNT_IN_GRACE_PERIOD}, so that no copy ends a grace period.
   */
  private static final int MAX_PENDING_DELTA_COUNT = 200_000;

  private final Map<Integer, NodeReport> lastReports = new HashMap<>();
  private final Map<Integer, Long> reportNanos = new HashMap<>();

  /** For each node that the last poll missed, the time of the first such poll. */
  private final Map<Integer, Long> missNanos = new HashMap<>();

  private long lastPollNanos;

  void recordPoll(ReplicaInventory inventory, long nowNanos) {
    lastPollNanos = nowNanos;
    lastReports.putAll(inventory.reports());
    lastReports.keySet().retainAll(inventory.state().membership().nodes().keySet());
    inventory.reports().keySet().forEach(nodeId -> reportNanos.put(nodeId, nowNanos));
    reportNanos.keySet().retainAll(lastReports.keySet());
    Set<Integer> missedIds =
        Sets.difference(
            inventory.state().membership().nodes().keySet(), inventory.reports().keySet());
    missNanos.keySet().retainAll(missedIds);
    missedIds.forEach(nodeId -> missNanos.putIfAbsent(nodeId, nowNanos));
  }

  /** Returns whether a node has no recent report, but is not yet known to be down either. */
  boolean isUnknown(int nodeId) {
    return !getRecentReports().containsKey(nodeId)
        && lastPollNanos - missNanos.getOrDefault(nodeId, lastPollNanos)
            < MIN_OUTAGE_DURATION.toNanos();
  }

  Map<Integer, NodeReport> getLastReports() {
    return lastReports;
  }

  Map<Integer, NodeReport> getRecentReports() {
    return Maps.filterKeys(
        lastReports,
        nodeId ->
            lastPollNanos - reportNanos.getOrDefault(nodeId, lastPollNanos)
                < MAX_REPORT_AGE.toNanos());
  }

  /**
   * Returns, by partition index, the load version after which the deltas must stay pending, since a
   * node will apply them to a copy.
   */
  Map<Integer, Long> findCopyVersions(MetadataState state) {
    Map<Integer, Long> copyVersions = new HashMap<>();
    if (state.staging().countPendingDeltas() <= MAX_PENDING_DELTA_COUNT) {
      for (NodeReport report : getRecentReports().values()) {
        if (report.copyVersions() != null && !report.hasWriteFailure()) {
          report
              .copyVersions()
              .forEach(
                  (index, version) ->
                      copyVersions.merge(
                          index, Math.max(version, report.getLoadVersion(index)), Math::min));
        }
      }
    }
    return copyVersions;
  }
}
