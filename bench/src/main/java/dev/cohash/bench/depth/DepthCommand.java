package dev.cohash.bench.depth;

import dev.cohash.demo.retail.RetailOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench depth} command. It exits with 1 if an answer was wrong or a query failed. */
@Command(
    name = "depth",
    description =
        "Compares the CPU time of all processes with single-threaded DuckDB on a few large"
            + " partitions, and checks every answer.")
public final class DepthCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--rounds",
      paramLabel = "COUNT",
      description = "Passes over the queries; each times both systems in turn.")
  private int roundCount = 3;

  @Mixin private DepthOptions options = new DepthOptions(new RetailOptions(40_000_000, 20), 30);

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    try (DepthSystems systems = new DepthSystems(options, progress)) {
      progress.println("Warming up");
      for (Workload.Query query : systems.getQueries()) {
        systems.getReference().runQuery(systems.drawStatements(query).referenceSql());
      }
      systems.getReference().executeStatement("SET threads = 1");
      DepthReport report = new DepthReport();
      for (int passIndex = 0; passIndex < options.warmUpCount; passIndex++) {
        runPass(systems, report, query -> systems.runQuery(systems.drawStatements(query)));
      }
      DepthRun run = new DepthRun(systems);
      for (int roundIndex = 1; roundIndex <= roundCount; roundIndex++) {
        progress.printf("Round %d of %d%n", roundIndex, roundCount);
        runPass(
            systems,
            report,
            query ->
                report.addSample(query.name(), run.measureQuery(query, options.executionCount)));
      }
      long referenceBytes = Files.size(systems.getReference().getDatabaseFile());
      commandSpec
          .commandLine()
          .getOut()
          .println(report.formatReport(run.getReplicaBytes(), referenceBytes));
      return report.hasViolations() ? 1 : 0;
    }
  }

  /** Applies {@code action} to each query that has not failed yet, and reports a failure. */
  private static void runPass(DepthSystems systems, DepthReport report, QueryAction action) {
    for (Workload.Query query : systems.getQueries()) {
      try {
        if (!report.hasFailed(query.name())) {
          action.runQuery(query);
        }
      } catch (SQLException e) {
        report.addFailure(query.name(), e);
      }
    }
  }

  private interface QueryAction {
    void runQuery(Workload.Query query) throws SQLException;
  }
}
