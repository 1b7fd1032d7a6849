package dev.cohash.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Manages a cluster on this machine.")
final class ClusterCommand {
  static final int DEFAULT_PARTITION_COUNT = 4000;

  private static final ClusterSpec DEFAULT_SPEC = new ClusterSpec(8, DEFAULT_PARTITION_COUNT, 3);

  @Spec private CommandSpec commandSpec;

  static final class DirectoryOption {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Holds the cluster's data, logs and cluster.json.")
    Path path;

    LocalCluster openCluster() throws IOException {
      return LocalCluster.openCluster(path);
    }
  }

  @Command(
      name = "start",
      description = "Creates or reopens a cluster, and returns when queries work.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(names = "--nodes", paramLabel = "COUNT", description = "Default: 8")
          @Nullable Integer nodeCount,
      @Option(names = "--partitions", paramLabel = "COUNT", description = "Default: 4000")
          @Nullable Integer partitionCount,
      @Option(names = "--coordinators", paramLabel = "COUNT", description = "1, 3 or 5. Default: 3")
          @Nullable Integer coordinatorCount,
      @Option(
              names = "--replication-factor",
              paramLabel = "COUNT",
              description = "2 or 3. Default: 2")
          @Nullable Integer replicationFactor,
      @Option(
              names = "--zones",
              paramLabel = "COUNT",
              description =
                  "Spreads the processes over zones. Running ones restart in turn. Default: none")
          @Nullable Integer zoneCount,
      @Option(
              names = "--max-heap",
              paramLabel = "MIB",
              description =
                  "Limits the heap of each process. A coordinator gets at least 1024. Default: 8192")
          @Nullable Integer maxHeapMib,
      @Option(
              names = "--repair-grace-period",
              paramLabel = "SECONDS",
              description =
                  "How long a node may be down before its replicas are rebuilt. Default: 600")
          @Nullable Integer repairGraceSeconds,
      @Option(names = "--fault-injection", description = "Lets the benchmark delay replicas.")
          boolean faultInjection)
      throws IOException {
    boolean exists = LocalCluster.containsCluster(directory.path);
    ClusterSpec base = exists ? directory.openCluster().getSpec() : DEFAULT_SPEC;
    ClusterSpec spec =
        new ClusterSpec(
            chooseCount("--nodes", nodeCount, base.nodeCount(), exists),
            chooseCount("--partitions", partitionCount, base.partitionCount(), exists),
            chooseCount("--coordinators", coordinatorCount, base.coordinatorCount(), exists),
            exists || replicationFactor == null ? base.replicationFactor() : replicationFactor,
            faultInjection,
            repairGraceSeconds == null ? base.repairGraceSeconds() : repairGraceSeconds,
            zoneCount == null ? base.zoneCount() : zoneCount,
            maxHeapMib == null ? base.maxHeapMib() : maxHeapMib);
    LocalCluster cluster = LocalCluster.startCluster(directory.path, spec, replicationFactor);
    getOutput()
        .printf(
            "The cluster is running (coordinators: %d, nodes: %d). Connect with:%n  psql %s%n  or in a browser, with the same user and password: %s%n",
            cluster.listRunningCoordinators().size(),
            cluster.getProcessIds(ProcessEntry.Role.NODE).size(),
            cluster.findRunningCoordinator().sqlUrl(),
            cluster.getConsoleUrl());
  }

  @Command(name = "stop", description = "Stops every process, paused ones too.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException {
    directory.openCluster().stopCluster();
  }

  @Command(name = "status", description = "Shows the processes and the health of the replicas.")
  void showStatus(@Mixin DirectoryOption directory) throws IOException {
    LocalCluster cluster = directory.openCluster();
    ClusterStatus status = null;
    String summary;
    try {
      status = cluster.readStatus();
      summary = status.formatSummary();
    } catch (IOException e) {
      summary = "replica health is unknown: " + e.getMessage();
    }
    String rowFormat = "%-16s %8s  %-13s %-17s %s%n";
    getOutput().printf(rowFormat, "PROCESS", "PID", "STATE", "CURRENT REPLICAS", "ZONE");
    for (ProcessEntry process : cluster.getProcesses()) {
      ClusterStatus.Node node =
          status == null || process.role() != ProcessEntry.Role.NODE
              ? null
              : status.nodes().get(process.getIndex());
      boolean running = process.findProcess().isPresent();
      String state =
          !running ? "stopped" : node != null && !node.reachable() ? "unresponsive" : "running";
      getOutput()
          .printf(
              rowFormat,
              process.id(),
              running ? process.pid() : "-",
              state,
              node == null ? "" : node.currentReplicaCount() + " of " + node.replicaCount(),
              Objects.requireNonNullElse(process.zone(), "-"));
    }
    getOutput().println(summary);
  }

  @Command(
      name = "start-process",
      description = "Starts processes that were killed, with or without their data directory.")
  void startProcesses(
      @Mixin DirectoryOption directory,
      @Parameters(
              arity = "1..*",
              paramLabel = "ID",
              description = "Such as node-7 or coordinator-0.")
          List<String> processIds)
      throws IOException {
    LocalCluster cluster = directory.openCluster();
    List<String> startedIds = cluster.startProcesses(processIds);
    processIds.forEach(
        id ->
            getOutput()
                .println(id + (startedIds.contains(id) ? " started" : " is already running")));
  }

  @Command(
      name = "wait",
      description = "Returns when every partition has its full count of current replicas.")
  void awaitReplication(
      @Mixin DirectoryOption directory,
      @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "120") int timeoutSeconds)
      throws IOException {
    getOutput()
        .println(
            directory
                .openCluster()
                .awaitReplication(Duration.ofSeconds(timeoutSeconds))
                .formatSummary());
  }

  @Command(name = "add-nodes", description = "Starts further nodes; replicas then move to them.")
  void addNodes(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "COUNT", showDefaultValue = Visibility.NEVER) int nodeCount)
      throws IOException {
    checkArgument(nodeCount > 0, "the node count is %s, not positive", nodeCount);
    directory.openCluster().addNodes(nodeCount).forEach(id -> getOutput().println(id + " joined"));
  }

  @Command(
      name = "remove-node",
      description = "Moves a node's replicas to other nodes, then stops it and deletes its data.")
  void removeNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "ID", description = "Such as node-7.") String processId,
      @Option(names = "--timeout", paramLabel = "SECONDS", defaultValue = "3600")
          int timeoutSeconds)
      throws IOException {
    directory.openCluster().removeNode(processId, Duration.ofSeconds(timeoutSeconds));
    getOutput().println(processId + " removed");
  }

  private static int chooseCount(
      String optionName, @Nullable Integer requested, int base, boolean clusterExists) {
    if (clusterExists && requested != null && requested != base) {
      throw new IllegalArgumentException(
          "the existing cluster was created with %s %d, not %d"
              .formatted(optionName, base, requested));
    }
    return requested == null ? base : requested;
  }

  private PrintWriter getOutput() {
    return commandSpec.commandLine().getOut();
  }
}
