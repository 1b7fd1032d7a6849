package dev.cohash.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.rpc.ChannelSecurity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose processes run on this machine and keep their files under one directory. All state
 * is in the directory, so any number of programs may manage the same cluster. Thread-safe.
 */
public final class LocalCluster {
  /** An optional argument file of {@code java} in the directory, for every process. */
  public static final String JVM_OPTIONS_FILE_NAME = "jvm.options";

  static final String HOST = "127.0.0.1";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SIGNAL_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  public enum Signal {
    STOP,
    CONT,
    TERM,
    KILL
  }

  private final Path directory;

  private LocalCluster(Path directory) {
    this.directory = directory;
  }

  public static boolean containsCluster(Path directory) {
    return Files.exists(ClusterFile.getPath(directory));
  }

  public static LocalCluster openCluster(Path directory) throws IOException {
    var _ = ClusterFile.readFile(directory);
    return new LocalCluster(directory.toRealPath());
  }

  /**
   * Creates the cluster in {@code directory} unless it exists, and returns when queries work. An
   * existing cluster takes the zone count of {@code spec}.
   */
  public static LocalCluster startCluster(Path directory, ClusterSpec spec) throws IOException {
    return startCluster(directory, spec, null);
  }

  /**
   * Also fails, and stops the processes that it has started, unless the cluster's current factor is
   * {@code expectedReplicationFactor}. Only a running cluster knows it, since SQL can change it.
   */
  public static LocalCluster startCluster(
      Path directory, ClusterSpec spec, @Nullable Integer expectedReplicationFactor)
      throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    LocalCluster cluster = new LocalCluster(directory.toRealPath());
    if (containsCluster(directory)
        && !Objects.equals(cluster.getSpec().zoneCount(), spec.zoneCount())) {
      cluster.assignZones(spec);
    }
    List<String> startedIds =
        cluster.withLock(
            () -> {
              Optional<ClusterFile> previous =
                  containsCluster(directory)
                      ? Optional.of(ClusterFile.readFile(directory))
                      : Optional.empty();
              if (previous.isEmpty()
                  || previous.get().processes().stream()
                      .allMatch(process -> process.findProcess().isEmpty())) {
                new ProcessPlanner(cluster.directory)
                    .planProcesses(spec, previous.map(ClusterFile::processes).orElse(List.of()))
                    .writeFile(cluster.directory);
              } else {
                new ClusterFile(spec, previous.get().processes()).writeFile(cluster.directory);
              }
              return cluster.launchProcesses(
                  cluster.getProcesses().stream().map(ProcessEntry::id).toList());
            });
    try {
      cluster.awaitStarted(startedIds);
      cluster.stopRemovedProcesses(startedIds);
      if (expectedReplicationFactor != null) {
        cluster.checkReplicationFactor(expectedReplicationFactor);
      }
    } catch (IOException | IllegalArgumentException e) {
      cluster.stopProcesses(startedIds);
      throw e;
    }
    if (startedIds.containsAll(cluster.getProcessIds(Role.NODE))) {
      ClusterWarmUp.runQueries(cluster.getSqlUrls());
    }
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  public ClusterSpec getSpec() throws IOException {
    return ClusterFile.readFile(directory).spec();
  }

  public List<ProcessEntry> getProcesses() throws IOException {
    return ClusterFile.readFile(directory).processes();
  }

  public List<String> getProcessIds(Role role) throws IOException {
    return getProcesses().stream()
        .filter(process -> process.role() == role)
        .map(ProcessEntry::id)
        .toList();
  }

  /** Returns the security that a connection to the internal port of a process requires. */
  public ChannelSecurity createChannelSecurity() throws IOException {
    return ProcessLauncher.getCredentials(directory).createChannelSecurity();
  }

  /** Returns the URL of each coordinator. */
  public List<String> getSqlUrls() throws IOException {
    return readStartedFile().processes().stream()
        .filter(process -> process.role() == Role.COORDINATOR)
        .map(process -> requireNonNull(process.sqlUrl()))
        .toList();
  }

