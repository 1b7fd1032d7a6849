package dev.cohash.bench;

import dev.cohash.bench.coverage.CoverageCommand;
import dev.cohash.bench.depth.DepthCommand;
import dev.cohash.bench.depth.ScaleCommand;
import dev.cohash.bench.load.LoadBenchCommand;
import dev.cohash.bench.overload.OverloadCommand;
import dev.cohash.bench.peak.CapacityCommand;
import dev.cohash.bench.peak.CheckCommand;
import dev.cohash.bench.peak.LocalTarget;
import dev.cohash.bench.peak.PeakOptions;
import dev.cohash.bench.peak.PeakReport;
import dev.cohash.bench.peak.PeakScenario;
import dev.cohash.bench.peak.PeakTarget;
import dev.cohash.bench.peak.RecordedRun;
import dev.cohash.bench.peak.RemoteTarget;
import dev.cohash.bench.peak.TimeReport;
import dev.cohash.cli.Subcommand;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench} command. It exits with 1 if a promise was broken. */
@Command(
    name = "bench",
    subcommands = {
      CheckCommand.class,
      CoverageCommand.class,
      LoadBenchCommand.class,
      DepthCommand.class,
      CapacityCommand.class,
      OverloadCommand.class,
      ScaleCommand.class
    },
    description = "Runs the peak scenario on a new local cluster, and checks every answer.")
public final class BenchCommand implements Subcommand {
  @Spec private CommandSpec commandSpec;

  @Option(names = "--nodes", paramLabel = "COUNT")
  private int nodeCount = 16;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 4000;

  @Option(names = "--coordinators", paramLabel = "COUNT")
  private int coordinatorCount = 3;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keeps the cluster's data and logs here.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "Repeated for each coordinator of a running cluster to use instead. It needs --fault-injection on its nodes, and the data of \"generate --url\" with the same data options.")
  private List<String> sqlUrls = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      description = "The keys of that cluster. Default: ~/.cohash/credentials")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--query-log",
      paramLabel = "FILE",
      description = "Receives a CSV line per query.")
  private @Nullable Path queryLogFile;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Receives every answer, for \"bench check\".")
  private @Nullable Path recordFile;

  @Mixin private RetailOptions data = new RetailOptions(10_000_000, 4);
  @Mixin private PeakOptions peak;

  @Override
  public Integer call() throws IOException, SQLException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    RetailGenerator generator = data.createGenerator();
    if (!sqlUrls.isEmpty()) {
      Credentials credentials =
          credentialsDirectory == null
              ? CredentialsGenerator.createUserCredentials()
              : new Credentials(credentialsDirectory);
      return runScenario(
          new RemoteTarget(
              sqlUrls,
              credentials.createChannelSecurity(),
              directory == null ? Path.of(System.getProperty("java.io.tmpdir")) : directory),
          generator);
    }
    try (TemporaryCluster cluster =
        TemporaryCluster.start(
            directory,
            new ClusterSpec(nodeCount, partitionCount, coordinatorCount, 2, true, null, null, null),
            progress)) {
      cluster.loadHistory(generator, data.getBatchCount());
      cluster.getCluster().awaitReplication(Duration.ofMinutes(5));
      return runScenario(new LocalTarget(cluster.getCluster()), generator);
    }
  }

  private int runScenario(PeakTarget target, RetailGenerator generator)
      throws IOException, SQLException {
    try (target) {
      PeakScenario scenario =
          new PeakScenario(target, generator, peak, commandSpec.commandLine().getErr());
      RecordedRun run = scenario.runScenario();
      if (recordFile != null) {
        run.writeFile(recordFile);
      }
      Optional<PeakReport> report = scenario.checkRun(run);
      PrintWriter output = commandSpec.commandLine().getOut();
      if (report.isEmpty()) {
        output.println(TimeReport.formatReport(run));
        return 0;
      }
      return report.get().printReport(output, queryLogFile);
    }
  }
}
