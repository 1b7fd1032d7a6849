package dev.cohash.bench.overload;

import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench overload} command. It exits with 1 if an answer was wrong. */
@Command(
    name = "overload",
    description =
        "Measures bursts, sustained overload, fairness, cancellation and process failures on a local cluster.")
public final class OverloadCommand implements Callable<Integer> {
  /** In the order in which they run. */
  enum Scenario {
    BURST,
    SUSTAINED,
    FAIRNESS,
    CANCELLATION,
    FAILURE,
    RESTART,
  }

  @Spec private CommandSpec commandSpec;

  @Option(names = "--nodes", paramLabel = "COUNT")
  private int nodeCount = 16;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 4000;

  @Option(
      names = "--cluster",
      paramLabel = "DIRECTORY",
      description =
          "A running local cluster to use instead of a new one. It needs the data of \"generate --url\" with the same data options.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private Set<Scenario> scenarios = EnumSet.allOf(Scenario.class);

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Closed-loop queries. The last third measures the capacity.")
  private int warmUpSeconds = 45;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each overload.")
  private int durationSeconds = 20;

  @Option(
      names = "--factor",
      paramLabel = "FACTOR",
      description = "The sustained arrival rate, as a multiple of the capacity.")
  private double overloadFactor = 10;

  @Mixin private RetailOptions data = new RetailOptions(4_000_000, 2);

  @Override
  public Integer call() throws IOException, SQLException {
    RetailGenerator generator = data.createGenerator();
    if (clusterDirectory != null) {
      return runScenarios(LocalCluster.openCluster(clusterDirectory), generator);
    }
    try (TemporaryCluster cluster =
        TemporaryCluster.start(
            null,
            new ClusterSpec(nodeCount, partitionCount, 3, 2, true, null, null, null),
            commandSpec.commandLine().getErr())) {
      cluster.loadHistory(generator, data.getBatchCount());
      cluster.getCluster().awaitReplication(Duration.ofMinutes(5));
      return runScenarios(cluster.getCluster(), generator);
    }
  }

  private int runScenarios(LocalCluster cluster, RetailGenerator generator)
      throws IOException, SQLException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    OverloadReport report = new OverloadReport();
    Analysts analysts = new Analysts(cluster, generator.getSpec());
    progress.printf("Warming up for %d s%n", warmUpSeconds);
    LoadScenarios load =
        new LoadScenarios(cluster, analysts, report, Duration.ofSeconds(warmUpSeconds));
    Duration duration = Duration.ofSeconds(durationSeconds);
    for (Scenario scenario : EnumSet.copyOf(scenarios)) {
      progress.printf("Running %s%n", scenario);
      switch (scenario) {
        case BURST -> load.runBurst();
        case SUSTAINED -> load.runSustainedOverload(overloadFactor, duration);
        case FAIRNESS -> load.runHeavyUser(duration);
        case CANCELLATION -> new CancellationScenario(cluster, report).runScenario();
        case FAILURE -> new NodeFailureScenario(cluster, analysts, report).runScenario();
        case RESTART -> load.runRestarts();
      }
    }
    progress.println("Checking the answers against DuckDB");
    try (ReferenceDatabase reference = new ReferenceDatabase(cluster.getDirectory(), generator)) {
      reference.loadBatch(generator.getSpec().getHistoryBatch(0, 1));
      commandSpec.commandLine().getOut().println(report.checkAndFormat(reference));
    }
    return report.hasViolations() ? 1 : 0;
  }
}
