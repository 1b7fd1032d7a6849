package dev.cohash.metadata.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.LoggerFactory;

/**
 * Adds the syncs that Ratis omits. It syncs no directory, and installs a received snapshot without
 * syncing it, in two renames, directly before it deletes the log. See journal/raft-power-loss.md.
 */
final class RaftDirectory {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  /** Also matches the digest of a snapshot, and one that Ratis has renamed as corrupt. */
  private static final Pattern TRANSFERRED_FILE_NAME = Pattern.compile("snapshot\\.\\d+_(\\d+).*");

  private static final String BACKGROUND_DIRECTORY_NAME = "background";

  private final Path root;
  private final Path logDirectory;
  private final Path termFile;
  private final Path snapshotDirectory;

  /** Has a durable link to each received snapshot until its installation is durable too. */
  private final Path receivedDirectory;

  private List<Path> syncedLogFiles = List.of();
  private String syncedTermAndVote = "";

  /** {@code root} is the directory of the Raft group. */
  RaftDirectory(Path root) {
    this.root = root;
    logDirectory = root.resolve("current");
    termFile = logDirectory.resolve("raft-meta");
    snapshotDirectory = root.resolve("sm");
    receivedDirectory = root.resolve("received");
  }

  /** Returns the temporary name of a {@link BackgroundSnapshot}, in a directory of its own. */
  Path getBackgroundFile() {
    return root.resolve(BACKGROUND_DIRECTORY_NAME).resolve("snapshot");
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
    repairDigests();
    checkLogStart();
    repairTermFile();
    deleteTemporaryDirectories();
  }

  /** Ratis never deletes an interrupted transfer, or the snapshots that one was replacing. */
  private void deleteTemporaryDirectories() throws IOException {
    for (Path path : listEntries(root)) {
      String name = path.getFileName().toString();
      if (name.equals("tmp")
          || name.equals(BACKGROUND_DIRECTORY_NAME)
          || name.startsWith("sm.tmp")) {
        FileUtils.deleteFully(path);
      }
    }
  }

  /**
   * Deletes the transfers that their leader abandoned. Ratis continues none whose index an
   * installed snapshot covers.
   */
  synchronized void deleteObsoleteTransfers() throws IOException {
    long installedIndex = findInstalledIndex();
    for (Path transfer : listEntries(root.resolve("tmp"))) {
      if (listEntries(transfer).stream()
          .map(file -> TRANSFERRED_FILE_NAME.matcher(file.getFileName().toString()))
          .anyMatch(name -> name.matches() && Long.parseLong(name.group(1)) <= installedIndex)) {
        FileUtils.deleteFully(transfer);
      }
    }
  }

  /** Ratis ignores all snapshots if a full disk truncated one digest. Each has its own checksum. */
  private void repairDigests() throws IOException {
    for (Path snapshot : listSnapshots(snapshotDirectory)) {
      if (!hasReadableDigest(snapshot)) {
        MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());
      }
    }
  }

  private static boolean hasReadableDigest(Path snapshot) {
    try {
      return MD5FileUtil.readStoredMd5ForFile(snapshot.toFile()) != null;
    } catch (IOException exception) {
      return false;
    }
  }

  /** Ratis would start with entries that it can never apply, and could become the leader. */
  private void checkLogStart() throws IOException {
    long snapshotIndex = findInstalledIndex();
    long firstIndex = findSegments().keySet().stream().findFirst().orElse(0L);
    if (firstIndex > snapshotIndex + 1) {
      throw new IOException(
          "the log begins at index %d, but no snapshot in %s has the entries from index %d"
              .formatted(firstIndex, snapshotDirectory, snapshotIndex + 1));
    }
  }

  /** Keeps the log. {@link RecoveryGuard} covers the forgotten votes, as for an empty disk. */
  private void repairTermFile() throws IOException {
    if (!TermFileRepair.isTruncated(termFile)) {
      return;
    }
    long term =
        listSnapshots(snapshotDirectory).stream()
            .mapToLong(path -> parsePosition(path).getTerm())
            .max()
            .orElse(0);
    for (Path segment : findSegments().values()) {
      term = Math.max(term, TornTailRepair.readLastTerm(segment));
    }
    LoggerFactory.getLogger(RaftDirectory.class)
        .warn("Replacing the truncated {} with term {}", termFile, term);
    syncPaths(Files.write(root.resolve(RecoveryGuard.LOST_VOTE_MARKER), new byte[0]), root);
    // An interrupted write leaves the file truncated, so the next start repeats it.
    Files.writeString(termFile, TermFileRepair.formatTerm(term));
    syncPaths(termFile);
  }

  /** Returns the log's segments by their first index. */
  private SortedMap<Long, Path> findSegments() throws IOException {
    SortedMap<Long, Path> segments = new TreeMap<>();
    for (Path path : listEntries(logDirectory)) {
      Matcher name = SEGMENT_NAME.matcher(path.getFileName().toString());
      if (name.matches()) {
        segments.put(Long.parseLong(name.group(1)), path);
      }
    }
    return segments;
  }

  private long findInstalledIndex() throws IOException {
    return listSnapshots(snapshotDirectory).stream()
        .mapToLong(path -> parsePosition(path).getIndex())
        .max()
        .orElse(-1);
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
    long installedIndex = findInstalledIndex();
    for (Path snapshot : listSnapshots(receivedDirectory)) {
      if (parsePosition(snapshot).getIndex() <= installedIndex) {
        Files.delete(snapshot);
      }
    }
  }

  /**
   * Makes the names of new log segments durable, and the rename by which Ratis replaces the term
   * and the vote. Syncs nothing if neither has changed.
   */
  synchronized void syncLogDirectory() throws IOException {
    List<Path> logFiles = listEntries(logDirectory);
    String termAndVote = Files.exists(termFile) ? Files.readString(termFile) : "";
    if (!logFiles.equals(syncedLogFiles) || !termAndVote.equals(syncedTermAndVote)) {
      syncPaths(logDirectory, root, root.resolve(".."), root.resolve("../.."));
      syncedLogFiles = logFiles;
      syncedTermAndVote = termAndVote;
    }
  }

  /** Makes the file durable from which Ratis reads the members once the log is purged. */
  void syncConfiguration() throws IOException {
    syncPaths(logDirectory.resolve("raft-meta.conf"), logDirectory);
  }

  private static TermIndex parsePosition(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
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
