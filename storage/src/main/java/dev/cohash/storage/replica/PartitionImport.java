package dev.cohash.storage.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;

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
    return publishVersion((_, droppedTableIds) -> droppedTableIds);
  }

  /**
   * Like {@link #finishImport}, for an export of another cluster. That cluster may have dropped
   * tables after the backup's version, whose ids this one uses or will assign, so only {@code
   * isTableDropped} decides.
   */
  public ReplicaState finishRestore(IntPredicate isTableDropped) {
    return publishVersion(
        (snapshot, droppedTableIds) -> {
          for (int tableId : droppedTableIds) {
            if (!isTableDropped.test(tableId) && snapshot.lacksRows(tableId)) {
              throw new SqlException(
                  SqlState.DATA_CORRUPTED,
                  "the backup lacks rows of the table with id %d; restore another backup, or drop that table"
                      .formatted(tableId));
            }
          }
          return Sets.filter(droppedTableIds, isTableDropped::test);
        });
  }

  private ReplicaState publishVersion(
      BiFunction<PartitionSnapshot, Set<Integer>, Set<Integer>> droppedTableSelector) {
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
    replicas.dropTables(droppedTableSelector.apply(snapshot, manifest.droppedTableIds()));

    replicas.publishImport(
        writer, file, snapshot, manifest.versions().subList(1, manifest.versions().size()));
    replicas.saveManifest();
    return version.state();
  }

  /** Discards the bytes unless the import was finished. */
  @Override
  public void close() {
    writer.close();
  }
}
