package dev.cohash.bench.verify;

import dev.cohash.cli.Subcommand;
import dev.cohash.demo.TemporaryCluster;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify} command. It exits with 1 if the history violates a promise. */
@Command(
    name = "verify",
    description =
        "Runs loads and queries while processes fail, and checks the history against every promise.")
public final class VerifyCommand implements Subcommand {
  /** Short, so that nodes are rebuilt within a run, and sometimes just as they return. */
  private static final int REPAIR_GRACE_SECONDS = 12;

  @Spec private CommandSpec commandSpec;

  @Option(names = "--seed", description = "Determines the batches, the queries and the faults.")
  private long seed = 1;

  @Option(names = "--duration", paramLabel = "SECONDS")
  private int durationSeconds = 180;

  @Option(names = "--history", paramLabel = "FILE", description = "Receives the history.")
  private Path historyFile = Path.of("cohash-history.jsonl");

  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "A coordinator of a running cluster; repeat it for each. The run then injects no faults, and"
              + " needs a role that may create tables.")
  private List<String> sqlUrls = new ArrayList<>();

  @Option(
      names = "--recovery-timeout",
      paramLabel = "SECONDS",
      description = "How long the cluster may take to recover once the faults have ended.")
  private int recoveryTimeoutSeconds = 180;

  @Option(
      names = "--enforce-deadlines",
      description =
          "Counts a late answer as a violation. Use it on an idle machine, without pausing coordinators.")
  private boolean enforcesDeadlines;

  @Option(names = "--faults", split = ",", paramLabel = "KIND")
  private List<ProcessFaultInjector.Kind> faultKinds = List.of(ProcessFaultInjector.Kind.values());

  @Option(names = "--nodes", paramLabel = "COUNT")
  private int nodeCount = 6;

  @Option(names = "--partitions", paramLabel = "COUNT")
  private int partitionCount = 200;

  @Option(names = "--replication-factor", paramLabel = "COUNT")
  private int replicationFactor = 2;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keeps the cluster's data and logs here.")
  private @Nullable Path directory;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
    if (!sqlUrls.isEmpty()) {
      return verifyCluster(sqlUrls, null);
    }
    ClusterSpec spec =
        new ClusterSpec(
            nodeCount,
            partitionCount,
            3,
            replicationFactor,
            false,
            REPAIR_GRACE_SECONDS,
            null,
            null);
    try (TemporaryCluster cluster =
        TemporaryCluster.start(directory, spec, commandSpec.commandLine().getErr())) {
      return verifyCluster(cluster.getCluster().getSqlUrls(), cluster.getCluster());
    }
  }

  /** Injects faults into {@code cluster} unless it is null. */
  private int verifyCluster(List<String> urls, @Nullable LocalCluster cluster)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    PrintWriter progress = commandSpec.commandLine().getErr();
    Duration timeout = Duration.ofSeconds(recoveryTimeoutSeconds);
    String namePrefix = "verify_%08x_".formatted(ThreadLocalRandom.current().nextInt());
    History history = new History();
    Findings findings = new Findings();
    try (VerificationRun run =
        new VerificationRun(
            new RecordingClient.Target(urls, namePrefix, history),
            seed,
            timeout,
            findings,
            progress)) {
      int actualPartitionCount = run.readPartitionCount();
      try {
        run.runTraffic(
            Duration.ofSeconds(durationSeconds),
            cluster == null
                ? null
                : traffic ->
                    new ProcessFaultInjector(
                            cluster, new FaultyCluster(cluster, history, progress), seed, timeout)
                        .injectFaults(faultKinds, traffic::isRunning));
        run.checkConvergence();
        if (cluster != null && findings.getViolatedPromises().isEmpty()) {
          run.checkReplicas(cluster, cluster.getProcessIds(ProcessEntry.Role.NODE));
        }
        run.resolveBatches();
      } finally {
        history.writeFile(historyFile);
      }
      HistoryChecker checker = new HistoryChecker(history, actualPartitionCount, findings);
      checker.checkHistory(enforcesDeadlines);
      PrintWriter output = commandSpec.commandLine().getOut();
      output.println(checker.formatReport());
      if (!findings.getViolatedPromises().isEmpty()) {
        output.printf(
            "FAILED with seed %d; see %s and the tables %s*%n", seed, historyFile, namePrefix);
        return 1;
      }
      run.dropTables();
      output.printf("PASSED with seed %d%n", seed);
      return 0;
    }
  }
}
