package dev.cohash.storage.replica;

import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when another program writes or deletes a data file, which advances its change time. That
 * is far cheaper to observe than a checksum is to compute. See journal/damage-after-first-use.md.
 * Thread-safe.
 */
final class DamageDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DamageDetector.class);

  private final Disk disk;
  private final Supplier<List<PartitionSnapshot>> openSnapshots;
  private final Map<DataFile, FileTime> verifiedChangeTimes = new ConcurrentHashMap<>();
  private final Set<DataFile> missingFiles = ConcurrentHashMap.newKeySet();

  DamageDetector(Disk disk, Supplier<List<PartitionSnapshot>> openSnapshots) {
    this.disk = disk;
    this.openSnapshots = openSnapshots;
  }

  void trackFile(DataFile file) {
    verifiedChangeTimes.put(file, disk.readChangeTime(file.getPath()));
  }

  /** Checks a file for the last time, before it is deleted. Older versions may still read it. */
  synchronized void releaseFile(DataFile file) {
    verifyIfChanged(file);
    verifiedChangeTimes.remove(file);
    missingFiles.remove(file);
  }

  /** Returns the tracked files that another program has deleted. Their mappings are intact. */
  Set<DataFile> getMissingFiles() {
    return Set.copyOf(missingFiles);
  }

  /** Returns when each file that was written before the call is verified again. */
  void verifyChangedFiles() {
    verifiedChangeTimes.forEach(
        (file, changeTime) -> {
          if (!changeTime.equals(disk.readChangeTime(file.getPath()))) {
            verifyIfChanged(file);
          }
        });
  }

  /** Records the change time last, so that concurrent readers wait for the outcome. */
  private synchronized void verifyIfChanged(DataFile file) {
    FileTime verifiedTime = verifiedChangeTimes.get(file);
    FileTime changeTime = disk.readChangeTime(file.getPath());
    if (verifiedTime == null || verifiedTime.equals(changeTime)) {
      return;
    }
    if (Files.notExists(file.getPath())) {
      LOGGER.error("Another program has deleted {}; rewriting it from its mapping", file);
      missingFiles.add(file);
    } else {
      LOGGER.warn("Verifying {}, which another program has changed", file);
    }
    Set<Extent> visitedExtents = new HashSet<>();
    inspectSnapshots(
        snapshot ->
            snapshot.verifyExtents(
                extent -> extent.file().equals(file) && visitedExtents.add(extent)));
    verifiedChangeTimes.put(file, changeTime);
  }

  private void inspectSnapshots(Consumer<PartitionSnapshot> inspection) {
    for (PartitionSnapshot snapshot : openSnapshots.get()) {
      try {
        inspection.accept(snapshot);
      } catch (CorruptDataException exception) {
        // The snapshot has reported it, which drops the versions that are affected.
        LOGGER.debug("Partition {} is damaged", snapshot.getPartitionIndex(), exception);
      }
    }
  }
}
