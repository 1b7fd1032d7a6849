package dev.cohash.node.replication;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.CheckBackup;
import dev.cohash.rpc.backup.PartitionBackup;
import dev.cohash.rpc.backup.StallDetector;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/** Reads the partitions of a backup that is being restored. Thread-safe; methods block. */
final class BackupSource {
  /** One index at most. */
  private final Cache<String, BackupIndex> indexes =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(1).softValues().build();

  private record Failure(String indexFile, String message) {}

  /** By partition index, for as long as the replica is not current. */
  private volatile Map<Integer, Failure> failures = new ConcurrentHashMap<>();

  private final StallDetector stallDetector;

  /** {@code stallDetector} observes every read of the backup. */
  BackupSource(StallDetector stallDetector) {
    this.stallDetector = stallDetector;
  }

  Acknowledgement checkBackup(CheckBackup request) {
    var _ = readIndex(request.indexFile());
    if (request.forgetsFailures()) {
      failures = new ConcurrentHashMap<>();
    }
    failures.entrySet().stream()
        .filter(failure -> failure.getValue().indexFile().equals(request.indexFile()))
        .findFirst()
        .ifPresent(
            failure -> {
              throw new SqlException(
                  SqlState.IO_ERROR,
                  "cannot restore partition %d: %s"
                      .formatted(failure.getKey(), failure.getValue().message()));
            });
    return new Acknowledgement();
  }

  /** Forgets the failures of other partitions, which a peer or a discard may have supplied. */
  void retainFailures(Set<Integer> laggingIndexes) {
    failures.keySet().retainAll(laggingIndexes);
  }

  PartitionBackup getPartition(String indexFile, int partitionIndex) {
    return Optional.ofNullable(readIndex(indexFile).partitions().get(partitionIndex)).orElseThrow();
  }

  /** Replaces the replica in {@code storage}, which verifies every checksum. */
  void restorePartition(
      String indexFile,
      PartitionBackup partition,
      ReplicaStorage storage,
      IntPredicate isTableDropped) {
    Map<Integer, Failure> attemptFailures = failures;
    Path directory = Path.of(indexFile).resolveSibling(BackupIndex.DATA_DIRECTORY_NAME);
    try (ReplicaStorage.Writer<byte[]> writer =
        storage.beginRestore(partition.partitionIndex(), isTableDropped)) {
      stallDetector.runWithShortWaits(
          () -> partition.pieces().forEach(piece -> copyPiece(directory, piece, writer)));
      writer.finishWrite();
      attemptFailures.remove(partition.partitionIndex());
    } catch (RuntimeException exception) {
      attemptFailures.put(
          partition.partitionIndex(),
          new Failure(indexFile, String.valueOf(exception.getMessage())));
      throw exception;
    }
  }

  private static void copyPiece(
      Path directory, PartitionBackup.Piece piece, ReplicaStorage.Writer<byte[]> writer) {
    try {
      BackupPieces.readPiece(directory, piece, writer::appendPart);
    } catch (IOException exception) {
      throw Disk.translateException(directory.resolve(piece.fileName()), exception);
    }
  }

  private BackupIndex readIndex(String indexFile) {
    return indexes
        .asMap()
        .computeIfAbsent(
            indexFile, _ -> stallDetector.callWithShortWaits(() -> readIndexFile(indexFile)));
  }

  private static BackupIndex readIndexFile(String indexFile) {
    try {
      return BackupIndex.FORMAT.readRecord(Path.of(indexFile));
    } catch (IOException exception) {
      throw Disk.translateException(indexFile, exception);
    }
  }
}
