package dev.cohash.bench.peak;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The parameters of the peak scenario. The defaults of load and faults are its definition. */
public final class PeakOptions {
  public static final Duration DEADLINE = Duration.ofSeconds(3);

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time.")
  int durationSeconds = 300;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Queries before the measured time, without faults or loads.")
  int warmUpSeconds = 30;

  @Option(names = "--rate", paramLabel = "QUERIES", description = "Poisson arrivals per hour.")
  double queriesPerHour = 20_000;

  @Option(names = "--connections", paramLabel = "COUNT")
  int connectionCount = 300;

  @Option(
      names = "--slow-percent",
      paramLabel = "PERCENT",
      description = "Partition replicas that delay every request by 1 to 10 s, drawn every 5 s.")
  double slowPercent = 0.2;

  @Option(
      names = "--down-percent",
      paramLabel = "PERCENT",
      description = "Nodes that are killed or paused.")
  double downPercent = 1;

  @Option(
      names = "--down-duration",
      paramLabel = "SECONDS",
      description = "The nodes that are down return after this time, and others fail.")
  int downSeconds = 45;

  @Option(
      names = "--load-interval",
      paramLabel = "SECONDS",
      description = "Between load batches; 0 for none.")
  int loadIntervalSeconds = 30;

  @Option(
      names = "--load-lines",
      paramLabel = "COUNT",
      description = "Line items in each of those batches.")
  long loadLineCount = 100_000;

  @Option(
      names = "--fault-seed",
      paramLabel = "SEED",
      description = "Determines arrivals, literals and faults.")
  long faultSeed = 1;

  @Option(
      names = "--checked-percent",
      paramLabel = "PERCENT",
      description =
          "Of the exact answers, drawn at random, that are compared with the true result. Every label and every approximate answer is checked.")
  double checkedPercent = 100;

  /** What supplies the true results. */
  enum ReferenceKind {
    DUCKDB,
    CLUSTER,
    NONE
  }

  @Option(
      names = "--reference",
      paramLabel = "SOURCE",
      description =
          "Of the true results: duckdb, or cluster for exact queries after the run. The second is for data too large for DuckDB, and runs of under 10 minutes. With none, use --record and \"bench check\".")
  ReferenceKind reference = ReferenceKind.DUCKDB;
}
