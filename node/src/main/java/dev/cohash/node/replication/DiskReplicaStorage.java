package dev.cohash.node.replication;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.storage.ApplyOutcome;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.compaction.CompactionSchedule.ReplicaRank;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.replica.PartitionExport;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.staging.StagingWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicaStore}, and beside it the file that binds the directory to a node and cluster.
 */
record DiskReplicaStorage(int nodeId, Path identityFile, ReplicaStore store)
    implements ReplicaStorage {
  private static final RecordFile<NodeIdentity> IDENTITY_FORMAT =
      new RecordFile<>(0x43484e49, StorageFormat.VERSION, NodeIdentity.class);

  private record NodeIdentity(int nodeId, MetadataVersion version) {}

  @Override
  public MetadataVersion readVersion() {
    if (!Files.exists(identityFile)) {
      return MetadataVersion.NONE;
    }
    NodeIdentity identity;
    try {
      identity = IDENTITY_FORMAT.readRecord(identityFile);
    } catch (IOException exception) {
      throw createIoException(exception);
    } catch (SqlException exception) {
      if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw exception;
      }
      // Content ids, not this file, prove that a replica is current.
      LoggerFactory.getLogger(DiskReplicaStorage.class).warn("Registering again", exception);
      return MetadataVersion.NONE;
    }
    if (identity.nodeId() != nodeId) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s belongs to node %d, not to node %d"
              .formatted(identityFile.getParent(), identity.nodeId(), nodeId));
    }
    return identity.version();
  }

  @Override
  public void writeVersion(MetadataVersion version) {
    try {
      IDENTITY_FORMAT.writeRecord(identityFile, new NodeIdentity(nodeId, version));
    } catch (IOException exception) {
      throw createIoException(exception);
    }
  }

  private SqlException createIoException(IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR, "cannot access %s: %s".formatted(identityFile, cause), null, cause);
  }

  @Override
  public Map<Integer, Long> getContentIds() {
    return Maps.transformValues(store.getReplicaStates(), ReplicaState::contentId);
  }

  @Override
  public Map<Integer, ApplyOutcome> applyBatch(
      long stagingId,
      long loadVersion,
      Map<Integer, Long> newContentIds,
      IntPredicate isTableDropped) {
    return store.publishBatch(stagingId, loadVersion, newContentIds, isTableDropped);
  }

  @Override
  public long getReplicaByteCount(int partitionIndex) {
    return store.getReplicaByteCount(partitionIndex);
  }

  @Override
  public void syncReplicas() {
    store.syncReplicas();
  }

  @Override
  public List<Long> listStagingIds() {
    return store.listStagingIds();
  }

  @Override
  public int getDeltaCount(long stagingId, int partitionIndex) {
    return store.getDeltaCount(stagingId, partitionIndex);
  }

  @Override
  public long getDeltaLossCount() {
    return store.getDeltaLossCount();
  }

  @Override
  public Optional<byte[]> readDelta(long stagingId, int partitionIndex, int deltaIndex) {
    return store.readDelta(stagingId, partitionIndex, deltaIndex);
  }

  @Override
  public Writer<ReadDeltas.Delta> beginStaging(long stagingId) {
    StagingWriter writer = store.beginStaging(stagingId);
    return new DelegatingWriter<>(
        delta -> writer.appendDelta(delta.partitionIndex(), delta.bytes()),
        writer::finishStaging,
        writer::close);
  }

  @Override
  public void dropStagedBatch(long stagingId) {
    store.dropStagedBatch(stagingId);
  }

  @Override
  public void releaseReservations(LongPredicate stagingIdFilter) {
    store.releaseReservations(stagingIdFilter);
  }

  @Override
  public Set<Long> listBacklogFileIds() {
    return getBacklogFiles().listFileIds();
  }

  @Override
  public List<BacklogEntry> readBacklogEntries(long fileId) {
    return getBacklogFiles().readEntries(fileId);
  }

  @Override
  public void writeBacklogEntries(long fileId, List<BacklogEntry> entries) {
    getBacklogFiles().writeFile(fileId, entries);
  }

  @Override
  public void dropBacklogEntries(long fileId) {
    getBacklogFiles().deleteFile(fileId);
  }

  private BacklogFiles getBacklogFiles() {
    return new BacklogFiles(identityFile.toAbsolutePath().resolveSibling(""));
  }

  @Override
  public Optional<Export> exportPartition(int partitionIndex) {
    return store.exportPartition(partitionIndex).map(DiskExport::new);
  }

  @Override
  public Writer<byte[]> beginImport(int partitionIndex) {
    PartitionImport writer = store.beginImport(partitionIndex);
    return new DelegatingWriter<>(writer::appendBytes, writer::finishImport, writer::close);
  }

  @Override
  public Writer<byte[]> beginRestore(int partitionIndex, IntPredicate isTableDropped) {
    PartitionImport writer = store.beginImport(partitionIndex);
    return new DelegatingWriter<>(
        writer::appendBytes, () -> writer.finishRestore(isTableDropped), writer::close);
  }

  @Override
  public void releaseTableIdsAfter(int lastTableId) {
    store.releaseTableIdsAfter(lastTableId);
  }

  @Override
  public Optional<PartitionStatistics> measureStatistics(int partitionIndex, long contentId) {
    return store.measureStatistics(partitionIndex, contentId);
  }

  @Override
  public DescribeReplica.Description describeReplica(int partitionIndex) {
    ReplicaState state = store.getReplicaStates().get(partitionIndex);
    return state == null
        ? DescribeReplica.Description.ABSENT
        : store
            .findSnapshot(partitionIndex, state.contentId())
            .map(
                snapshot ->
                    new DescribeReplica.Description(
                        // Only the manifest records which statistics of older formats were
                        // verified.
                        new PartitionEntry(
                            state.contentId(),
                            snapshot.getStatistics().markSumsUnverified().markFamiliesUnverified()),
                        state.loadVersion()))
            .orElse(DescribeReplica.Description.ABSENT);
  }

  @Override
  public Optional<AuditReplica.Audit> auditReplica(AuditReplica request) {
    Map<Integer, Set<Integer>> erasedColumns =
        store.findErasedColumns(request.partitionIndex(), request.contentId());
    Optional<Double> deviation =
        request.measuresDeviation()
            ? store.measureDeviation(request.partitionIndex(), request.contentId())
            : Optional.of(0.0);
    return deviation.flatMap(
        value ->
            store
                .hashTables(request.partitionIndex(), request.contentId())
                // A purge may have replaced the version meanwhile.
                .filter(
                    _ ->
                        erasedColumns.equals(
                            store.findErasedColumns(request.partitionIndex(), request.contentId())))
                .map(hashes -> new AuditReplica.Audit(hashes, erasedColumns, value)));
  }

  @Override
  public Set<Integer> getDisputedIndexes() {
    return store.getDisputedPartitions().getIndexes();
  }

  @Override
  public void setDisputed(int partitionIndex, boolean isDisputed) {
    store.getDisputedPartitions().setDisputed(partitionIndex, isDisputed);
  }

  @Override
  public void setLeasedVersions(Set<Long> loadVersions) {
    store.setLeasedVersions(loadVersions);
  }

  @Override
  public void setReplicaRanks(Map<Integer, ReplicaRank> ranks) {
    store.setReplicaRanks(ranks);
  }

  @Override
  public void dropPartitions(Set<Integer> partitionIndexes) {
    store.dropPartitions(partitionIndexes);
  }

  @Override
  public void setDistributionKeys(DistributionKeys keys) {
    store.setDistributionKeys(keys);
  }

  @Override
  public Set<Integer> getTableIds() {
    return store.getTableIds();
  }

  @Override
  public void dropTables(Set<Integer> tableIds) {
    store.dropTables(tableIds);
  }

  @Override
  public Set<Integer> getDroppedTableIds() {
    return store.getDroppedTableIds();
  }

  @Override
  public void quarantineReplicas() {
    store.quarantineReplicas();
  }

  private record DiskExport(PartitionExport export) implements Export {
    @Override
    public long getContentId() {
      return export.getState().contentId();
    }

    @Override
    public long getByteCount() {
      return export.getByteCount();
    }

    @Override
    public byte[] readBytes(long offset, int maxByteCount) {
      return export.readBytes(offset, maxByteCount);
    }
  }

  private record DelegatingWriter<T>(Consumer<T> appender, Runnable finisher, Runnable closer)
      implements Writer<T> {
    @Override
    public void appendPart(T part) {
      appender.accept(part);
    }

    @Override
    public void finishWrite() {
      finisher.run();
    }

    @Override
    public void close() {
      closer.run();
    }
  }
}
