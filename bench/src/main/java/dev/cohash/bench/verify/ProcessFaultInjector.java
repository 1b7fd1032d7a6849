package dev.cohash.bench.verify;

import static java.util.Objects.requireNonNull;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.ProcessEntry.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    REPLACE_NODE,
    REPLACE_DEAD_NODE,
    REBUILD_NODE,
    FILL_NODE_DISKS,
    FILL_COORDINATOR_DISK
  }

  private final LocalCluster cluster;
  private final FaultyCluster faults;
  private final Random random;
  private final Duration recoveryTimeout;

  ProcessFaultInjector(
      LocalCluster cluster, FaultyCluster faults, long seed, Duration recoveryTimeout) {
    this.cluster = cluster;
    this.faults = faults;
    this.random = new Random(seed);
    this.recoveryTimeout = recoveryTimeout;
  }

  /** Injects each of {@code kinds} in a random order, repeatedly. All processes run afterwards. */
  void injectFaults(List<Kind> kinds, BooleanSupplier isRunning)
      throws IOException, InterruptedException {
    faults.readReplicas();
    faults.recordFault("no process is impaired");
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
        case REPLACE_DEAD_NODE -> replaceDeadNode();
        case REBUILD_NODE -> rebuildNode();
        case FILL_NODE_DISKS -> fillNodeDisks();
        case FILL_COORDINATOR_DISK -> fillCoordinatorDisk();
      }
    }
  }

  private void restartProcesses(List<String> processIds) throws IOException, InterruptedException {
    faults.killProcesses(processIds);
    sleepBetween(1, 8);
    faults.startProcesses(processIds);
  }

  private void pauseProcesses(List<String> processIds) throws IOException, InterruptedException {
    faults.pauseProcesses(processIds);
    sleepBetween(1, 10);
    faults.resumeProcesses(processIds);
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
      faults.killProcesses(victimIds);
      copyDirectory(directory, copyDirectory);
      faults.startProcesses(victimIds);
    }
    var _ = cluster.awaitReplication(recoveryTimeout);
    List<String> stoppedIds = new ArrayList<>();
    if (role == Role.NODE) {
      stoppedIds.addAll(faults.findPartners(victim.id()));
      faults.killProcesses(stoppedIds);
    }
    sleepBetween(3, 12);
    faults.killProcesses(victimIds);
    stoppedIds.add(victim.id());
    faults.wipeDisk(victim);
    if (restoresCopy) {
      faults.recordFault("restore an old copy of " + victim.id());
      Files.move(copyDirectory, directory);
    }
    faults.startProcesses(stoppedIds);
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
    faults.killProcesses(victimIds);
    faults.recordFault("corrupt " + victim.id());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0 && positions.nextBoolean()) {
          bytes[positions.nextInt(bytes.length)] ^= -1;
          Files.write(file, bytes);
        }
      }
    }
    faults.startProcesses(victimIds);
    sleepBetween(5, 10);
    faults.killProcesses(victimIds);
    faults.wipeDisk(victim);
    faults.startProcesses(victimIds);
  }

  /** Adds a node, restarts some while replicas move to it, and decommissions another. */
  private void replaceNode() throws IOException, InterruptedException {
    ProcessEntry victim = chooseProcess(Role.NODE);
    faults.recordFault("add a node");
    var _ = cluster.addNodes(1);
    restartProcesses(chooseSubset(Role.NODE));
    faults.recordFault("decommission " + victim.id());
    cluster.removeNode(victim.id(), recoveryTimeout);
  }

  /** Destroys a node, and decommissions it before its grace period has passed. */
  private void replaceDeadNode() throws IOException {
    ProcessEntry victim = chooseProcess(Role.NODE);
    var _ = cluster.awaitReplication(recoveryTimeout);
    faults.killProcesses(List.of(victim.id()));
    faults.wipeDisk(victim);
    faults.recordFault("add a node");
    var _ = cluster.addNodes(1);
    faults.recordFault("decommission " + victim.id());
    cluster.removeNode(victim.id(), recoveryTimeout);
    faults.forgetNode(victim.id());
  }

  /**
   * Keeps a node down until its replicas are rebuilt, and pauses others at about the time that the
   * rebuild starts. The node then returns, with its disk or without.
   */
  private void rebuildNode() throws IOException, InterruptedException {
    ProcessEntry victim = chooseProcess(Role.NODE);
    ClusterSpec spec = cluster.getSpec();
    if (cluster.getProcessIds(Role.NODE).size() <= spec.replicationFactor()) {
      return;
    }
    var _ = cluster.awaitReplication(recoveryTimeout);
    faults.killProcesses(List.of(victim.id()));
    if (random.nextBoolean()) {
      faults.wipeDisk(victim);
    }
    int graceSeconds = requireNonNull(spec.repairGraceSeconds());
    sleepBetween(graceSeconds, graceSeconds + 2);
    List<String> pausedIds =
        new ArrayList<>(chooseSubset(random.nextBoolean() ? Role.NODE : Role.COORDINATOR));
    pausedIds.remove(victim.id());
    pauseProcesses(pausedIds);
    var _ = cluster.awaitReplication(recoveryTimeout);
    faults.recordFault("rebuilt the replicas of " + victim.id());
    faults.startProcesses(List.of(victim.id()));
  }

  private void fillNodeDisks() throws IOException, InterruptedException {
    List<String> processIds = chooseSubset(Role.NODE);
    faults.fillDisks(processIds, chooseFileLimit());
    sleepBetween(3, 10);
    faults.freeDisks(processIds);
  }

  /** The manual asks for a restart of a coordinator whose disk was full. */
  private void fillCoordinatorDisk() throws IOException, InterruptedException {
    List<String> processIds = List.of(chooseProcess(Role.COORDINATOR).id());
    faults.fillDisks(processIds, chooseFileLimit());
    sleepBetween(3, 10);
    faults.killProcesses(processIds);
    faults.startProcesses(processIds);
  }

  /** Returns 1 byte to 512 KiB, so that the writes fail at different steps, some halfway. */
  private int chooseFileLimit() {
    return 1 << random.nextInt(20);
  }

  private ProcessEntry chooseProcess(Role role) throws IOException {
    List<ProcessEntry> processes =
        cluster.getProcesses().stream().filter(process -> process.role() == role).toList();
    return processes.get(random.nextInt(processes.size()));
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
}
