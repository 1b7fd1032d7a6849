package dev.cohash.bench.overload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import dev.cohash.bench.peak.ClusterCounters;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Measures the CPU of the cluster during and after a query that cannot finish. */
final class CancellationScenario {
  /** Compares each line with up to 10,000 products. */
  private static final String SQL =
      """
      SELECT count(*) FROM line_items l JOIN products p ON p.list_price < l.unit_price
      WHERE p.product_id <= 10000""";

  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** From the end of the query to the start of the measurement. */
  private static final Duration STOP_DELAY = Duration.ofMillis(200);

  private final LocalCluster cluster;
  private final OverloadReport report;

  CancellationScenario(LocalCluster cluster, OverloadReport report) {
    this.cluster = cluster;
    this.report = report;
  }

  void runScenario() throws IOException, SQLException {
    sleepUninterruptibly(INTERVAL);
    double idleCores = measureCores();
    try (Connection connection =
            SqlUrl.openLabelReader(cluster.getSqlUrls().getFirst(), Duration.ZERO);
        Statement statement = connection.createStatement()) {
      report.addFigure("A query too heavy for its deadline", "%s", runToDeadline(connection));
      sleepUninterruptibly(STOP_DELAY);
      double expiredCores = measureCores();

      statement.execute("SET cohash.deadline = '1min'");
      CompletableFuture<Void> query =
          CompletableFuture.runAsync(() -> runUntilCanceled(statement), Thread::startVirtualThread);
      double runningCores = measureCores();
      statement.cancel();
      query.join();
      sleepUninterruptibly(STOP_DELAY);
      report.addFigure(
          "Cores idle / running / canceled / expired",
          "%.1f / %.1f / %.1f / %.1f",
          idleCores,
          runningCores,
          measureCores(),
          expiredCores);
    }
  }

  private static String runToDeadline(Connection connection) {
    try {
      return LabeledAnswer.runQuery(connection, SQL).notice();
    } catch (SQLException exception) {
      return String.valueOf(exception.getMessage()).lines().findFirst().orElse("");
    }
  }

  private static void runUntilCanceled(Statement statement) {
    try {
      statement.execute(SQL);
      throw new IllegalStateException("the query finished before its cancellation; raise --lines");
    } catch (SQLException exception) {
      if (!"57014".equals(exception.getSQLState())) {
        throw new IllegalStateException("expected SQLSTATE 57014 after a cancellation", exception);
      }
    }
  }

  private double measureCores() throws IOException {
    long startNanos = System.nanoTime();
    ClusterCounters before = ClusterCounters.readCounters(cluster);
    sleepUninterruptibly(INTERVAL);
    long elapsedNanos = System.nanoTime() - startNanos;
    return (double) ClusterCounters.readCounters(cluster).getCpuTimeSince(before).toNanos()
        / elapsedNanos;
  }
}
