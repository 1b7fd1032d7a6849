package dev.cohash.bench.coverage;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench coverage}. A draw count of 0 skips that part of the report. */
final class CoverageOptions {
  @Option(names = "--seed", paramLabel = "SEED", description = "Determines all data and literals.")
  long seed = 1;

  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Runs only the queries whose names match.")
  String queryPattern = ".*";

  @Option(names = "--partitions", paramLabel = "COUNT")
  int partitionCount = 1000;

  @Option(names = "--lines", paramLabel = "COUNT", description = "Retail line items.")
  long lineCount = 100_000;

  @Option(
      names = "--customers",
      paramLabel = "COUNT",
      description = "Customers in each of the skewed tables.")
  int customerCount = 25_000;

  @Option(
      names = "--batches",
      paramLabel = "COUNT",
      split = ",",
      description = "The samples are drawn from one cluster for each of these batch counts.")
  List<Integer> batchCounts = List.of(1, 200);

  @Option(
      names = "--percents",
      paramLabel = "PERCENT",
      split = ",",
      description = "The values of cohash.sample_percent.")
  List<String> percents = List.of("1", "5", "50", "90", "99.8");

  @Option(
      names = "--draws",
      paramLabel = "COUNT",
      description = "Samples per query, percentage and batch count.")
  int drawCount = CoverageReport.CONCLUSIVE_ANSWER_COUNT;

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      description = "Nodes of the cluster in which some are paused and killed.")
  int faultNodeCount = 32;

  @Option(names = "--pause-draws", paramLabel = "COUNT", description = "Sets of nodes to pause.")
  int pauseDrawCount = 60;

  @Option(names = "--kill-draws", paramLabel = "COUNT", description = "Sets of nodes to kill.")
  int killDrawCount = 15;

  @Option(
      names = "--large-lines",
      paramLabel = "COUNT",
      description = "Retail line items in the clusters that measure widths and short deadlines.")
  long largeLineCount = 20_000_000;

  @Option(names = "--large-customers", paramLabel = "COUNT")
  int largeCustomerCount = 400_000;

  @Option(names = "--large-partitions", paramLabel = "COUNT")
  int largePartitionCount = 4000;

  @Option(
      names = "--width-draws",
      paramLabel = "COUNT",
      description = "Samples of 5%% per query in the large clusters.")
  int widthDrawCount = 100;

  @Option(
      names = "--deadline-draws",
      paramLabel = "COUNT",
      description = "Runs per query with a deadline that cuts off running partitions.")
  int deadlineDrawCount = 30;

  @Option(names = "--connections", paramLabel = "COUNT")
  int connectionCount = 2 * Runtime.getRuntime().availableProcessors();

  @Option(names = "--plot", paramLabel = "FILE", description = "Also writes the coverage as SVG.")
  @Nullable Path plotFile;
}
