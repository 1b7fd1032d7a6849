package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.replication.NodeReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The last report of each node, so that one missed poll does not undo what the node needs. */
final class ReportHistory {
  /** How long a report stands for a node that is unreachable. */
  private static final Duration MAX_REPORT_AGE = Duration.ofMinutes(1);

  /**
   * With more pending deltas, none is kept for a copy. Less than {@link
   * RepairController#MAX_PENDING_DELTA_COUNT_IN_GRACE_PERIOD}, so that no copy ends a grace period.
   */
  private static final int MAX_PENDING_DELTA_COUNT = 200_000;

  private final Map<Integer, NodeReport> lastReports = new HashMap<>();
  private final Map<Integer, Long> reportNanos = new HashMap<>();
  private long lastPollNanos;

  void recordPoll(ReplicaInventory inventory, long nowNanos) {
    lastPollNanos = nowNanos;
    lastReports.putAll(inventory.reports());
    lastReports.keySet().retainAll(inventory.state().membership().nodes().keySet());
    inventory.reports().keySet().forEach(nodeId -> reportNanos.put(nodeId, nowNanos));
    reportNanos.keySet().retainAll(lastReports.keySet());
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
