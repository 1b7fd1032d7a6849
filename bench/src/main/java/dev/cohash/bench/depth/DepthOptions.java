package dev.cohash.bench.depth;

import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options that the depth and scale benchmarks share. */
final class DepthOptions {
  enum WorkloadKind {
    PRICING,
    DENORMALIZED,
    TPCH
  }

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "PRICING; DENORMALIZED, the same with one wide table in DuckDB; or TPCH, whose scale"
              + " factor follows from --lines.")
  private WorkloadKind workloadKind = WorkloadKind.PRICING;

  @Option(
      names = "--workload-directory",
      paramLabel = "DIRECTORY",
      description =
          "Replaces --workload by the files schema.sql, data.sql, parameters.sql and queries.sql.")
  private @Nullable Path workloadDirectory;

  @Option(names = "--partitions", paramLabel = "COUNT")
  int partitionCount = 2;

  @Option(
      names = "--executions",
      paramLabel = "COUNT",
      description = "Executions of each query per measurement, each with new literals.")
  int executionCount = 3;

  @Option(
      names = "--warm-up",
      paramLabel = "COUNT",
      description = "Untimed passes over the queries on Cohash.")
  int warmUpCount;

  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Runs only the queries whose names match.")
  private Pattern queryNames = Pattern.compile(".*");

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Keeps both systems' data and the logs here. A later run with the same data options"
              + " reuses them.")
  @Nullable Path directory;

  @Mixin private RetailOptions data;

  DepthOptions(RetailOptions defaultData, int defaultWarmUpCount) {
    data = defaultData;
    warmUpCount = defaultWarmUpCount;
  }

  Workload createWorkload() throws IOException, SQLException {
    RetailGenerator generator = data.createGenerator();
    if (workloadDirectory != null) {
      return FileWorkload.readDirectory(
          workloadDirectory, generator.getSpec().lineCount(), data.getBatchCount());
    }
    return workloadKind == WorkloadKind.TPCH
        ? new TpchWorkload(
            generator.getSpec().lineCount() / TpchWorkload.LINES_PER_SCALE_FACTOR,
            data.getBatchCount())
        : new PricingWorkload(
            generator, data.getBatchCount(), workloadKind == WorkloadKind.DENORMALIZED);
  }

  List<Workload.Query> selectQueries(Workload workload) {
    return workload.listQueries().stream()
        .filter(query -> queryNames.matcher(query.name()).matches())
        .toList();
  }

  String getReferenceFileName() {
    return (workloadDirectory == null ? workloadKind.name().toLowerCase(Locale.ROOT) : "files")
        + ".duckdb";
  }
}