  /** Returns the address of the first running coordinator's web console. */
  public String getConsoleUrl() throws IOException {
    return requireNonNull(findRunningCoordinator().httpUrl());
  }

  /** Returns the first coordinator that is running or paused. */
  public ProcessEntry findRunningCoordinator() throws IOException {
    return listRunningCoordinators().stream()
        .findFirst()
        .orElseThrow(() -> new IOException("no coordinator is running"));
  }

  public List<ProcessEntry> listRunningCoordinators() throws IOException {
    return getProcesses().stream()
        .filter(process -> process.role() == Role.COORDINATOR && process.findProcess().isPresent())
        .toList();
  }

  /** Starts those of {@code processIds} that are not running, and returns their ids at once. */
  public List<String> startProcesses(Collection<String> processIds) throws IOException {
    return withLock(() -> launchProcesses(processIds));
  }

  /**
   * Starts further nodes, and returns their ids once they have joined. Replicas then move to them.
   */
  public List<String> addNodes(int nodeCount) throws IOException {
    List<String> addedIds =
        withLock(
            () -> {
              List<ProcessEntry> processes = new ArrayList<>(readStartedFile().processes());
              int firstIndex = getSpec().nodeCount();
              List<String> ids =
                  IntStream.range(firstIndex, firstIndex + nodeCount)
                      .mapToObj(Role.NODE::formatId)
                      .toList();
              for (String id : ids) {
                String zone = ProcessPlanner.selectZone(getSpec(), Role.NODE, processes);
                processes.add(new ProcessPlanner(directory).createNodeEntry(id, zone));
              }
              new ClusterFile(getSpec().withNodeCount(firstIndex + nodeCount), processes)
                  .writeFile(directory);
              return launchProcesses(ids);
            });
    awaitStarted(addedIds);
    return addedIds;
  }

