package dev.cohash.bench.peak;

import static java.util.stream.Collectors.toSet;

import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Runs the peak scenario on a cluster that holds the retail history, and checks its answers. */
public final class PeakScenario {
  private final PeakTarget cluster;
  private final RetailGenerator generator;
  private final PeakOptions options;
  private final PrintWriter progress;

  public PeakScenario(
      PeakTarget cluster, RetailGenerator generator, PeakOptions options, PrintWriter progress) {
    this.cluster = cluster;
    this.generator = generator;
    this.options = options;
    this.progress = progress;
  }

  public RecordedRun runScenario() throws IOException, SQLException {
    SplittableRandom random = new SplittableRandom(options.faultSeed);
    long startVersion = cluster.readStatus().loadVersion();
    int earlierBatchCount = countLiveBatches();
    FaultLog faultLog = FaultLog.createLog(cluster.getSqlUrls().getFirst());
    LiveLoader loader =
        new LiveLoader(cluster.getSqlUrls(), generator, options.loadLineCount, earlierBatchCount);
    try (QueryDriver driver =
        new QueryDriver(cluster.getSqlUrls(), options.connectionCount, generator.getSpec())) {
      progress.printf("Warming up for %d s%n", options.warmUpSeconds);
      driver.sendQueries(
          Duration.ofSeconds(options.warmUpSeconds),
          options.queriesPerHour,
          random.split(),
          () -> 0);
      progress.printf("Measuring for %d s%n", options.durationSeconds);
      ClusterCounters before = ClusterCounters.readCounters(cluster);
      RunTimings.Start timingStart = RunTimings.Start.readStart(cluster.getSqlUrls());
      List<QueryRecord> records = sendQueriesUnderFaults(driver, loader, faultLog, random);
      ClusterCounters after = ClusterCounters.readCounters(cluster);
      return new RecordedRun(
          generator.getSpec(),
          options.loadLineCount,
          startVersion - earlierBatchCount,
          startVersion,
          records,
          records.stream()
              .filter(
                  record ->
                      faultLog.isEveryPartitionHealthy(
                          record.arrivalNanos(), record.arrivalNanos() + record.latencyNanos()))
              .map(QueryRecord::arrivalNanos)
              .collect(toSet()),
          System.currentTimeMillis() - System.nanoTime() / 1_000_000,
          loader.getLatencies(),
          loader.getFailures(),
          after.getTotalsSince(before),
          after.getCpuTimeSince(before),
          timingStart.readTimings());
    }
  }

  /** Returns empty if the options name no reference. */
  public Optional<PeakReport> checkRun(RecordedRun run) throws IOException, SQLException {
    if (options.reference == PeakOptions.ReferenceKind.NONE) {
      return Optional.empty();
    }
    progress.printf("Checking %d answers%n", run.queries().size());
    try (Reference reference =
        options.reference == PeakOptions.ReferenceKind.CLUSTER
            ? new ClusterReference(cluster.getSqlUrls())
            : new DuckDbReference(cluster.getScratchDirectory(), run)) {
      RunChecker checker =
          new RunChecker(reference, run.healthyArrivalNanos(), options.checkedPercent);
      return Optional.of(new PeakReport(run, checker.checkAnswers(run.queries())));
    }
  }

  private List<QueryRecord> sendQueriesUnderFaults(
      QueryDriver driver, LiveLoader loader, FaultLog faultLog, SplittableRandom random)
      throws IOException {
    // Closed in this order: faults stop, nodes return, then a waiting load can finish.
    try (ScheduledExecutorService loadThread = Executors.newSingleThreadScheduledExecutor();
        FaultInjector injector = new FaultInjector(cluster, options, faultLog, random.split());
        ScheduledExecutorService faultThread = Executors.newSingleThreadScheduledExecutor()) {
      ScheduledFuture<?> faults =
          faultThread.scheduleAtFixedRate(
              () -> {
                try {
                  injector.runStep();
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              },
              0,
              FaultInjector.STEP_INTERVAL.toMillis(),
              TimeUnit.MILLISECONDS);
      if (options.loadIntervalSeconds > 0) {
        var _ =
            loadThread.scheduleAtFixedRate(
                loader::loadNextBatch,
                options.loadIntervalSeconds / 2,
                options.loadIntervalSeconds,
                TimeUnit.SECONDS);
      }
      List<QueryRecord> records =
          driver.sendQueries(
              Duration.ofSeconds(options.durationSeconds),
              options.queriesPerHour,
              random.split(),
              loader::getAcknowledgedCount);
      if (faults.isDone()) {
        throw new IOException(
            "fault injection stopped early: " + faults.exceptionNow(), faults.exceptionNow());
      }
      loadThread.shutdown();
      return records;
    }
  }

  /** Returns how many live batches earlier runs have loaded. */
  private int countLiveBatches() throws IOException, SQLException {
    try (Connection connection = SqlUrl.openConnection(cluster.getSqlUrls().getFirst());
        Statement statement = connection.createStatement()) {
      statement.execute("SET cohash.answer_mode = exact; SET cohash.deadline = '1min'");
      try (ResultSet row = statement.executeQuery("SELECT count(*) FROM orders")) {
        row.next();
        RetailSpec.OrderRange first = generator.getSpec().getLiveBatch(0, options.loadLineCount);
        long addedCount = row.getLong(1) - first.start();
        if (addedCount < 0 || addedCount % (first.end() - first.start()) != 0) {
          throw new IOException(
              "the cluster has %d orders, which does not match --lines and --load-lines"
                  .formatted(row.getLong(1)));
        }
        return Math.toIntExact(addedCount / (first.end() - first.start()));
      }
    }
  }
}
