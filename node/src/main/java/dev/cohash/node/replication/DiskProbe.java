package dev.cohash.node.replication;

import com.google.common.base.Stopwatch;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a hanging disk from a busy one by a durable write of one byte. Thread-safe. */
final class DiskProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

  private final Path file;
  private final Disk disk;
  private final Executor executor;
  private final Stopwatch sinceStart = Stopwatch.createUnstarted();
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);

  DiskProbe(Path file, Disk disk, Executor executor) {
    this.file = file;
    this.disk = disk;
    this.executor = executor;
  }

  /** Starts a write unless one is pending, and returns its age. Does not block. */
  synchronized Duration measureDelay() {
    if (write.isDone()) {
      sinceStart.reset().start();
      write = CompletableFuture.runAsync(this::writeFile, executor);
    }
    return sinceStart.elapsed();
  }

  /** An error, such as that of a full disk, is a response too. */
  private void writeFile() {
    try {
      Files.write(file, new byte[1]);
      disk.syncPath(file);
    } catch (IOException exception) {
      LOGGER.debug("Cannot write {}", file, exception);
    } finally {
      disk.deleteFile(file);
    }
  }
}
