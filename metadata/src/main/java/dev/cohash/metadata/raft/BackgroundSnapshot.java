package dev.cohash.metadata.raft;

import dev.cohash.metadata.state.MetadataStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * A snapshot that another thread writes, while entries are applied. It has a temporary name outside
 * the snapshot directory until the thread that applies the entries installs it, so it cannot
 * outlive a log that a leader has replaced meanwhile.
 */
final class BackgroundSnapshot {
  private final TermIndex position;
  private final long logByteCount;
  private final Path file;
  private final CompletableFuture<MD5Hash> digest;

  /**
   * Starts to write {@code contents} to {@code file}.
   *
   * @param logByteCount the bytes of the entries between the previous snapshot and this one
   */
  BackgroundSnapshot(
      MetadataStore.SnapshotWriter contents,
      TermIndex position,
      long logByteCount,
      Path file,
      Executor executor) {
    this.position = position;
    this.logByteCount = logByteCount;
    this.file = file;
    digest = CompletableFuture.supplyAsync(() -> writeFile(contents, file), executor);
  }

  private static MD5Hash writeFile(MetadataStore.SnapshotWriter contents, Path file) {
    try {
      Files.createDirectories(file.getParent());
      contents.writeFile(file);
      return MD5FileUtil.computeMd5ForFile(file.toFile());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  TermIndex getPosition() {
    return position;
  }

  long getLogByteCount() {
    return logByteCount;
  }

  /** Returns whether the write has succeeded or failed. */
  boolean hasEnded() {
    return digest.isDone();
  }

  /** Renames the written file to {@code target}, or throws the failure of the write. */
  FileInfo moveFile(Path target) throws IOException {
    if (digest.isCompletedExceptionally()) {
      throw new IOException("cannot write " + file, digest.exceptionNow());
    }
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(target.getParent())) {
      directory.force(true);
    }
    MD5FileUtil.saveMD5File(target.toFile(), digest.resultNow());
    return new FileInfo(target, digest.resultNow());
  }

  /** Waits for the write, and deletes what is left of it. That may hold purged values. */
  void deleteFiles() throws IOException {
    digest.handle((_, _) -> true).join();
    FileUtils.deleteFully(file.getParent());
  }
}