  /**
   * Moves a node's replicas to other nodes, then stops and forgets it. Deletes its files, which no
   * purge could reach, unless a partition has no current replica.
   */
  public void removeNode(String processId, Duration timeout) throws IOException {
    ProcessEntry node = selectProcesses(List.of(processId)).getFirst();
    checkArgument(node.role() == Role.NODE, "%s is not a node", processId);
    ProcessEntry coordinator = findRunningCoordinator();
    try (Connection connection = SqlUrl.openConnection(requireNonNull(coordinator.sqlUrl()));
        Statement statement = connection.createStatement()) {
      statement.execute("DECOMMISSION NODE " + node.getIndex());
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
    ClusterStatus finalStatus =
        awaitStatus(
            this::readStatus, status -> status.isNodeRemoved(node.getIndex()), List.of(), timeout);
    stopProcesses(List.of(processId));
    withLock(
        () -> {
          new ClusterFile(
                  getSpec(),
                  getProcesses().stream()
                      .filter(process -> !process.id().equals(processId))
                      .toList())
              .writeFile(directory);
          return processId;
        });
    Path dataDirectory = Path.of(node.dataDirectory());
    if (finalStatus.unavailablePartitionCount() == 0 && Files.isDirectory(dataDirectory)) {
      MoreFiles.deleteDirectoryContents(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * Sends {@code signal} to those of {@code processIds} that are running or paused. For STOP and
   * KILL, returns when every thread has stopped or exited: a process continues to answer requests
   * until the kernel schedules the one thread that receives SIGSTOP.
   */
  public void signalProcesses(Signal signal, Collection<String> processIds) throws IOException {
    List<Long> pids =
        selectProcesses(processIds).stream()
            .flatMap(process -> process.findProcess().stream())
            .map(ProcessHandle::pid)
            .toList();
    // The JDK sends only TERM and KILL, so this uses the shell's builtin.
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal.name()));
    pids.forEach(pid -> command.add(pid.toString()));
    new ProcessBuilder(command)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
    if ((signal == Signal.STOP || signal == Signal.KILL)
        && !waitUntil(
            () -> pids.stream().noneMatch(ThreadStates::hasActiveThread), SIGNAL_TIMEOUT)) {
      throw new IOException(
          "some of %s still run %d s after SIG%s"
              .formatted(processIds, SIGNAL_TIMEOUT.toSeconds(), signal));
    }
  }

  /** Kills processes without warning, and returns when they are gone. */
  public void killProcesses(Collection<String> processIds) throws IOException {
    signalProcesses(Signal.KILL, processIds);
    if (!awaitExit(processIds)) {
      throw new IOException(
          "some of %s survived SIGKILL for %d s".formatted(processIds, STOP_TIMEOUT.toSeconds()));
    }
  }

  /** Stops every process, paused ones too. */
  public void stopCluster() throws IOException {
    stopProcesses(getProcesses().stream().map(ProcessEntry::id).toList());
  }

  public ClusterStatus readStatus() throws IOException {
    return ClusterStatus.readBestStatus(
        listRunningCoordinators().stream()
            .map(process -> requireNonNull(process.sqlUrl()))
            .toList());
  }

  /**
   * Returns when every partition has its full count of current replicas, in separate zones, and no
   * change of the witnesses is pending.
   */
  public ClusterStatus awaitReplication(Duration timeout) throws IOException {
    return awaitStatus(this::readStatus, ClusterStatus::isFullyReplicated, List.of(), timeout);
  }

  /**
   * Returns when each of {@code processIds} takes part in queries, or was decommissioned or
   * dropped. Fails if one exits.
   */
  public void awaitStarted(Collection<String> processIds) throws IOException {
    List<ProcessEntry> started = selectProcesses(processIds);
    Duration timeout = Duration.ofSeconds(120 + 2L * started.size());
    Predicate<ClusterStatus> isReady =
        status ->
            status.quorumAvailable()
                && started.stream()
                    .allMatch(
                        process ->
                            process.role() != Role.NODE
                                || status.isNodeReachable(process.getIndex())
                                || status.isNodeRemoved(process.getIndex()));
    ClusterStatus readyStatus = awaitStatus(this::readStatus, isReady, started, timeout);
    for (ProcessEntry process : started) {
      if (process.role() == Role.COORDINATOR && !readyStatus.isProcessRemoved(process)) {
        awaitStatus(
            () -> ClusterStatus.readBestStatus(List.of(requireNonNull(process.sqlUrl()))),
            isReady,
            started,
            timeout);
      }
    }
  }

  /** Restarts one running process at a time, so that the cluster stays available. */
  private void assignZones(ClusterSpec spec) throws IOException {
    if (getProcesses().stream().anyMatch(process -> process.findProcess().isPresent())) {
      List<String> startedIds =
          startProcesses(getProcesses().stream().map(ProcessEntry::id).toList());
      awaitStarted(startedIds);
      stopRemovedProcesses(startedIds);
    }
    List<ProcessEntry> assigned = new ArrayList<>();
    for (ProcessEntry process : getProcesses()) {
      String zone = ProcessPlanner.selectZone(spec, process.role(), assigned);
      assigned.add(process.withZone(zone));
      withLock(
          () -> {
            List<ProcessEntry> processes = new ArrayList<>(getProcesses());
            processes.replaceAll(
                other -> other.id().equals(process.id()) ? other.withZone(zone) : other);
            new ClusterFile(getSpec(), processes).writeFile(directory);
            return processes;
          });
      if (process.findProcess().isPresent()) {
        restartProcess(process);
      }
    }
  }

  private void restartProcess(ProcessEntry process) throws IOException {
    stopProcesses(List.of(process.id()));
    awaitStarted(startProcesses(List.of(process.id())));
    awaitStatus(
        this::readStatus, ClusterStatus::areReachableReplicasCurrent, List.of(), CATCH_UP_TIMEOUT);
  }

  private void checkReplicationFactor(int expectedFactor) throws IOException {
    int factor = readStatus().replicationFactor();
    checkArgument(
        factor == expectedFactor,
        "the existing cluster has replication factor %s, not %s; ALTER SYSTEM SET cohash.replication_factor changes it",
        factor,
        expectedFactor);
  }

  /** Stops the nodes that were decommissioned by SQL, and the coordinators that were dropped. */
  private void stopRemovedProcesses(Collection<String> processIds) throws IOException {
    ClusterStatus status = readStatus();
    stopProcesses(
        selectProcesses(processIds).stream()
            .filter(status::isProcessRemoved)
            .map(ProcessEntry::id)
            .toList());
  }

  private ClusterFile readStartedFile() throws IOException {
    ClusterFile cluster = ClusterFile.readFile(directory);
    cluster.checkPortsAssigned(directory);
    return cluster;
  }

  private interface IoSupplier<T> {
    T get() throws IOException;
  }

  private ClusterStatus awaitStatus(
      IoSupplier<ClusterStatus> reader,
      Predicate<ClusterStatus> condition,
      List<ProcessEntry> required,
      Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      String problem;
      try {
        ClusterStatus status = reader.get();
        if (condition.test(status)) {
          return status;
        }
        problem =
            status.formatSummary()
                + (status.quorumAvailable()
                    ? ""
                    : "; if nodes are down or have lost their disks, see ACCEPT METADATA in docs/operations.md");
      } catch (IOException e) {
        problem = e.getMessage();
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException("timed out after %d s: %s".formatted(timeout.toSeconds(), problem));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      for (ProcessEntry process : required) {
        if (ProcessHandle.of(requireNonNull(process.pid())).isEmpty()) {
          throw new IOException(
              "%s exited; see %s"
                  .formatted(process.id(), ProcessLauncher.getLogFile(directory, process.id())));
        }
      }
    }
  }

  private void stopProcesses(Collection<String> processIds) throws IOException {
    signalProcesses(Signal.TERM, processIds);
    signalProcesses(Signal.CONT, processIds);
    if (!awaitExit(processIds)) {
      killProcesses(processIds);
    }
  }

  private boolean awaitExit(Collection<String> processIds) throws IOException {
    List<ProcessEntry> processes = selectProcesses(processIds);
    return waitUntil(
        () -> processes.stream().allMatch(process -> process.findProcess().isEmpty()),
        STOP_TIMEOUT);
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < timeout.toNanos(); ) {
      if (condition.getAsBoolean()) {
        return true;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.dividedBy(5));
    }
    return false;
  }

  private List<ProcessEntry> selectProcesses(Collection<String> processIds) throws IOException {
    List<ProcessEntry> processes = getProcesses();
    return processIds.stream()
        .map(
            id ->
                processes.stream()
                    .filter(process -> process.id().equals(id))
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new IllegalArgumentException(
                                "the cluster has no process \"%s\"; cluster status lists them"
                                    .formatted(id))))
        .toList();
  }

  private List<String> launchProcesses(Collection<String> processIds) throws IOException {
    ClusterFile cluster = readStartedFile();
    ProcessLauncher launcher = new ProcessLauncher(directory, cluster);
    List<ProcessEntry> stopped =
        selectProcesses(processIds).stream()
            .distinct()
            .filter(process -> process.findProcess().isEmpty())
            .toList();
    List<ProcessEntry> processes = new ArrayList<>(cluster.processes());
    try {
      for (ProcessEntry process : stopped) {
        processes.set(processes.indexOf(process), process.withPid(launcher.launchProcess(process)));
      }
    } finally {
      new ClusterFile(cluster.spec(), processes).writeFile(directory);
    }
    return stopped.stream().map(ProcessEntry::id).toList();
  }

  /** Excludes other threads, and other programs, from changing {@code cluster.json}. */
  private <T> T withLock(IoSupplier<T> action) throws IOException {
    synchronized (LocalCluster.class) {
      try (FileChannel channel =
              FileChannel.open(
                  directory.resolve("cluster.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = channel.lock()) {
        return action.get();
      }
    }
  }
}
