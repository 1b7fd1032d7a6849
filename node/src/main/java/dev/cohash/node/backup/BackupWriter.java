package dev.cohash.node.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.node.replication.BackupPieces;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.PartitionBackup;
import dev.cohash.rpc.backup.WriteBackup;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.replica.PartitionExport;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the pieces of some partitions that a backup directory lacks, to one new file. Blocks. */
final class BackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
  private static final int BUFFER_SIZE = 256 << 10;

  /** Bounds the duration of a sync, which would otherwise look like a stall for a large file. */
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private static final class SyncingOutput extends FileOutputStream {
    private long unsyncedByteCount;

    SyncingOutput(Path path) throws IOException {
      super(path.toFile());
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      super.write(bytes, offset, length);
      unsyncedByteCount += length;
      if (unsyncedByteCount >= SYNC_INTERVAL_BYTES) {
        unsyncedByteCount = 0;
        getFD().sync();
      }
    }
  }

  private final ReplicaStore store;
  private final int nodeId;
  private final WriteBackup request;
  private final Path directory;
  private final String fileName;
  private final ListMultimap<Long, PartitionBackup.Piece> storedPiecesByLength =
      ArrayListMultimap.create();
  private final Map<PartitionBackup.Piece, Boolean> intactnessByPiece = new HashMap<>();
  private final byte[] buffer = new byte[BUFFER_SIZE];
  private long byteCount;

  BackupWriter(ReplicaStore store, int nodeId, WriteBackup request) {
    this.store = store;
    this.nodeId = nodeId;
    this.request = request;
    directory = Path.of(request.directory(), BackupIndex.DATA_DIRECTORY_NAME);
    // Not the job id: a node that restarts must not overwrite what it has already reported.
    fileName = "node-%d-%s.pieces".formatted(nodeId, UUID.randomUUID());
    request.storedPieces().forEach(piece -> storedPiecesByLength.put(piece.length(), piece));
  }

  /** Returns once the pieces are on stable storage. */
  List<PartitionBackup> writePartitions() {
    // Taking every version first keeps them readable, however long the writing takes.
    Map<Integer, PartitionExport> exports = new TreeMap<>();
    request
        .contentIds()
        .forEach(
            (index, contentId) ->
                store
                    .exportPartition(index, contentId)
                    .filter(_ -> !store.getDisputedPartitions().containsPartition(index))
                    .ifPresent(export -> exports.put(index, export)));
    Path path = directory.resolve(fileName);
    List<PartitionBackup> partitions = new ArrayList<>();
    Disk disk = new Disk();
    boolean isKept = false;
    try (FileOutputStream file = new SyncingOutput(path)) {
      OutputStream output = new BufferedOutputStream(file, BUFFER_SIZE);
      exports.forEach(
          (index, export) ->
              partitions.add(store.readSnapshots(() -> writePartition(index, export, output))));
      output.flush();
      file.getFD().sync();
      disk.syncPath(directory);
      isKept = byteCount > 0;
      return partitions;
    } catch (IOException exception) {
      throw Disk.translateException(path, exception);
    } catch (UncheckedIOException exception) {
      throw Disk.translateException(path, requireNonNull(exception.getCause()));
    } finally {
      if (!isKept) {
        disk.deleteFile(path);
      }
    }
  }

  private PartitionBackup writePartition(
      int partitionIndex, PartitionExport export, OutputStream output) {
    List<PartitionBackup.Piece> pieces =
        export.listParts().stream()
            .map(part -> findPiece(part).orElseGet(() -> writePiece(part, output)))
            .toList();
    export.verifyChecksums();
    return new PartitionBackup(partitionIndex, export.getState().contentId(), nodeId, pieces);
  }

  private Optional<PartitionBackup.Piece> findPiece(MemorySegment part) {
    List<PartitionBackup.Piece> candidates = storedPiecesByLength.get(part.byteSize());
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    String hash = copyAndHash(part, OutputStream.nullOutputStream());
    return candidates.stream()
        .filter(piece -> piece.sha256().equals(hash))
        .filter(piece -> intactnessByPiece.computeIfAbsent(piece, this::isIntact))
        .findFirst();
  }

  private boolean isIntact(PartitionBackup.Piece piece) {
    try {
      BackupPieces.readPiece(directory, piece, _ -> {});
      return true;
    } catch (IOException exception) {
      LOGGER.warn(
          "Writing a piece again, because {} of an earlier backup is damaged: {}",
          directory.resolve(piece.fileName()),
          exception.toString());
      return false;
    }
  }

  private PartitionBackup.Piece writePiece(MemorySegment part, OutputStream output) {
    PartitionBackup.Piece piece =
        new PartitionBackup.Piece(fileName, byteCount, part.byteSize(), copyAndHash(part, output));
    byteCount += piece.length();
    return piece;
  }

  private String copyAndHash(MemorySegment part, OutputStream output) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (long offset = 0; offset < part.byteSize(); offset += buffer.length) {
      int length = (int) Math.min(buffer.length, part.byteSize() - offset);
      MemorySegment.copy(part, ValueLayout.JAVA_BYTE, offset, buffer, 0, length);
      hasher.putBytes(buffer, 0, length);
      try {
        output.write(buffer, 0, length);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return hasher.hash().toString();
  }
}
