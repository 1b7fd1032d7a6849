package dev.cohash.system;

import com.google.common.io.MoreFiles;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** A cluster of real processes that a test owns, and that closing kills. */
public record ProcessCluster(LocalCluster processes) implements AutoCloseable {
  private static final Duration REPLICATION_TIMEOUT = Duration.ofMinutes(3);

  /** Omits the C2 compiler, which takes half of the CPU time of a process with little work. */
  public static ProcessCluster start(Path directory, ClusterSpec spec) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve(LocalCluster.JVM_OPTIONS_FILE_NAME), "-XX:TieredStopAtLevel=1");
    return startWithDefaultCompilers(directory, spec);
  }

  private static ProcessCluster startWithDefaultCompilers(Path directory, ClusterSpec spec)
      throws IOException {
    boolean isNew = !LocalCluster.containsCluster(directory);
    LocalCluster processes = LocalCluster.startCluster(directory, spec);
    if (isNew) {
      Sql.grantEstimatesToAdmin(processes.getSqlUrls().getFirst());
    }
    return new ProcessCluster(processes);
  }

  /** Starts two nodes and one coordinator, whose heap is at least 1 GiB. */
  public static ProcessCluster startWithSmallHeaps(
      Path directory, int partitionCount, int maxHeapMib) throws IOException {
    return startWithDefaultCompilers(
        directory, new ClusterSpec(2, partitionCount, 1, 2, false, null, null, maxHeapMib));
  }

  public Connection openConnection(int coordinatorIndex) throws IOException, SQLException {
    return SqlUrl.openConnection(processes.getSqlUrls().get(coordinatorIndex));
  }

  public List<String> getAllIds() throws IOException {
    return processes.getProcesses().stream().map(ProcessEntry::id).toList();
  }

  public void killProcesses(String... processIds) throws IOException {
    processes.killProcesses(List.of(processIds));
  }

  /** Kills a process and deletes its data directory. */
  public void wipeProcess(String processId) throws IOException {
    killProcesses(processId);
    MoreFiles.deleteRecursively(processes.getDirectory().resolve(processId));
  }

  /** Starts processes, and returns when they take part in queries. */
  public void restartProcesses(String... processIds) throws IOException {
    processes.awaitStarted(processes.startProcesses(List.of(processIds)));
  }

  public void resumeProcesses(List<String> processIds) {
    try {
      processes.signalProcesses(LocalCluster.Signal.CONT, processIds);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void awaitReplication() throws IOException {
    processes.awaitReplication(REPLICATION_TIMEOUT);
  }

  @Override
  public void close() throws IOException {
    processes.killProcesses(getAllIds());
  }
}
