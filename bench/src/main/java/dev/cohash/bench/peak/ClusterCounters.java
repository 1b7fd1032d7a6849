package dev.cohash.bench.peak;

import dev.cohash.bench.check.ResultTable;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Cumulative work of a cluster at one moment.
 *
 * @param requestedCount partitions that the rounds of queries asked for
 * @param executionCount partition executions, including hedges and retries
 */
public record ClusterCounters(
    long requestedCount, long executionCount, Map<Long, Duration> cpuTimeByPid) {
  public static ClusterCounters readCounters(LocalCluster cluster)
      throws IOException, SQLException {
    long requestedCount = 0;
    long executionCount = 0;
    for (String sqlUrl : cluster.getSqlUrls()) {
      try (Connection connection = SqlUrl.openConnection(sqlUrl)) {
        ResultTable totals = ResultTable.runQuery(connection, "SELECT * FROM cohash.query_totals");
        requestedCount +=
            Long.parseLong(Objects.requireNonNull(totals.getValue(0, "requested_partition_count")));
        executionCount +=
            Long.parseLong(Objects.requireNonNull(totals.getValue(0, "execution_count")));
      }
    }
    Map<Long, Duration> cpuTimes = new HashMap<>();
    for (ProcessEntry entry : cluster.getProcesses()) {
      entry
          .findProcess()
          .ifPresent(
              process ->
                  cpuTimes.put(
                      process.pid(), process.info().totalCpuDuration().orElse(Duration.ZERO)));
    }
    return new ClusterCounters(requestedCount, executionCount, cpuTimes);
  }

  /** Omits the processes that have exited since {@code start}. */
  public Duration getCpuTimeSince(ClusterCounters start) {
    return cpuTimeByPid.entrySet().stream()
        .map(
            entry ->
                entry
                    .getValue()
                    .minus(start.cpuTimeByPid.getOrDefault(entry.getKey(), Duration.ZERO)))
        .reduce(Duration.ZERO, Duration::plus);
  }

  double getExecutionRatioSince(ClusterCounters start) {
    return (double) (executionCount - start.executionCount)
        / (requestedCount - start.requestedCount);
  }
}
