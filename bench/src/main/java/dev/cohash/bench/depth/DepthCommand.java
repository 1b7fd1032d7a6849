package dev.cohash.bench.depth;

import dev.cohash.bench.TemporaryCluster;
import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.bench.retail.RetailGenerator;
import dev.cohash.bench.retail.RetailOptions;
import dev.cohash.launcher.ClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench depth} command. It exits with 1 if an answer was wrong. */
@Command(
    name = "depth",
    description =
        "Compares the CPU time of all processes with single-threaded DuckDB on a few large"
            + " partitions, and checks every answer.")
public final class DepthCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 2;

  @Spec private CommandSpec commandSpec;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 2;

  @Option(
      names = "--rounds",
      paramLabel = "COUNT",
      description = "Passes over the queries; each times both systems in turn.")
  private int roundCount = 3;

  @Option(
      names = "--executions",
      paramLabel = "COUNT",
      description = "Executions of each query per round, each with new literals.")
  private int executionCount = 3;

  @Option(
      names = "--warm-up",
      paramLabel = "COUNT",
      description = "Untimed passes over the queries on Cohash; DuckDB gets one.")
  private int warmUpCount = 30;

  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Runs only the queries whose names match.")
  private Pattern queryNames = Pattern.compile(".*");

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keeps the cluster's data and logs here.")
  private @Nullable Path directory;

  @Mixin private RetailOptions data = new RetailOptions(40_000_000, 20);

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    RetailGenerator generator = data.createGenerator();
    List<PricingQuery> queries =
        PricingQuery.listQueries().stream()
            .filter(query -> queryNames.matcher(query.name()).matches())
            .toList();
    try (TemporaryCluster cluster =
            TemporaryCluster.start(
                directory, new ClusterSpec(NODE_COUNT, partitionCount, 1), progress);
        ReferenceDatabase reference =
            new ReferenceDatabase(Path.of(System.getProperty("java.io.tmpdir")), generator);
        Connection connection = cluster.openConnection()) {
      cluster.loadHistory(generator, data.getBatchCount());
      progress.println("Loading DuckDB");
      for (int batchIndex = 0; batchIndex < data.getBatchCount(); batchIndex++) {
        reference.loadBatch(generator.getSpec().getHistoryBatch(batchIndex, data.getBatchCount()));
      }
      reference.executeStatement("ANALYZE; CHECKPOINT; SET threads = 1");
      DepthRun run = new DepthRun(cluster.getCluster(), connection, reference, generator.getSpec());
      progress.println("Warming up");
      run.warmUpSystems(queries, warmUpCount);
      DepthReport report = new DepthReport();
      for (int roundIndex = 1; roundIndex <= roundCount; roundIndex++) {
        progress.printf("Round %d of %d%n", roundIndex, roundCount);
        for (PricingQuery query : queries) {
          report.addSample(query.name(), run.measureQuery(query, executionCount));
        }
      }
      commandSpec
          .commandLine()
          .getOut()
          .println(
              report.formatReport(run.getReplicaBytes(), Files.size(reference.getDatabaseFile())));
      return report.hasViolations() ? 1 : 0;
    }
  }
}
