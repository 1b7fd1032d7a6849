package dev.cohash.bench.verify;

import com.google.common.io.MoreFiles;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.LocalCluster.Signal;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Impairs and restores the processes of a local cluster. It records each step, with the partitions
 * that it leaves available, from before an impairment until after the recovery.
 */
final class FaultyCluster {
  private final LocalCluster cluster;
  private final History history;
  private final PrintWriter progress;
  private final Set<String> impairedIds = new HashSet<>();

  /** For each partition, its nodes when no process was last impaired. */
  private List<List<String>> replicaIds = List.of();

  /** The nodes all of whose replicas were current at that time. */
  private Set<String> currentIds = Set.of();

  FaultyCluster(LocalCluster cluster, History history, PrintWriter progress) {
    this.cluster = cluster;
    this.history = history;
    this.progress = progress;
  }

  void killProcesses(List<String> processIds) throws IOException {
    recordImpairment("kill", processIds);
    cluster.killProcesses(processIds);
  }

  void startProcesses(List<String> processIds) throws IOException {
    recordFault("start " + processIds);
    cluster.awaitStarted(cluster.startProcesses(processIds));
    recordRecovery("started", processIds);
  }

  void pauseProcesses(List<String> processIds) throws IOException {
    recordImpairment("pause", processIds);
    cluster.signalProcesses(Signal.STOP, processIds);
  }

  void resumeProcesses(List<String> processIds) throws IOException {
    cluster.signalProcesses(Signal.CONT, processIds);
    recordRecovery("resumed", processIds);
  }

  /** Makes every write beyond {@code maxFileBytes} of a file fail, as on a full disk. */
  void fillDisks(List<String> processIds, int maxFileBytes) throws IOException {
    recordImpairment("limit files to %d bytes on".formatted(maxFileBytes), processIds);
    limitFileSize(processIds, String.valueOf(maxFileBytes));
  }

  void freeDisks(List<String> processIds) throws IOException {
    limitFileSize(processIds, "unlimited");
    recordRecovery("freed the disks of", processIds);
  }

  /** The process must have been killed. */
  void wipeDisk(ProcessEntry process) throws IOException {
    recordFault("wipe " + process.id());
    MoreFiles.deleteRecursively(Path.of(process.dataDirectory()));
  }

  /** Records that a killed node has left the cluster. */
  void forgetNode(String processId) throws IOException {
    recordRecovery("removed", List.of(processId));
  }

  /** Returns the other nodes that hold a partition of a node. */
  List<String> findPartners(String nodeId) throws IOException {
    readReplicas();
    return replicaIds.stream()
        .filter(ids -> ids.contains(nodeId))
        .flatMap(List::stream)
        .filter(id -> !id.equals(nodeId))
        .distinct()
        .sorted()
        .toList();
  }

  /** Reads which replicas are current. No process may be impaired. */
  void readReplicas() throws IOException {
    try (Connection connection = SqlUrl.openConnection(cluster.getSqlUrls().getFirst())) {
      replicaIds =
          ClusterStatus.readPlacement(connection).stream()
              .map(nodeIds -> nodeIds.stream().map(Role.NODE::formatId).toList())
              .toList();
      currentIds = new HashSet<>();
      for (var entry : ClusterStatus.readStatus(connection).nodes().entrySet()) {
        ClusterStatus.Node node = entry.getValue();
        if (node.replicaCount() > 0 && node.areReplicasCurrent()) {
          currentIds.add(Role.NODE.formatId(entry.getKey()));
        }
      }
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  void recordFault(String description) {
    long availableCount =
        replicaIds.stream().filter(ids -> !Collections.disjoint(ids, currentIds)).count();
    long timeMicros = history.getTimeMicros();
    history.addEvent(
        new Event.Fault(timeMicros, description, new TreeSet<>(impairedIds), (int) availableCount));
    progress.printf("%7.1f s: %s%n", timeMicros / 1e6, description);
  }

  private void recordImpairment(String action, List<String> processIds) throws IOException {
    if (impairedIds.isEmpty()) {
      readReplicas();
    }
    impairedIds.addAll(processIds);
    processIds.forEach(currentIds::remove);
    recordFault(action + " " + processIds);
  }

  /** A node that has recovered counts as available only once it is seen to be current. */
  private void recordRecovery(String action, List<String> processIds) throws IOException {
    processIds.forEach(impairedIds::remove);
    recordFault(action + " " + processIds);
    if (impairedIds.isEmpty()) {
      readReplicas();
      recordFault("no process is impaired");
    }
  }

  /** Sets the soft limit, which an unprivileged user may raise again. */
  private void limitFileSize(List<String> processIds, String limit) throws IOException {
    for (ProcessEntry process : cluster.getProcesses()) {
      if (processIds.contains(process.id())) {
        long pid =
            process
                .findProcess()
                .orElseThrow(() -> new IOException(process.id() + " has exited"))
                .pid();
        List<String> command = List.of("prlimit", "--pid=" + pid, "--fsize=" + limit + ":");
        if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
          throw new IOException(command + " failed");
        }
      }
    }
  }
}
