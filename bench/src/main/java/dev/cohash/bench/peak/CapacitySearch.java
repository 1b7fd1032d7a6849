package dev.cohash.bench.peak;

import com.google.common.math.Quantiles;
import dev.cohash.bench.peak.PeakReport.Outcome;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Tries Poisson arrival rates on a cluster without faults: first by a factor, then by bisection.
 */
final class CapacitySearch implements AutoCloseable {
  private static final int CONNECTION_COUNT = 300;
  private static final int CLOSED_LOOP_CLIENT_COUNT = 6;
  private static final double RATE_FACTOR = 1.3;
  private static final double MIN_SHARE = 0.99;

  private final LocalCluster cluster;
  private final QueryDriver driver;
  private final RunChecker checker;
  private final SplittableRandom random = new SplittableRandom(1);
  private final TextTable steps =
      new TextTable(
          "Rate/s", "Submitted/s", "Useful", "Included", "p50 / p99, ms", "CPU/query, ms");
  private final List<String> violations = new ArrayList<>();

  /** The highest submitted rate that met the criteria; arrivals vary around the nominal rate. */
  private double capacity;

  CapacitySearch(LocalCluster cluster, RetailSpec spec, Reference reference)
      throws IOException, SQLException {
    this.cluster = cluster;
    driver = new QueryDriver(cluster.getSqlUrls(), CONNECTION_COUNT, spec);
    checker = new RunChecker(reference, Set.of(), 100);
  }

  /** Runs a closed loop, and returns the queries per second of its last third. */
  double measureThroughput(Duration duration) {
    Duration third = duration.dividedBy(3);
    driver.runClosedLoop(duration.minus(third), CLOSED_LOOP_CLIENT_COUNT, random.split());
    return driver.runClosedLoop(third, CLOSED_LOOP_CLIENT_COUNT, random.split());
  }

  void tryRates(double firstRate, int stepCount, Duration stepDuration)
      throws IOException, SQLException {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = firstRate;
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      if (tryRate(rate, stepDuration)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      if (passedRate == 0) {
        rate /= RATE_FACTOR;
      } else {
        rate = Math.min(rate * RATE_FACTOR, Math.sqrt(passedRate * failedRate));
      }
    }
  }

  boolean hasViolations() {
    return !violations.isEmpty();
  }

  String formatReport() {
    return String.format(
        Locale.ROOT,
        "%s%s\nWrong answers: %d\nCapacity: %.1f queries/s",
        violations.isEmpty() ? "" : violations.getFirst() + "\n",
        steps,
        violations.size(),
        capacity);
  }

  @Override
  public void close() throws SQLException {
    driver.close();
  }

  /** Returns whether {@code queriesPerSecond} met the criteria. */
  private boolean tryRate(double queriesPerSecond, Duration duration)
      throws IOException, SQLException {
    ClusterCounters before = ClusterCounters.readCounters(cluster);
    List<QueryRecord> records =
        driver.sendQueries(duration, queriesPerSecond * 3600, random.split(), () -> 0);
    Duration cpuTime = ClusterCounters.readCounters(cluster).getCpuTimeSince(before);
    if (records.isEmpty()) {
      return false;
    }
    List<Outcome> outcomes = checker.checkAnswers(records);
    violations.addAll(RunChecker.listViolations(outcomes, 0));
    double submittedRate = (double) records.size() / duration.toSeconds();
    double usefulShare =
        (double) outcomes.stream().filter(Outcome::isUseful).count() / records.size();
    double includedShare =
        records.stream().mapToDouble(QueryRecord::getIncludedShare).average().orElseThrow();
    Map<Integer, Double> latencies =
        Quantiles.percentiles()
            .indexes(50, 99)
            .compute(records.stream().mapToDouble(record -> record.latencyNanos() / 1e6).toArray());
    steps.addRow(
        String.format(Locale.ROOT, "%.1f", queriesPerSecond),
        String.format(Locale.ROOT, "%.1f", submittedRate),
        String.format(Locale.ROOT, "%.1f%%", 100 * usefulShare),
        String.format(Locale.ROOT, "%.1f%%", 100 * includedShare),
        String.format(Locale.ROOT, "%.0f / %.0f", latencies.get(50), latencies.get(99)),
        cpuTime.toMillis() / records.size());
    boolean hasPassed = usefulShare >= MIN_SHARE && includedShare >= MIN_SHARE;
    if (hasPassed) {
      capacity = Math.max(capacity, submittedRate);
    }
    return hasPassed;
  }
}
