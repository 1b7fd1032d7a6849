package dev.cohash.storage.replica;

import com.google.common.collect.Sets;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.FileFormat;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of data files and the manifest that references them. Replacing the manifest is the
 * only commit point; any file that it does not reference is garbage. Only {@link #createFile} is
 * thread-safe.
 */
final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);

  private final Disk disk;
  private final Path directory;
  private final AtomicLong lastFileId = new AtomicLong();

  private Set<DataFile> durableFiles = new HashSet<>();

  DataDirectory(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Reads the manifest, maps its files as far as they are intact, and deletes all other files. */
  StoreManifest recoverManifest() {
    Path manifestPath = directory.resolve(StoreManifest.FILE_NAME);
    Map<Long, DataFile> files = new HashMap<>();
    StoreManifest manifest = StoreManifest.EMPTY;
    Set<Path> unreferenced = new HashSet<>(disk.openDirectory(directory));
    if (unreferenced.remove(manifestPath)) {
      // The previous process may have died between renaming the manifest and syncing its name.
      disk.syncPath(directory);
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment memory = Disk.mapFile(manifestPath, arena);
        int formatVersion = FileFormat.MANIFEST.checkHeader(memory, manifestPath);
        manifest =
            StoreManifest.readManifest(
                memory,
                formatVersion,
                manifestPath,
                id -> files.computeIfAbsent(id, this::nameFile));
      } catch (CorruptDataException exception) {
        Path quarantine = directory.resolveSibling("corrupt-" + System.currentTimeMillis());
        LOGGER.error(
            "Starting without replicas; their files are kept in {}", quarantine, exception);
        disk.movePath(directory, quarantine);
        return recoverManifest();
      }
    }
    for (DataFile file : files.values()) {
      lastFileId.accumulateAndGet(file.getId(), Math::max);
      unreferenced.remove(file.getPath());
      mapIntactFile(file);
    }
    unreferenced.forEach(disk::deleteFile);
    durableFiles = new HashSet<>(files.values());
    return manifest;
  }

  Path getPath() {
    return directory;
  }

  DataFileWriter createFile() {
    return new DataFileWriter(disk, nameFile(lastFileId.incrementAndGet()));
  }

  /**
   * Makes the new files of {@code manifest} durable. After a failure they must be discarded: the
   * kernel may have dropped their pages, and reports that only once.
   */
  void syncFiles(StoreManifest manifest) {
    Set<DataFile> unsyncedFiles = Sets.difference(manifest.listFiles(), durableFiles);
    if (!unsyncedFiles.isEmpty()) {
      unsyncedFiles.forEach(file -> disk.syncPath(file.getPath()));
      disk.syncPath(directory);
    }
  }

  /**
   * Durably replaces the manifest, after {@link #syncFiles}. Then deletes the files that it does
   * not reference among those of the previous manifest and {@code newFiles}, passing each to {@code
   * deletionListener} first.
   */
  void saveManifest(
      StoreManifest manifest, Set<DataFile> newFiles, Consumer<DataFile> deletionListener) {
    Set<DataFile> referenced = manifest.listFiles();
    manifest.writeFile(disk, directory);
    Set<DataFile> garbage = durableFiles;
    durableFiles = referenced;
    garbage.addAll(newFiles);
    garbage.removeAll(referenced);
    for (DataFile file : garbage) {
      deletionListener.accept(file);
      disk.deleteGarbage(file.getPath());
    }
  }

  /** A file that is left unmapped reads as empty, which makes each of its extents corrupt. */
  private static void mapIntactFile(DataFile file) {
    try {
      if (Files.exists(file.getPath())) {
        file.mapFile();
      }
    } catch (CorruptDataException exception) {
      LOGGER.error("Ignoring {}", file, exception);
    }
  }

  private DataFile nameFile(long id) {
    return new DataFile(id, directory.resolve("%016x.data".formatted(id)));
  }
}
