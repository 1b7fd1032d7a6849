package dev.cohash.storage.replica;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Ints;
import dev.cohash.storage.file.Disk;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The partitions whose replica differs from a peer's, with nothing to tell which is damaged. Each
 * has an empty file, so that a restart does not forget it. Thread-safe.
 */
public final class DisputedPartitions {
  private static final String PREFIX = "disputed-partition-";

  private final Disk disk;
  private final Path directory;
  private final Set<Integer> partitionIndexes = ConcurrentHashMap.newKeySet();

  public DisputedPartitions(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    disk.openDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> Ints.tryParse(name.substring(PREFIX.length())))
        .filter(Objects::nonNull)
        .forEach(partitionIndexes::add);
  }

  public boolean containsPartition(int partitionIndex) {
    return partitionIndexes.contains(partitionIndex);
  }

  public Set<Integer> getIndexes() {
    return ImmutableSortedSet.copyOf(partitionIndexes);
  }

  public synchronized void setDisputed(int partitionIndex, boolean isDisputed) {
    Path file = directory.resolve(PREFIX + partitionIndex);
    if (isDisputed) {
      partitionIndexes.add(partitionIndex);
      disk.createFile(file).close();
      disk.syncPath(directory);
    } else if (partitionIndexes.contains(partitionIndex)) {
      disk.deleteFile(file);
      partitionIndexes.remove(partitionIndex);
    }
  }
}
