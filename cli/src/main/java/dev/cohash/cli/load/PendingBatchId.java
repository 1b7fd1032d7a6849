package dev.cohash.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the random id of a batch of files on disk while its outcome is unknown, so that a command
 * which is repeated after a crash commits the batch once.
 *
 * <p>The state file's name is a hash of the cluster id, and of each file's table and real path. It
 * holds a hash of the files' bytes, a space, the batch id and a line feed. The command locks it.
 */
final class PendingBatchId implements Closeable {
  private final Path stateFile;
  private final FileChannel channel;
  private final String batchId;
  private final boolean isReused;

  /** Reads the id that an earlier command left for these files, or stores that of {@code batch}. */
  PendingBatchId(
      Path stateDirectory,
      long clusterId,
      TargetCatalog catalog,
      FileInspector inspector,
      BatchFiles batch)
      throws IOException {
    List<String> targets = new ArrayList<>(List.of(Long.toString(clusterId)));
    List<String> contents = new ArrayList<>();
    for (BatchFiles.TableFile file : batch.files()) {
      targets.add(catalog.getTable(file).id() + " " + file.path().toRealPath().toUri());
      contents.add(targets.getLast() + " " + inspector.getContentHash(file));
    }
    stateFile = Files.createDirectories(stateDirectory).resolve("load-" + hashLines(targets));
    channel = FileChannel.open(stateFile, CREATE, READ, WRITE);
    try {
      checkArgument(
          channel.tryLock() != null,
          "another command is loading the same files; wait for it, or pass a new --batch-id to load them twice");
      String prefix = hashLines(contents) + " ";
      String state = new String(Channels.newInputStream(channel).readAllBytes(), UTF_8);
      isReused = state.startsWith(prefix) && state.endsWith("\n");
      batchId = isReused ? state.substring(prefix.length()).strip() : batch.name();
      if (!isReused) {
        Channels.newOutputStream(channel.truncate(0))
            .write((prefix + batchId + "\n").getBytes(UTF_8));
      }
      channel.force(true);
      syncStateDirectory();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  String getBatchId() {
    return batchId;
  }

  /** Returns whether an earlier command may have committed the id. */
  boolean isReused() {
    return isReused;
  }

  /** Lets the next command load the files as a new batch. Call it once the outcome is known. */
  void deleteState() throws IOException {
    Files.deleteIfExists(stateFile);
    // An id that reappeared after a power loss would make the next command skip its rows.
    syncStateDirectory();
  }

  private void syncStateDirectory() throws IOException {
    try (FileChannel directory = FileChannel.open(stateFile.toAbsolutePath().resolveSibling(""))) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static String hashLines(List<String> lines) {
    return Hashing.sha256()
        .hashString(lines.stream().sorted().collect(joining("\n")), UTF_8)
        .toString();
  }
}
