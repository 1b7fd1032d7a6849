package dev.cohash.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The partition replicas and staged deltas of one node. Thread-safe. {@link #findSnapshot} and the
 * getters never wait for a writer; methods that write block on the disk. I/O failures are {@code
 * SqlException}s with {@code DISK_FULL}, {@code IO_ERROR} or {@code DATA_CORRUPTED}.
 *
 * <p>A replica that fails a checksum is dropped, so it is absent from {@link #getReplicaStates} and
 * repair refills it like any other missing replica.
 */
public final class ReplicaStore implements AutoCloseable {
  private ReplicaStore() {}

  /** Opens or creates a store, and starts its background compaction. */
  public static ReplicaStore open(Path directory) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns the current or a recent version of a partition. Content id 0 always gives the empty
   * partition.
   */
  public Optional<PartitionSnapshot> findSnapshot(int partitionIndex, long contentId) {
    throw new UnsupportedOperationException();
  }

  /** Returns the state of every replica that has content, by partition index. */
  public Map<Integer, ReplicaState> getReplicaStates() {
    throw new UnsupportedOperationException();
  }

  /** Returns the highest load version ever applied, imported or recorded. */
  public long getHighestCommittedVersion() {
    throw new UnsupportedOperationException();
  }

  /** Durably raises the highest committed version. */
  public void recordCommittedVersion(long loadVersion) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts a file of deltas for any partitions, owned or not. A batch may be staged again with
   * further partitions, as a substitute or during catch-up.
   */
  public StagingWriter beginStaging(long stagingId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Durably applies a committed batch to each partition in {@code contentIds}, which maps it to its
   * content id after the batch. Idempotent. The deltas stay until {@link #dropStagedBatch}.
   */
  public Map<Integer, ApplyOutcome> applyBatch(
      long stagingId, long loadVersion, Map<Integer, Long> contentIds) {
    throw new UnsupportedOperationException();
  }

  public List<StagedBatch> listStagedBatches() {
    throw new UnsupportedOperationException();
  }

  /** Returns how many deltas of a batch this store holds for a partition: all of them or 0. */
  public int getDeltaCount(long stagingId, int partitionIndex) {
    throw new UnsupportedOperationException();
  }

  /** Returns a delta for another store's {@link StagingWriter}, unless it was dropped. */
  public Optional<byte[]> readDelta(long stagingId, int partitionIndex, int deltaIndex) {
    throw new UnsupportedOperationException();
  }

  /** Deletes the deltas of a batch that was abandoned or that no replica needs any more. */
  public void dropStagedBatch(long stagingId) {
    throw new UnsupportedOperationException();
  }

  /** Returns the current version of a partition, for another store's {@link #beginImport}. */
  public Optional<PartitionExport> exportPartition(int partitionIndex) {
    throw new UnsupportedOperationException();
  }

  public PartitionImport beginImport(int partitionIndex) {
    throw new UnsupportedOperationException();
  }

  public void dropPartitions(Set<Integer> partitionIndexes) {
    throw new UnsupportedOperationException();
  }

  /** Returns the ids of the tables that have stored rows. */
  public Set<Integer> getTableIds() {
    throw new UnsupportedOperationException();
  }

  /** Deletes the rows of dropped tables. Content ids do not change. */
  public void dropTables(Set<Integer> tableIds) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
