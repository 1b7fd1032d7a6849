package dev.cohash.metadata.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Adds the syncs that Ratis omits. It syncs no directory, and installs a received snapshot without
 * syncing it, in two renames, directly before it deletes the log. See journal/raft-power-loss.md.
 */
final class RaftDirectory {
  private final Path root;
  private final Path logDirectory;
  private final Path snapshotDirectory;

  /** Has a durable link to each received snapshot until its installation is durable too. */
  private final Path receivedDirectory;

  private List<Path> syncedLogFiles = List.of();

  /** {@code root} is the directory of the Raft group. */
  RaftDirectory(Path root) {
    this.root = root;
    logDirectory = root.resolve("current");
    snapshotDirectory = root.resolve("sm");
    receivedDirectory = root.resolve("received");
  }

  /** Completes what a crash interrupted. Call it before Ratis opens the directory. */
  void recoverFiles() throws IOException {
    TornTailRepair.repairLog(logDirectory);
    for (Path snapshot : listSnapshots(receivedDirectory)) {
      Path installed = Files.createDirectories(snapshotDirectory).resolve(snapshot.getFileName());
      Files.deleteIfExists(installed);
      Files.createLink(installed, snapshot);
      MD5FileUtil.computeAndSaveMd5ForFile(installed.toFile());
    }
    if (Files.isDirectory(receivedDirectory)) {
      finishInstallation();
    }
  }

  /** Makes the snapshot that Ratis is about to install durable under a second name. */
  synchronized void keepReceivedSnapshot() throws IOException {
    Files.createDirectories(receivedDirectory);
    for (Path transfer : listEntries(root.resolve("tmp"))) {
      for (Path snapshot : listSnapshots(transfer)) {
        Path link = receivedDirectory.resolve(snapshot.getFileName());
        // Ratis writes the digest once a transfer is complete and verified.
        if (MD5FileUtil.getDigestFileForFile(snapshot.toFile()).exists() && !Files.exists(link)) {
          syncPaths(snapshot, transfer);
          Files.createLink(link, snapshot);
        }
      }
    }
    syncPaths(receivedDirectory, root);
  }

  /** Makes the names of the installed snapshots durable, and removes their second names. */
  synchronized void finishInstallation() throws IOException {
    syncPaths(Files.createDirectories(snapshotDirectory), root);
    OptionalLong installedIndex =
        listSnapshots(snapshotDirectory).stream().mapToLong(RaftDirectory::parseLogIndex).max();
    for (Path snapshot : listSnapshots(receivedDirectory)) {
      if (parseLogIndex(snapshot) <= installedIndex.orElse(-1)) {
        Files.delete(snapshot);
      }
    }
  }

  /** Makes the names of new log segments durable, before an entry in them is acknowledged. */
  synchronized void syncLogDirectory() throws IOException {
    List<Path> logFiles = listEntries(logDirectory);
    if (!logFiles.equals(syncedLogFiles)) {
      syncPaths(logDirectory, root, root.resolve(".."), root.resolve("../.."));
      syncedLogFiles = logFiles;
    }
  }

  private static long parseLogIndex(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile()).getIndex();
  }

  private static List<Path> listSnapshots(Path directory) throws IOException {
    return listEntries(directory).stream()
        .filter(
            path ->
                SimpleStateMachineStorage.SNAPSHOT_REGEX
                    .matcher(path.getFileName().toString())
                    .matches())
        .toList();
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  private static void syncPaths(Path... paths) throws IOException {
    for (Path path : paths) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      }
    }
  }
}
