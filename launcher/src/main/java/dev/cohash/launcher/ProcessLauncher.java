package dev.cohash.launcher;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.cohash.rpc.Credentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts one process of a local cluster as a JVM that outlives the caller. */
final class ProcessLauncher {
  private static final String MAIN_CLASS = "dev.cohash.cli.Main";

  private final Path directory;
  private final ClusterFile cluster;

  ProcessLauncher(Path directory, ClusterFile cluster) {
    this.directory = directory;
    this.cluster = cluster;
  }

  static Path getLogFile(Path directory, String processId) {
    return directory.resolve("logs").resolve(processId + ".log");
  }

  static Credentials getCredentials(Path directory) {
    return new Credentials(directory.resolve("credentials"));
  }

  /** Returns the pid. */
  long launchProcess(ProcessEntry process) throws IOException {
    Path logFile = getLogFile(directory, process.id());
    Files.createDirectories(logFile.getParent());
    List<String> command =
        new ArrayList<>(
            List.of("nohup", Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(
        JvmOptions.getOptions(
            process.role(),
            countProcesses(process.role()),
            cluster.processes().size(),
            cluster.spec().maxHeapMib()));
    if (Files.exists(directory.resolve(LocalCluster.JVM_OPTIONS_FILE_NAME))) {
      command.add("@" + LocalCluster.JVM_OPTIONS_FILE_NAME);
    }
    command.addAll(
        List.of(
            MAIN_CLASS,
            process.role().getCommandName(),
            process.getDataDirectoryOption(),
            "--id=" + process.getIndex(),
            "--coordinators=" + getCoordinatorAddresses(),
            "--credentials=" + getCredentials(directory).directory()));
    command.addAll(getRoleOptions(process));
    if (process.zone() != null) {
      command.add("--zone=" + process.zone());
    }
    if (process.role() == ProcessEntry.Role.COORDINATOR
        && cluster.spec().repairGraceSeconds() != null) {
      command.add("--repair-grace-period=" + cluster.spec().repairGraceSeconds());
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // Not an option: ProcessHandle reads only the first 4 KiB of a command line.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start().pid();
  }

  private int countProcesses(ProcessEntry.Role role) {
    return (int) cluster.processes().stream().filter(process -> process.role() == role).count();
  }

  private List<String> getRoleOptions(ProcessEntry process) {
    ClusterSpec spec = cluster.spec();
    return switch (process.role()) {
      case NODE -> spec.faultInjection() ? List.of("--fault-injection") : List.of();
      case COORDINATOR ->
          List.of(
              "--sql-port=" + SqlUrl.getPort(requireNonNull(process.sqlUrl())),
              "--http-port=" + SqlUrl.getPort(requireNonNull(process.httpUrl())),
              "--admin-password-file="
                  + CredentialsGenerator.getPasswordFile(getCredentials(directory)),
              "--nodes=" + spec.nodeCount(),
              "--partitions=" + spec.partitionCount(),
              "--replication-factor=" + spec.replicationFactor());
    };
  }

  private String getCoordinatorAddresses() {
    return cluster.processes().stream()
        .filter(process -> process.role() == ProcessEntry.Role.COORDINATOR)
        .map(process -> LocalCluster.HOST + ":" + process.rpcPort())
        .collect(joining(","));
  }
}
