package dev.cohash.bench.peak;

import com.google.common.collect.Streams;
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
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/** Cumulative work of a cluster at one moment. {@code totals} has an entry per coordinator. */
public record ClusterCounters(List<Totals> totals, Map<Long, Duration> cpuTimeByPid) {
  /**
   * One coordinator's counts since it started.
   *
   * @param requestedCount partitions that the rounds of queries asked for
   * @param executionCount partition executions, including hedges and retries
   * @param sentBytes with {@code receivedBytes}, the query messages exchanged with the nodes
   */
  public record Totals(
      long requestedCount,
      long executionCount,
      long sentBytes,
      long receivedBytes,
      long cpuMillis) {
    static final Totals ZERO = new Totals(0, 0, 0, 0, 0);

    private Totals combineCounts(Totals other, LongBinaryOperator operator) {
      return new Totals(
          operator.applyAsLong(requestedCount, other.requestedCount),
          operator.applyAsLong(executionCount, other.executionCount),
          operator.applyAsLong(sentBytes, other.sentBytes),
          operator.applyAsLong(receivedBytes, other.receivedBytes),
          operator.applyAsLong(cpuMillis, other.cpuMillis));
    }

    double getExecutionRatio() {
      return (double) executionCount / requestedCount;
    }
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

  public double getExecutionRatioSince(ClusterCounters start) {
    return getTotalsSince(start).getExecutionRatio();
  }

  /** Counts a coordinator that has restarted since {@code start} only from its restart. */
  Totals getTotalsSince(ClusterCounters start) {
    return Streams.zip(
            totals.stream(),
            start.totals.stream(),
            (after, before) ->
                before.requestedCount() <= after.requestedCount()
                    ? after.combineCounts(before, Math::subtractExact)
                    : after)
        .reduce(Totals.ZERO, (sum, next) -> sum.combineCounts(next, Long::sum));
  }

  private static List<Totals> readTotals(List<String> sqlUrls) {
    List<Totals> totals = new ArrayList<>();
    for (String sqlUrl : sqlUrls) {
      try (Connection connection = SqlUrl.openConnection(sqlUrl, Duration.ofSeconds(10))) {
        ResultTable row = ResultTable.runQuery(connection, "SELECT * FROM cohash.query_totals");
        ToLongFunction<String> read =
            column -> Long.parseLong(Objects.requireNonNull(row.getValue(0, column)));
        totals.add(
            new Totals(
                read.applyAsLong("requested_partition_count"),
                read.applyAsLong("execution_count"),
                read.applyAsLong("sent_bytes"),
                read.applyAsLong("received_bytes"),
                read.applyAsLong("cpu_ms")));
      } catch (SQLException e) {
        totals.add(Totals.ZERO); // The coordinator is down.
      }
    }
    return totals;
  }
}
