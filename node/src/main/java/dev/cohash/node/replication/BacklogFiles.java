package dev.cohash.node.replication;

import com.google.common.primitives.Longs;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.replication.BacklogEntry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/** The files {@code backlog-N} of a data directory, which hold a {@link BacklogIndex}. */
record BacklogFiles(Path directory) {
  private static final String PREFIX = "backlog-";
  private static final RecordFile<BacklogFile> FORMAT =
      new RecordFile<>(0x4348424c, StorageFormat.VERSION, BacklogFile.class);

  private record BacklogFile(List<BacklogEntry> entries) {}

  Set<Long> listFileIds() {
    Set<Long> fileIds = new TreeSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, PREFIX + "*")) {
      for (Path file : files) {
        Optional.ofNullable(
                Longs.tryParse(directory.relativize(file).toString().substring(PREFIX.length())))
            .ifPresent(fileIds::add);
      }
    } catch (IOException exception) {
      throw createIoException(exception);
    }
    return fileIds;
  }

  /**
   * Deletes a corrupt file. The content ids of the backlogs reveal that its entries are missing.
   */
  List<BacklogEntry> readEntries(long fileId) {
    Path file = directory.resolve(PREFIX + fileId);
    try {
      return FORMAT.readRecord(file).entries();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException exception) {
      throw createIoException(exception);
    } catch (SqlException exception) {
      if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw exception;
      }
      LoggerFactory.getLogger(BacklogFiles.class).error("Deleting {}", file, exception);
      deleteFile(fileId);
      return List.of();
    }
  }

  void writeFile(long fileId, List<BacklogEntry> entries) {
    try {
      FORMAT.writeRecord(directory.resolve(PREFIX + fileId), new BacklogFile(entries));
    } catch (IOException exception) {
      throw createIoException(exception);
    }
  }

  void deleteFile(long fileId) {
    try {
      Files.deleteIfExists(directory.resolve(PREFIX + fileId));
    } catch (IOException exception) {
      throw createIoException(exception);
    }
  }

  private SqlException createIoException(IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR,
        "cannot access the backlog files in %s: %s".formatted(directory, cause),
        null,
        cause);
  }
}
