package dev.cohash.node.replication;

import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.storage.ApplyOutcome;
import dev.cohash.storage.compaction.CompactionSchedule.ReplicaRank;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * What replication needs of a node's disk, so that a simulation can supply one. Thread-safe. A
 * method that writes blocks until the change is on stable storage, unless it says otherwise.
 */
public interface ReplicaStorage {
  /** One version of a replica, as bytes. */
  interface Export {
    long getContentId();

    long getByteCount();

    byte[] readBytes(long offset, int maxByteCount);
  }

  /** Data that becomes visible only when it is finished. Closing it earlier discards it. */
  interface Writer<T> extends AutoCloseable {
    void appendPart(T part);

    void finishWrite();

    @Override
    void close();
  }

  /** Returns the version last written, or {@link MetadataVersion#NONE}. */
  MetadataVersion readVersion();

  void writeVersion(MetadataVersion version);

  /** Returns the durable content id of each replica that is not empty. Does not block. */
  Map<Integer, Long> getContentIds();

  /** Returns the stored size of a replica, or 0 if there is none. Does not block. */
  long getReplicaByteCount(int partitionIndex);

  /**
   * Applies a batch's staged deltas without syncing, and returns the outcome by partition index.
   * Queries see the result at once. Skips the rows of tables for whose id {@code isTableDropped}
   * holds.
   */
  Map<Integer, ApplyOutcome> applyBatch(
      long stagingId,
      long loadVersion,
      Map<Integer, Long> newContentIds,
      IntPredicate isTableDropped);

  /** Makes the applied batches durable. */
  void syncReplicas();

  List<Long> listStagingIds();

  /** Returns how many deltas of a batch are staged for a partition: all of them or 0. */
  int getDeltaCount(long stagingId, int partitionIndex);

  /** Returns a count that grows whenever staged deltas are found to be deleted or corrupt. */
  long getDeltaLossCount();

  Optional<byte[]> readDelta(long stagingId, int partitionIndex, int deltaIndex);

  Writer<ReadDeltas.Delta> beginStaging(long stagingId);

  void dropStagedBatch(long stagingId);

  /** Stops keeping disk space free for the application of some staged batches. */
  void releaseReservations(LongPredicate stagingIdFilter);

  Set<Long> listBacklogFileIds();

  /** Returns no entries if the file is missing or corrupt. */
  List<BacklogEntry> readBacklogEntries(long fileId);

  /** Creates or atomically replaces one file. */
  void writeBacklogEntries(long fileId, List<BacklogEntry> entries);

  /** Deletes one file without syncing. */
  void dropBacklogEntries(long fileId);

  Optional<Export> exportPartition(int partitionIndex);

  /** Replaces a replica with the bytes of an {@link Export}. */
  Writer<byte[]> beginImport(int partitionIndex);

  /** Like {@link #beginImport}, for a backup. Its dropped tables are those of another cluster. */
  Writer<byte[]> beginRestore(int partitionIndex, IntPredicate isTableDropped);

  /** Scans one version of a replica for its statistics; empty if the node lacks it. */
  Optional<PartitionStatistics> measureStatistics(int partitionIndex, long contentId);

  DescribeReplica.Description describeReplica(int partitionIndex);

  /** Empty if the node lacks the requested version. */
  Optional<AuditReplica.Audit> auditReplica(AuditReplica request);

  /** Returns the partitions that queries do not read because a peer's differs. Does not block. */
  Set<Integer> getDisputedIndexes();

  void setDisputed(int partitionIndex, boolean isDisputed);

  void dropPartitions(Set<Integer> partitionIndexes);

  /** Does not block. */
  void setDistributionKeys(DistributionKeys keys);

  /** Lets the replicas of each partition compact in turns. Does not block. */
  default void setReplicaRanks(Map<Integer, ReplicaRank> ranks) {}

  /** Keeps what queries read at {@code loadVersions}, until the next call. Does not block. */
  void setLeasedVersions(Set<Long> loadVersions);

  Set<Integer> getTableIds();

  void dropTables(Set<Integer> tableIds);

  Set<Integer> getDroppedTableIds();

  /** Drops every replica, and forgets which tables are dropped. */
  void quarantineReplicas();

  /** Forgets that tables with an id above {@code lastTableId} are dropped. */
  void releaseTableIdsAfter(int lastTableId);
}
