package dev.cohash.bench.overload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.math.Quantiles;
import dev.cohash.bench.peak.ClusterCounters;
import dev.cohash.bench.peak.QueryDriver;
import dev.cohash.bench.peak.QueryRecord;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.LocalCluster.Signal;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Pauses or kills one node at a time while two clients repeat a query, so that one is running. */
final class NodeFailureScenario {
  private static final int CLIENT_COUNT = 2;
  private static final int TRIAL_COUNT = 4;
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final Analysts analysts;
  private final OverloadReport report;

  NodeFailureScenario(LocalCluster cluster, Analysts analysts, OverloadReport report) {
    this.cluster = cluster;
    this.analysts = analysts;
    this.report = report;
  }

  void runScenario() throws IOException, SQLException {
    List<PricingQuery> query = List.of(PricingQuery.listQueries().getFirst());
    try (QueryDriver driver = analysts.connectAnalysts(CLIENT_COUNT, query)) {
      List<String> nodeIds = sortNodesByCpuTime();
      for (Signal signal : List.of(Signal.STOP, Signal.KILL)) {
        List<QueryRecord> records = new ArrayList<>();
        List<Long> addedMillis = new ArrayList<>();
        for (int trialIndex = 0; trialIndex < TRIAL_COUNT; trialIndex++) {
          // The busiest nodes are aggregators.
          String nodeId = trialIndex % 2 == 0 ? nodeIds.removeLast() : nodeIds.removeFirst();
          addedMillis.add(runTrial(driver, signal, nodeId, records));
        }
        report.addPhase("SIG" + signal, records);
        report.addFigure("SIG" + signal + ": added to the slowest query, ms", "%s", addedMillis);
      }
    }
  }

  /** Returns the highest latency around the signal less the median before it, in milliseconds. */
  private long runTrial(QueryDriver driver, Signal signal, String nodeId, List<QueryRecord> records)
      throws IOException {
    List<QueryRecord> baseline = analysts.startClosedLoop(driver, CLIENT_COUNT, INTERVAL).join();
    CompletableFuture<List<QueryRecord>> clients =
        analysts.startClosedLoop(driver, CLIENT_COUNT, INTERVAL);
    sleepUninterruptibly(INTERVAL.dividedBy(4));
    cluster.signalProcesses(signal, List.of(nodeId));
    records.addAll(clients.join());
    cluster.signalProcesses(Signal.CONT, List.of(nodeId));
    cluster.awaitStarted(cluster.startProcesses(List.of(nodeId)));
    cluster.awaitReplication(Duration.ofMinutes(1));
    return Math.round(
        computeLatencyMillis(clients.join(), 100) - computeLatencyMillis(baseline, 50));
  }

  private static double computeLatencyMillis(List<QueryRecord> records, int percentile) {
    return Quantiles.percentiles()
        .index(percentile)
        .compute(records.stream().map(record -> record.latencyNanos() / 1e6).toList());
  }

  private List<String> sortNodesByCpuTime() throws IOException {
    Map<Long, Duration> cpuTimes = ClusterCounters.readCounters(cluster).cpuTimeByPid();
    return new ArrayList<>(
        cluster.getProcesses().stream()
            .filter(process -> process.role() == ProcessEntry.Role.NODE)
            .sorted(Comparator.comparing(process -> cpuTimes.get(process.pid())))
            .map(ProcessEntry::id)
            .toList());
  }
}
