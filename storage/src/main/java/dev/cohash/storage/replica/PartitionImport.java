package dev.cohash.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import java.lang.foreign.MemorySegment;

/** Receives the bytes of one {@link PartitionExport}, in order. Not thread-safe. */
public final class PartitionImport implements AutoCloseable {
  private final int partitionIndex;
  private final ReplicaSet replicas;
  private final DataFileWriter writer;

  public PartitionImport(int partitionIndex, ReplicaSet replicas) {
    this.partitionIndex = partitionIndex;
    this.replicas = replicas;
    this.writer = replicas.createFile();
  }

  public void appendBytes(byte[] bytes) {
    writer.appendBytes(MemorySegment.ofArray(bytes));
  }

  /** Verifies every checksum, then durably replaces the replica. */
  public ReplicaState finishImport() {
    writer.syncFile();
    DataFile file = writer.finishFile();
    StoreManifest manifest =
        StoreManifest.readManifest(
            file.getMemory(), FileFormat.DATA.checkHeader(file.getMemory(), file), file, _ -> file);
    PartitionVersion version = manifest.versions().getFirst();
    checkArgument(
        version.partitionIndex() == partitionIndex,
        "expected partition %s, received %s",
        partitionIndex,
        version.partitionIndex());
    PartitionSnapshot snapshot = new PartitionSnapshot(version, replicas.getContext(), null);
    snapshot.verifyChecksums();
    replicas.dropTables(manifest.droppedTableIds());

    replicas.publishImport(writer, file, snapshot);
    replicas.saveManifest();
    return version.state();
  }

  /** Discards the bytes unless the import was finished. */
  @Override
  public void close() {
    writer.close();
  }
}
