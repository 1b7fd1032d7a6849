package dev.cohash.bench.peak;

import dev.cohash.demo.client.ResultTable;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Cumulative work of a cluster at one moment. {@code totals} has an entry per coordinator. */
public record ClusterCounters(List<Totals> totals, Map<Long, Duration> cpuTimeByPid) {
  /**
   * One coordinator's counts since it started.
   *
   * @param requestedCount partitions that the rounds of queries asked for
   * @param executionCount partition executions, including hedges and retries
   */
  public record Totals(long requestedCount, long executionCount) {
    static final Totals ZERO = new Totals(0, 0);
  }

  public static ClusterCounters readCounters(LocalCluster cluster) throws IOException {
    return new ClusterCounters(readTotals(cluster.getSqlUrls()), readCpuTimes(cluster));
  }

  static ClusterCounters readCounters(PeakTarget target) throws IOException {
    return new ClusterCounters(readTotals(target.getSqlUrls()), target.readCpuTimes());
  }

  static Map<Long, Duration> readCpuTimes(LocalCluster cluster) throws IOException {
    Map<Long, Duration> cpuTimes = new HashMap<>();
    for (ProcessEntry entry : cluster.getProcesses()) {
      entry
          .findProcess()
          .ifPresent(
              process ->
                  cpuTimes.put(
                      process.pid(), process.info().totalCpuDuration().orElse(Duration.ZERO)));
    }
    return cpuTimes;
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

  /** Counts a coordinator that has restarted since {@code start} only from its restart. */
  public double getExecutionRatioSince(ClusterCounters start) {
    long requestedCount = 0;
    long executionCount = 0;
    for (int index = 0; index < totals.size(); index++) {
      Totals after = totals.get(index);
      Totals before =
          start.totals.get(index).requestedCount() <= after.requestedCount()
              ? start.totals.get(index)
              : Totals.ZERO;
      requestedCount += after.requestedCount() - before.requestedCount();
      executionCount += after.executionCount() - before.executionCount();
    }
    return (double) executionCount / requestedCount;
  }

  private static List<Totals> readTotals(List<String> sqlUrls) {
    List<Totals> totals = new ArrayList<>();
    for (String sqlUrl : sqlUrls) {
      try (Connection connection = SqlUrl.openConnection(sqlUrl, Duration.ofSeconds(10))) {
        ResultTable row = ResultTable.runQuery(connection, "SELECT * FROM cohash.query_totals");
        totals.add(
            new Totals(
                Long.parseLong(
                    Objects.requireNonNull(row.getValue(0, "requested_partition_count"))),
                Long.parseLong(Objects.requireNonNull(row.getValue(0, "execution_count")))));
      } catch (SQLException e) {
        totals.add(Totals.ZERO); // The coordinator is down.
      }
    }
    return totals;
  }
}
