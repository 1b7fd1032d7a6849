package dev.cohash.metadata.backup;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.PartitionBackup;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The files of any number of backups. None is ever changed.
 *
 * <pre>
 * NAME.index      a BackupIndex, written last
 * NAME.metadata   a snapshot of the metadata
 * TIME.running    empty; exists while the backup of that time is written, or after its crash
 * data/           the pieces of partitions, which the nodes write
 * </pre>
 */
record BackupDirectory(Path path) {
  private static final String INDEX_SUFFIX = ".index";
  private static final String RUNNING_SUFFIX = ".running";
  private static final RecordFile<Metadata> METADATA_FORMAT =
      new RecordFile<>(0x4348424d, StorageFormat.VERSION, Metadata.class);

  record Metadata(int partitionCount, byte[] snapshot) {}

  static Path parsePath(String text) {
    if (text.indexOf(0) >= 0 || !Path.of(text).isAbsolute()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the backup path \"%s\" is not absolute".formatted(text));
    }
    return Path.of(text).normalize();
  }

  static Metadata readMetadata(Path indexFile) throws IOException {
    return METADATA_FORMAT.readRecord(getMetadataFile(indexFile));
  }

  /**
   * A directory that this creates is private, since a backup has every row and the password
   * verifiers.
   */
  void createDirectories() throws IOException {
    Files.createDirectories(
        path.resolve(BackupIndex.DATA_DIRECTORY_NAME),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /**
   * Returns the time for the name of a backup that begins at {@code now}. It follows those of the
   * latest and of all running backups, whatever the clocks of their coordinators were.
   */
  Instant reserveTime(Instant now) throws IOException {
    List<Instant> earlierTimes = new ArrayList<>();
    // A backup that ends during these listings writes its index before it deletes its reservation.
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*Z" + RUNNING_SUFFIX)) {
      for (Path file : files) {
        earlierTimes.add(
            BackupName.TIME_FORMAT.parse(MoreFiles.getNameWithoutExtension(file), Instant::from));
      }
    }
    findLatestName().ifPresent(name -> earlierTimes.add(name.time()));
    Instant time =
        earlierTimes.stream().map(other -> other.plusMillis(1)).reduce(now, Comparators::max);
    try {
      Files.createFile(getReservationFile(time));
      return time;
    } catch (FileAlreadyExistsException _) {
      return reserveTime(time.plusMillis(1));
    }
  }

  /** Returns whether the reservation existed. */
  @CanIgnoreReturnValue
  boolean releaseTime(Instant time) throws IOException {
    return Files.deleteIfExists(getReservationFile(time));
  }

  private Path getReservationFile(Instant time) {
    return path.resolve(BackupName.TIME_FORMAT.format(time) + RUNNING_SUFFIX);
  }

  Optional<Path> findLatestIndexFile() throws IOException {
    return Optional.ofNullable(listIndexFiles().lastEntry()).map(Map.Entry::getValue);
  }

  Optional<BackupName> findLatestName() throws IOException {
    return Optional.ofNullable(listIndexFiles().lastEntry()).map(Map.Entry::getKey);
  }

  private NavigableMap<BackupName, Path> listIndexFiles() throws IOException {
    NavigableMap<BackupName, Path> filesByName = new TreeMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*" + INDEX_SUFFIX)) {
      for (Path file : files) {
        Optional<BackupName> name = BackupName.parseName(MoreFiles.getNameWithoutExtension(file));
        // A backup that an operator has renamed still has its version.
        filesByName.put(
            name.isPresent()
                ? name.get()
                : new BackupName(BackupIndex.FORMAT.readRecord(file).loadVersion(), Instant.EPOCH),
            file);
      }
    }
    return filesByName;
  }

  /** Returns the partitions of which a piece's file is absent or too short. */
  List<PartitionBackup> findIncompletePartitions(Collection<PartitionBackup> partitions) {
    Map<String, Long> sizes = new HashMap<>();
    Path directory = path.resolve(BackupIndex.DATA_DIRECTORY_NAME);
    return partitions.stream()
        .filter(
            partition ->
                partition.pieces().stream()
                    .anyMatch(
                        piece ->
                            piece.offset() + piece.length()
                                > sizes.computeIfAbsent(
                                    piece.fileName(),
                                    name -> directory.resolve(name).toFile().length())))
        .toList();
  }

  /** Makes a backup exist, and returns its index file. */
  Path writeBackup(BackupName name, BackupIndex index, Metadata metadata) throws IOException {
    Path indexFile = path.resolve(name.formatName() + INDEX_SUFFIX);
    try {
      Files.createFile(getMetadataFile(indexFile));
    } catch (FileAlreadyExistsException _) {
      return writeBackup(name.getSuccessor(), index, metadata); // A concurrent backup has the name.
    }
    Path temporaryFile = path.resolve(UUID.randomUUID() + ".tmp");
    METADATA_FORMAT.writeRecord(getMetadataFile(indexFile), temporaryFile, metadata);
    BackupIndex.FORMAT.writeRecord(indexFile, temporaryFile, index);
    return indexFile;
  }

  static SqlException translateException(Path path, IOException exception) {
    return new SqlException(
        SqlState.IO_ERROR,
        "cannot access the backup in %s: %s".formatted(path, exception),
        "Every node and this coordinator must see the same directory at that path.",
        exception);
  }

  private static Path getMetadataFile(Path indexFile) {
    return indexFile.resolveSibling(MoreFiles.getNameWithoutExtension(indexFile) + ".metadata");
  }
}
