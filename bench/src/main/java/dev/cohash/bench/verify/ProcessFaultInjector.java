package dev.cohash.bench.verify;

import com.google.common.io.MoreFiles;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.LocalCluster.Signal;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Injects a seeded sequence of faults into a local cluster, one at a time. It destroys one disk at
 * a time, and only after the cluster has reported every replica current.
 */
final class ProcessFaultInjector {
  enum Kind {
    KILL_NODES,
    PAUSE_NODES,
    KILL_COORDINATORS,
    PAUSE_COORDINATORS,
    KILL_ALL,
    WIPE_NODE,
    RESTORE_NODE,
    WIPE_COORDINATOR,
    RESTORE_COORDINATOR,
    CORRUPT_NODE,
    REPLACE_NODE
  }

  private final LocalCluster cluster;
  private final History history;
  private final Random random;
  private final Duration recoveryTimeout;
  private final PrintWriter progress;

  ProcessFaultInjector(
      LocalCluster cluster,
      History history,
      long seed,
      Duration recoveryTimeout,
      PrintWriter progress) {
    this.cluster = cluster;
    this.history = history;
    this.random = new Random(seed);
    this.recoveryTimeout = recoveryTimeout;
    this.progress = progress;
  }

  /** Injects each of {@code kinds} in a random order, repeatedly. All processes run afterwards. */
  void injectFaults(List<Kind> kinds, BooleanSupplier isRunning)
      throws IOException, InterruptedException {
    List<Kind> remaining = new ArrayList<>();
    while (isRunning.getAsBoolean() && !kinds.isEmpty()) {
      if (remaining.isEmpty()) {
        remaining.addAll(kinds);
        Collections.shuffle(remaining, random);
      }
      sleepBetween(1, 3);
      switch (remaining.removeLast()) {
        case KILL_NODES -> restartProcesses(chooseSubset(Role.NODE));
        case PAUSE_NODES -> pauseProcesses(chooseSubset(Role.NODE));
        case KILL_COORDINATORS -> restartProcesses(chooseSubset(Role.COORDINATOR));
        case PAUSE_COORDINATORS -> pauseProcesses(chooseSubset(Role.COORDINATOR));
        case KILL_ALL ->
            restartProcesses(cluster.getProcesses().stream().map(ProcessEntry::id).toList());
        case WIPE_NODE -> destroyDisk(Role.NODE, false);
        case RESTORE_NODE -> destroyDisk(Role.NODE, true);
        case WIPE_COORDINATOR -> destroyDisk(Role.COORDINATOR, false);
        case RESTORE_COORDINATOR -> destroyDisk(Role.COORDINATOR, true);
        case CORRUPT_NODE -> corruptNode();
        case REPLACE_NODE -> replaceNode();
      }
    }
  }

  private void restartProcesses(List<String> processIds) throws IOException, InterruptedException {
    killProcesses(processIds);
    sleepBetween(1, 8);
    startProcesses(processIds);
  }

  private void pauseProcesses(List<String> processIds) throws IOException, InterruptedException {
    recordFault("pause " + processIds);
    cluster.signalProcesses(Signal.STOP, processIds);
    sleepBetween(1, 10);
    recordFault("resume " + processIds);
    cluster.signalProcesses(Signal.CONT, processIds);
  }

  /**
   * Empties a process's directory, or replaces it with an older copy. A node's partners are killed
   * first, so the latest batches survive only if a substitute holds them.
   */
  private void destroyDisk(Role role, boolean restoresCopy)
      throws IOException, InterruptedException {
    ProcessEntry victim = chooseProcess(role);
    List<String> victimIds = List.of(victim.id());
    Path directory = Path.of(victim.dataDirectory());
    Path copyDirectory = Path.of(victim.dataDirectory() + ".copy");
    if (restoresCopy) {
      killProcesses(victimIds);
      copyDirectory(directory, copyDirectory);
      startProcesses(victimIds);
    }
    var _ = cluster.awaitReplication(recoveryTimeout);
    List<String> stoppedIds = new ArrayList<>();
    if (role == Role.NODE) {
      stoppedIds.addAll(findPartners(victim.getIndex()));
      killProcesses(stoppedIds);
    }
    sleepBetween(3, 12);
    killProcesses(victimIds);
    stoppedIds.add(victim.id());
    recordFault((restoresCopy ? "restore an old copy of " : "wipe ") + victim.id());
    MoreFiles.deleteRecursively(directory);
    if (restoresCopy) {
      Files.move(copyDirectory, directory);
    }
    startProcesses(stoppedIds);
  }

