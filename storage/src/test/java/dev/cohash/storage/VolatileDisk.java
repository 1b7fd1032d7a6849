package dev.cohash.storage;

import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Tracks what has been synced, and writes out what a power loss would leave. */
final class VolatileDisk extends Disk {
  private static final class Inode {
    byte[] durableContent = {};
    boolean hasLostPages;
  }

  private final Map<Path, Inode> entries = new HashMap<>();
  private final Map<Path, Inode> durableEntries = new HashMap<>();
  private Runnable syncListener = () -> {};
  private boolean failsNextFileSync;

  /** Like Linux, drops the pages of the next file that is synced, and reports that only once. */
  void failNextFileSync() {
    failsNextFileSync = true;
  }

  /** {@code syncListener} runs before each sync. */
  void setSyncListener(Runnable syncListener) {
    this.syncListener = syncListener;
  }

  /**
   * Copies the durable files of {@code root}; their names may or may not have been written back.
   */
  void writeImage(Path root, Path image, boolean keepsUnsyncedNames) {
    try {
      for (Map.Entry<Path, Inode> entry :
          (keepsUnsyncedNames ? entries : durableEntries).entrySet()) {
        Path copy = image.resolve(root.relativize(entry.getKey()));
        Files.createDirectories(copy.getParent());
        Files.write(copy, entry.getValue().durableContent);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  protected OutputStream openStream(Path file) throws IOException {
    entries.put(file, new Inode());
    return super.openStream(file);
  }

  @Override
  public void syncPath(Path path) {
    syncListener.run();
    if (Files.isDirectory(path)) {
      durableEntries.keySet().removeIf(file -> file.getParent().equals(path.normalize()));
      entries.keySet().stream()
          .filter(file -> file.getParent().equals(path.normalize()))
          .forEach(file -> durableEntries.put(file, entries.get(file)));
      return;
    }
    Inode inode = entries.get(path);
    if (failsNextFileSync) {
      failsNextFileSync = false;
      inode.hasLostPages = true;
      throw translateException(path, new IOException("Input/output error"));
    }
    try {
      inode.durableContent = inode.hasLostPages ? new byte[0] : Files.readAllBytes(path);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void movePath(Path source, Path target) {
    super.movePath(source, target);
    entries.put(target, entries.remove(source));
  }

  @Override
  public void deleteFile(Path file) {
    super.deleteFile(file);
    entries.remove(file);
  }
}
