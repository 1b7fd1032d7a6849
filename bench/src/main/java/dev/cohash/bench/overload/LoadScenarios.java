package dev.cohash.bench.overload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import dev.cohash.bench.peak.ClusterCounters;
import dev.cohash.bench.peak.PeakOptions;
import dev.cohash.bench.peak.QueryDriver;
import dev.cohash.bench.peak.QueryRecord;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry.Role;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The scenarios that send the pricing mix open-loop, at multiples of the measured capacity. */
final class LoadScenarios {
  /** Enough to saturate the cluster, and few enough that none is sampled. */
  private static final int SATURATING_CLIENT_COUNT = 6;

  /** The share of the capacity at which every answer should be exact. */
  private static final double LIGHT_LOAD_FACTOR = 0.25;

  private static final Duration BURST_DURATION = Duration.ofSeconds(2);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(8);
  private static final Duration RESTART_DURATION = Duration.ofSeconds(20);

  /** Compares each line with 100 products. */
  private static final PricingQuery HEAVY_QUERY =
      new PricingQuery(
          "cheaper_products",
          """
          SELECT count(*) AS pair_count FROM line_items l JOIN products p ON p.list_price < l.unit_price
          WHERE p.product_id <= 100 AND l.quantity <= ${quantity}""");

  private final LocalCluster cluster;
  private final Analysts analysts;
  private final OverloadReport report;

  /** The saturated throughput in whole queries a second, which no sustainable rate exceeds. */
  private final double capacity;

  /** Warms the cluster up, and measures its capacity. */
  LoadScenarios(LocalCluster cluster, Analysts analysts, OverloadReport report, Duration warmUp)
      throws SQLException {
    this.cluster = cluster;
    this.analysts = analysts;
    this.report = report;
    Duration measured = warmUp.dividedBy(3);
    try (QueryDriver driver =
        analysts.connectAnalysts(SATURATING_CLIENT_COUNT, PricingQuery.listQueries())) {
      analysts.startClosedLoop(driver, SATURATING_CLIENT_COUNT, warmUp.minus(measured)).join();
      long startNanos = System.nanoTime();
      double completedCount =
          analysts.startClosedLoop(driver, SATURATING_CLIENT_COUNT, measured).join().stream()
              .mapToDouble(QueryRecord::getIncludedShare)
              .sum();
      capacity = completedCount * 1e9 / (System.nanoTime() - startNanos);
    }
    report.addFigure("Capacity, queries a second", "%.1f", capacity);
  }

  void runBurst() throws IOException, SQLException {
    double rate = (double) Analysts.ANALYST_COUNT / BURST_DURATION.toSeconds();
    try (QueryDriver driver = connectAnalysts(rate)) {
      ClusterCounters before = ClusterCounters.readCounters(cluster);
      report.addPhase("Burst", analysts.startOpenLoop(driver, rate, BURST_DURATION).join());
      addCounters("Burst", before, driver);
    }
  }

  void runSustainedOverload(double factor, Duration duration) throws IOException, SQLException {
    try (QueryDriver driver = connectAnalysts(factor * capacity)) {
      ClusterCounters before = ClusterCounters.readCounters(cluster);
      CompletableFuture<List<QueryRecord>> overload =
          analysts.startOpenLoop(driver, factor * capacity, duration);
      sleepUninterruptibly(duration);
      long endNanos = System.nanoTime();
      List<QueryRecord> recovery = startLightLoad(driver, RECOVERY_DURATION).join();
      report.addPhase("Sustained", overload.join());
      report.addPhase("After it", recovery);
      addCounters("Sustained", before, driver);
      long recoveryNanos =
          recovery.stream()
              .filter(record -> record.getIncludedShare() < 1)
              .mapToLong(record -> record.arrivalNanos() - endNanos)
              .max()
              .orElse(0);
      report.addFigure("Last inexact arrival after it, s", "%.1f", recoveryNanos / 1e9);
    }
  }

  /** One user sends heavy queries as often as the cluster could answer ordinary ones. */
  void runHeavyUser(Duration duration) throws SQLException {
    try (QueryDriver others = connectAnalysts(LIGHT_LOAD_FACTOR * capacity);
        QueryDriver heavyUser =
            analysts.connectHeavyUser(countConnections(capacity), HEAVY_QUERY)) {
      CompletableFuture<List<QueryRecord>> heavy =
          analysts.startOpenLoop(heavyUser, capacity, duration);
      report.addPhase("Other users", startLightLoad(others, duration).join());
      report.addPhase("Heavy user", heavy.join());
      report.addFigure(
          "Heavy user: retries, own / others",
          "%d / %d",
          heavyUser.getRetryCount(),
          others.getRetryCount());
    }
  }

  /** Kills and restarts a node, and then a coordinator, under light load. */
  void runRestarts() throws IOException, SQLException {
    for (Role role : List.of(Role.NODE, Role.COORDINATOR)) {
      List<String> processIds = List.of(role.formatId(0));
      try (QueryDriver driver = connectAnalysts(LIGHT_LOAD_FACTOR * capacity)) {
        CompletableFuture<List<QueryRecord>> records = startLightLoad(driver, RESTART_DURATION);
        sleepUninterruptibly(Duration.ofSeconds(1));
        cluster.killProcesses(processIds);
        cluster.startProcesses(processIds);
        cluster.awaitStarted(processIds);
        // Clients that failed over do not return, so new ones reach the restarted coordinator.
        try (QueryDriver newClients =
            analysts.connectAnalysts(SATURATING_CLIENT_COUNT, PricingQuery.listQueries())) {
          report.addPhase(
              "Restarted " + role.getCommandName(),
              analysts.startOpenLoop(newClients, 3, RECOVERY_DURATION).join());
        }
        report.addPhase("Restarting " + role.getCommandName(), records.join());
      }
    }
  }

  private CompletableFuture<List<QueryRecord>> startLightLoad(
      QueryDriver driver, Duration duration) {
    return analysts.startOpenLoop(driver, LIGHT_LOAD_FACTOR * capacity, duration);
  }

  private QueryDriver connectAnalysts(double queriesPerSecond) throws SQLException {
    return analysts.connectAnalysts(
        Math.max(Analysts.ANALYST_COUNT, countConnections(queriesPerSecond)),
        PricingQuery.listQueries());
  }

  /** Returns enough connections that no arrival waits for one while answers are on time. */
  private static int countConnections(double queriesPerSecond) {
    return 20 + (int) (queriesPerSecond * PeakOptions.DEADLINE.toSeconds());
  }

  private void addCounters(String phaseName, ClusterCounters before, QueryDriver driver)
      throws IOException {
    report.addFigure(
        phaseName + ": executions per partition; retries",
        "%.4f; %d",
        ClusterCounters.readCounters(cluster).getExecutionRatioSince(before),
        driver.getRetryCount());
  }
}