  /**
   * Inverts one byte in about half of a node's files. The node finds that only when it reads the
   * byte, so it is wiped afterwards: its replicas could not be relied on in the next fault.
   */
  private void corruptNode() throws IOException, InterruptedException {
    ProcessEntry victim = chooseProcess(Role.NODE);
    List<String> victimIds = List.of(victim.id());
    Path directory = Path.of(victim.dataDirectory());
    Random positions = new Random(random.nextLong());
    var _ = cluster.awaitReplication(recoveryTimeout);
    killProcesses(victimIds);
    recordFault("corrupt " + victim.id());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0 && positions.nextBoolean()) {
          bytes[positions.nextInt(bytes.length)] ^= -1;
          Files.write(file, bytes);
        }
      }
    }
    startProcesses(victimIds);
    sleepBetween(5, 10);
    killProcesses(victimIds);
    recordFault("wipe " + victim.id());
    MoreFiles.deleteRecursively(directory);
    startProcesses(victimIds);
  }

  /** Adds a node, restarts some while replicas move to it, and decommissions another. */
  private void replaceNode() throws IOException, InterruptedException {
    ProcessEntry victim = chooseProcess(Role.NODE);
    recordFault("add a node");
    var _ = cluster.addNodes(1);
    restartProcesses(chooseSubset(Role.NODE));
    recordFault("decommission " + victim.id());
    cluster.removeNode(victim.id(), recoveryTimeout);
  }

  private ProcessEntry chooseProcess(Role role) throws IOException {
    List<ProcessEntry> processes =
        cluster.getProcesses().stream().filter(process -> process.role() == role).toList();
    return processes.get(random.nextInt(processes.size()));
  }

  private List<String> findPartners(int nodeIndex) throws IOException {
    List<String> partnerIds = new ArrayList<>();
    try (Connection connection = SqlUrl.openConnection(cluster.getSqlUrls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT DISTINCT id FROM cohash.partitions, unnest(node_ids) AS id WHERE %1$d = ANY (node_ids) AND id <> %1$d ORDER BY id"
                    .formatted(nodeIndex))) {
      while (row.next()) {
        partnerIds.add(Role.NODE.formatId(row.getInt(1)));
      }
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
    return partnerIds;
  }

  private void killProcesses(List<String> processIds) throws IOException {
    recordFault("kill " + processIds);
    cluster.killProcesses(processIds);
  }

  private void startProcesses(List<String> processIds) throws IOException {
    recordFault("start " + processIds);
    cluster.awaitStarted(cluster.startProcesses(processIds));
  }

  /** Returns one process in half of the calls, so that loads go on; otherwise up to all but one. */
  private List<String> chooseSubset(Role role) throws IOException {
    List<String> processIds = new ArrayList<>(cluster.getProcessIds(role));
    Collections.shuffle(processIds, random);
    return processIds.subList(0, random.nextBoolean() ? 1 : random.nextInt(1, processIds.size()));
  }

  private static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }

  private void sleepBetween(int minSeconds, int maxSeconds) throws InterruptedException {
    Thread.sleep(random.nextInt(1_000 * minSeconds, 1_000 * maxSeconds));
  }

  private void recordFault(String description) {
    long timeMicros = history.getTimeMicros();
    history.addEvent(new Event.Fault(timeMicros, description));
    progress.printf("%7.1f s: %s%n", timeMicros / 1e6, description);
  }
}
