package dev.cohash.metadata.backup;

import com.google.common.io.MoreFiles;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.PartitionBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The files of any number of backups. None is ever changed.
 *
 * <pre>
 * NAME.index      a BackupIndex, written last
 * NAME.metadata   a snapshot of the metadata
 * data/           the pieces of partitions, which the nodes write
 * </pre>
 */
record BackupDirectory(Path path) {
  private static final String INDEX_SUFFIX = ".index";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final RecordFile<Metadata> METADATA_FORMAT =
      new RecordFile<>(0x4348424d, 3, Metadata.class);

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

  Optional<Path> findLatestIndexFile() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .filter(file -> file.toString().endsWith(INDEX_SUFFIX))
          .max(Comparator.naturalOrder());
    }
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
  Path writeBackup(BackupIndex index, Metadata metadata) throws IOException {
    Path indexFile =
        path.resolve(
            "%s-version-%d%s"
                .formatted(TIME_FORMAT.format(Instant.now()), index.loadVersion(), INDEX_SUFFIX));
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
