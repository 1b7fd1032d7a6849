package dev.cohash.storage.spill;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The spill files of one process, and their bytes by role. A file is unlinked as soon as it is
 * open, so the operating system frees it if the process crashes. No failure outlasts the {@link
 * SpillSpace} in which it occurred. Thread-safe.
 */
public final class SpillStore {
  private static final String FILE_SUFFIX = ".spill";

  /** Spill files leave this part of the disk, up to the maximum, to loads and compaction. */
  private static final double DISK_RESERVE_FRACTION = 0.05;

  private static final long MAX_DISK_RESERVE_BYTES = 4L << 30;

  /** The spill files of one role may occupy this part of the disk. */
  private static final double ROLE_QUOTA_FRACTION = 0.5;

  /** The file system of the directory. */
  interface Volume {
    FileChannel createFile(Path path) throws IOException;

    long getUsableBytes() throws IOException;
  }

  record LocalVolume(FileStore fileStore) implements Volume {
    @Override
    public FileChannel createFile(Path path) throws IOException {
      return FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    @Override
    public long getUsableBytes() throws IOException {
      return fileStore.getUsableSpace();
    }
  }

  private final Disk disk = new Disk();
  private final Path directory;
  private final long minFreeBytes;
  private final long defaultQuotaBytes;
  private final Volume volume;
  private final AtomicLong fileCount = new AtomicLong();
  private final Map<String, Long> bytesByRole = new HashMap<>();
  private long writtenBytes;

  SpillStore(Path directory, long minFreeBytes, Volume volume) {
    this.directory = directory;
    this.minFreeBytes = minFreeBytes;
    this.volume = volume;
    defaultQuotaBytes = (long) (measureDisk(directory) * ROLE_QUOTA_FRACTION);
  }

  /**
   * Creates {@code directory}, which no other process may use, and deletes the files that a crash
   * left between their creation and their unlinking.
   *
   * @param minFreeBytes the disk space that spilling leaves for loads and compaction
   */
  public static SpillStore openStore(Path directory, long minFreeBytes) {
    try {
      Files.createDirectories(directory);
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
        for (Path path : paths) {
          Files.delete(path);
        }
      }
      return new SpillStore(
          directory, minFreeBytes, new LocalVolume(Files.getFileStore(directory)));
    } catch (IOException exception) {
      throw Disk.translateException(directory, exception);
    }
  }

  /** Opens a store that leaves the default reserve of the disk. */
  public static SpillStore openStore(Path directory) {
    long reserveBytes = (long) (measureDisk(directory) * DISK_RESERVE_FRACTION);
    return openStore(directory, Math.min(MAX_DISK_RESERVE_BYTES, reserveBytes));
  }

  private static long measureDisk(Path directory) {
    try {
      return Files.getFileStore(Files.createDirectories(directory)).getTotalSpace();
    } catch (IOException exception) {
      throw Disk.translateException(directory, exception);
    }
  }

  /** Returns an empty space with the default quota of a role. */
  public SpillSpace openSpace(String roleName) {
    return openSpace(roleName, defaultQuotaBytes);
  }

  /**
   * Returns an empty space for one query. Does no I/O.
   *
   * @param roleQuotaBytes the limit on the bytes of all spaces of {@code roleName} together
   */
  public SpillSpace openSpace(String roleName, long roleQuotaBytes) {
    return new SpillSpace(this, roleName, roleQuotaBytes);
  }

  public synchronized long getUsedBytes() {
    return bytesByRole.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the bytes of all blocks that were appended, including those of deleted files. */
  public synchronized long getWrittenBytes() {
    return writtenBytes;
  }

  Path allocatePath() {
    return directory.resolve(fileCount.getAndIncrement() + FILE_SUFFIX);
  }

  FileChannel createFile(Path path) throws IOException {
    disk.restoreDirectory(directory);
    return volume.createFile(path);
  }

  /** Concurrent writers can exceed the limit by one block each. */
  void checkFreeSpace(long byteCount) throws IOException {
    // The open files are unlinked, so the directory may have been deleted as empty.
    disk.restoreDirectory(directory);
    long usableBytes = volume.getUsableBytes();
    if (usableBytes - byteCount < minFreeBytes) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "could not spill %d bytes to %s: %d bytes are free, and %d are reserved for stored data"
              .formatted(byteCount, directory, usableBytes, minFreeBytes));
    }
  }

  synchronized void reserveBytes(String roleName, long roleQuotaBytes, long byteCount) {
    long roleBytes = bytesByRole.getOrDefault(roleName, 0L) + byteCount;
    if (roleBytes > roleQuotaBytes) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "queries of role \"%s\" need at least %d bytes of spill files on one node; the quota is %d bytes"
              .formatted(roleName, roleBytes, roleQuotaBytes));
    }
    bytesByRole.put(roleName, roleBytes);
    writtenBytes += byteCount;
  }

  synchronized void releaseBytes(String roleName, long byteCount) {
    bytesByRole.computeIfPresent(
        roleName, (_, roleBytes) -> roleBytes == byteCount ? null : roleBytes - byteCount);
  }
}
