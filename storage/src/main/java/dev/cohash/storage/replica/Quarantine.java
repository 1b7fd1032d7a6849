package dev.cohash.storage.replica;

import dev.cohash.common.error.SqlException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.partition.PartitionVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of damaged replicas until they are refilled, since a damaged replica may be the
 * last one. Each is a directory like {@code data/}, with hard links and a manifest. Thread-safe.
 */
final class Quarantine {
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);
  private static final String PREFIX = "corrupt-";
  private static final String PARTITION_PREFIX = PREFIX + "partition-";

  private final Disk disk;
  private final Path root;
  private final Queue<PartitionVersion> reportedVersions = new ConcurrentLinkedQueue<>();

  Quarantine(Disk disk, Path root) {
    this.disk = disk;
    this.root = root;
  }

  void addVersion(PartitionVersion version) {
    reportedVersions.add(version);
  }

  /** Links the files of the added versions, before a new manifest lets them be deleted. */
  synchronized void linkFiles() {
    for (PartitionVersion version; (version = reportedVersions.poll()) != null; ) {
      Path directory = root.resolve(PARTITION_PREFIX + version.partitionIndex());
      StoreManifest manifest = new StoreManifest(Set.of(), List.of(version));
      try {
        deleteDirectory(directory);
        disk.openDirectory(directory);
        for (DataFile file : manifest.listFiles()) {
          if (Files.exists(file.getPath())) {
            Files.createLink(directory.resolve(file.getPath().getFileName()), file.getPath());
          }
        }
        manifest.writeFile(disk, directory);
      } catch (IOException | SqlException | UnsupportedOperationException exception) {
        // A full disk must not prevent the refill, which needs the space of these files.
        LOGGER.error("Cannot keep the damaged files in {}", directory, exception);
      }
    }
  }

  /** Deletes the files of the partitions that have a durable replica again. */
  synchronized void releasePartitions(List<PartitionVersion> durableVersions) {
    deleteDirectories(
        name ->
            name.startsWith(PARTITION_PREFIX)
                && durableVersions.stream()
                    .anyMatch(version -> name.equals(PARTITION_PREFIX + version.partitionIndex())));
  }

  synchronized void deleteAllFiles() {
    deleteDirectories(name -> name.startsWith(PREFIX));
  }

  private void deleteDirectories(Predicate<String> nameFilter) {
    disk.openDirectory(root).stream()
        .filter(path -> nameFilter.test(path.getFileName().toString()))
        .forEach(this::deleteDirectory);
  }

  private void deleteDirectory(Path directory) {
    if (Files.isDirectory(directory)) {
      disk.openDirectory(directory).forEach(disk::deleteFile);
      disk.deleteFile(directory);
    }
  }
}
