package dev.cohash.bench.load;

import com.google.common.math.Quantiles;
import dev.cohash.bench.peak.ClusterCounters;
import dev.cohash.bench.peak.NodeOutages;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Times small batches, through each coordinator in turn, while some nodes are down. */
final class LiveBatchRun {
  /** Short, so that most node failures fall within a batch. */
  private static final Duration PAUSE = Duration.ofMillis(250);

  private static final int MAX_ATTEMPT_COUNT = 5;

  @Option(
      names = "--live-batches",
      paramLabel = "COUNT",
      description = "Small batches to time after the history, with nodes down.")
  private int batchCount;

  @Option(names = "--live-lines", paramLabel = "COUNT", description = "Line items in each.")
  private long batchLineCount = 100_000;

  @Option(
      names = "--down-percent",
      paramLabel = "PERCENT",
      description = "Of the nodes; half are killed and half are paused.")
  private double downPercent = 1;

  @Option(
      names = "--down-duration",
      paramLabel = "SECONDS",
      description = "The nodes that are down return after this time, and others fail.")
  private int downSeconds = 10;

  int getBatchCount() {
    return batchCount;
  }

  OrderRange getLoadedOrders(RetailSpec spec) {
    return new OrderRange(
        spec.getLiveBatch(0, batchLineCount).start(),
        spec.getLiveBatch(batchCount, batchLineCount).start());
  }

  /** Returns a report. A batch is timed from connecting until its acknowledgement. */
  String loadBatches(LocalCluster cluster, RetailGenerator generator)
      throws IOException, SQLException, InterruptedException {
    List<String> sqlUrls = cluster.getSqlUrls();
    List<Long> healthyMillis = new ArrayList<>();
    List<Long> waitingMillis = new ArrayList<>();
    ClusterCounters before = ClusterCounters.readCounters(cluster);
    try (NodeOutages outages =
        new NodeOutages(cluster, downPercent, downSeconds, generator.getSpec().seed())) {
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        long startNanos = System.nanoTime();
        loadBatch(sqlUrls.get(batchIndex % sqlUrls.size()), generator, batchIndex);
        long endNanos = System.nanoTime();
        (outages.isEveryPartitionHealthy(startNanos, endNanos) ? healthyMillis : waitingMillis)
            .add(Duration.ofNanos(endNanos - startNanos).toMillis());
        Thread.sleep(PAUSE);
      }
    }
    Duration cpuTime = ClusterCounters.readCounters(cluster).getCpuTimeSince(before);
    TextTable report =
        new TextTable("live batches", "count", "p50 ms", "p90 ms", "p99 ms", "max ms");
    addLatencies(report, "a live replica of every partition", healthyMillis);
    addLatencies(report, "a partition without one", waitingMillis);
    return "Milliseconds in order, with a live replica of every partition: %s%n%sCPU of the cluster: %d ms a batch, node restarts included."
        .formatted(healthyMillis, report, cpuTime.toMillis() / batchCount);
  }

  /** Sends the batch again if it has waited too long for a partition. */
  private void loadBatch(String sqlUrl, RetailGenerator generator, int batchIndex)
      throws IOException, SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      try (Connection connection = SqlUrl.openConnection(sqlUrl)) {
        RetailLoader.loadBatch(
            connection, generator, generator.getSpec().getLiveBatch(batchIndex, batchLineCount));
        return;
      } catch (SQLException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !"40001".equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  private static void addLatencies(TextTable report, String name, List<Long> millis) {
    if (millis.isEmpty()) {
      report.addRow(name, 0, "", "", "", "");
      return;
    }
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 90, 99, 100).compute(millis);
    List<Object> cells = new ArrayList<>(List.of(name, millis.size()));
    percentiles.values().forEach(value -> cells.add(Math.round(value)));
    report.addRow(cells.toArray());
  }
}
