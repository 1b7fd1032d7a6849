package dev.cohash.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.node.replication.ReplicaStorage;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.DescribeReplica;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.storage.ApplyOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;

/**
 * A node's disk in memory. A delta is a string, and a replica is the list of its deltas. Like the
 * real store, it syncs every write but applying a batch and deleting a staged one.
 */
public final class MemoryReplicaStorage implements ReplicaStorage {
  /** Small, so that an export takes several pieces. */
  private static final int MAX_PIECE_BYTES = 200;

  private static final String DAMAGED_DELTA = "damaged";

  public record Replica(long contentId, List<String> deltas) {
    static final Replica EMPTY = new Replica(0, List.of());
  }

  private record ExportedReplica(Replica replica, long loadVersion) {}

  private final Map<Long, Long> loadVersionsByContentId = new TreeMap<>(Map.of(0L, 0L));
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Map<Long, Map<Integer, List<String>>> stagedBatches = new TreeMap<>();
  private final Map<Long, List<BacklogEntry>> backlogFiles = new TreeMap<>();
  private long deltaLossCount;
  private final Map<Long, Map<Integer, List<String>>> unsyncedDeletions = new TreeMap<>();
  private final Map<Integer, Replica> unsyncedReplicas = new TreeMap<>();
  private final Set<Integer> disputedIndexes = new TreeSet<>();
  private final Set<Integer> failingIndexes = new TreeSet<>();
  private volatile CompletableFuture<?> syncDelay = CompletableFuture.completedFuture(null);
  private int remainingWriteCount = Integer.MAX_VALUE;
  private Runnable failureListener = () -> {};
  private volatile Runnable applyListener = () -> {};
  private MetadataVersion version = MetadataVersion.NONE;
  private volatile boolean areExportsStalled;
  private final List<Integer> importedIndexes = new ArrayList<>();
  private long replicaByteCount;
  private boolean failsNextSync;
  private long writeCount;

  /** Returns a backup of this disk. */
  public synchronized MemoryReplicaStorage copyDisk() {
    MemoryReplicaStorage copy = new MemoryReplicaStorage();
    copy.replicas.putAll(replicas);
    stagedBatches.forEach((id, deltas) -> copy.stagedBatches.put(id, new TreeMap<>(deltas)));
    copy.loadVersionsByContentId.putAll(loadVersionsByContentId);
    copy.backlogFiles.putAll(backlogFiles);
    copy.version = version;
    copy.replicaByteCount = replicaByteCount;
    return copy;
  }

  /**
   * Fails every write after the next {@code writeCount}, and calls {@code listener} before each
   * failure.
   */
  public synchronized void failWritesAfter(int writeCount, Runnable listener) {
    remainingWriteCount = writeCount;
    failureListener = listener;
  }

  public void delaySyncsUntil(CompletableFuture<?> signal) {
    syncDelay = signal;
  }

  /** {@code listener} runs on the disk's thread, before each batch is applied. */
  public void setApplyListener(Runnable listener) {
    applyListener = listener;
  }

  /** The next sync fails, and like the real store returns to the durable replicas. */
  public synchronized void failNextSync() {
    failsNextSync = true;
  }

  public synchronized void loseStagedBatches() {
    stagedBatches.clear();
    deltaLossCount++;
  }

  /** Leaves each backlog file readable, but without its entries. */
  public synchronized void emptyBacklogFiles() {
    backlogFiles.replaceAll((_, _) -> List.of());
  }

  /** Changes the rows of a replica in a way that no checksum shows. */
  public synchronized void damageReplica(int partitionIndex) {
    replicas.put(
        partitionIndex,
        new Replica(getReplica(partitionIndex).contentId(), List.of(DAMAGED_DELTA)));
  }

  /** Changes a replica in a way that neither its checksums nor its statistics show. */
  public synchronized void damageText(int partitionIndex) {
    replicas.put(
        partitionIndex, new Replica(getReplica(partitionIndex).contentId(), List.of("other text")));
  }

  /** While exports are stalled, their pieces are empty. */
  public void setExportsStalled(boolean isStalled) {
    areExportsStalled = isStalled;
  }

  public void allowWrites() {
    failWritesAfter(Integer.MAX_VALUE, () -> {});
  }

  /** Undoes what was not synced, as a power loss does. */
  public synchronized void dropUnsyncedWrites() {
    unsyncedReplicas.clear();
    stagedBatches.putAll(unsyncedDeletions);
    unsyncedDeletions.clear();
  }

  public synchronized Replica getReplica(int partitionIndex) {
    return replicas.getOrDefault(partitionIndex, Replica.EMPTY);
  }

  public synchronized long getWriteCount() {
    return writeCount;
  }

  public synchronized int getImportCount() {
    return importedIndexes.size();
  }

  public synchronized List<Integer> getImportedIndexes() {
    return List.copyOf(importedIndexes);
  }

  /** Sets the size that each replica claims to have. */
  public synchronized void setReplicaByteCount(long byteCount) {
    replicaByteCount = byteCount;
  }

  @Override
  public synchronized long getReplicaByteCount(int partitionIndex) {
    return replicas.containsKey(partitionIndex) ? replicaByteCount : 0;
  }

  public synchronized void stageDeltas(long stagingId, int partitionIndex, List<String> deltas) {
    checkWritable();
    unsyncedDeletions.clear();
    stagedBatches.computeIfAbsent(stagingId, _ -> new TreeMap<>()).put(partitionIndex, deltas);
  }

  @Override
  public synchronized MetadataVersion readVersion() {
    return version;
  }

  @Override
  public synchronized void writeVersion(MetadataVersion version) {
    checkWritable();
    this.version = version;
  }

  @Override
  public synchronized Map<Integer, Long> getContentIds() {
    Map<Integer, Long> contentIds = new TreeMap<>();
    replicas.forEach((index, replica) -> contentIds.put(index, replica.contentId()));
    return contentIds;
  }

  @Override
  public synchronized Map<Integer, ApplyOutcome> applyBatch(
      long stagingId,
      long loadVersion,
      Map<Integer, Long> newContentIds,
      IntPredicate isTableDropped) {
    applyListener.run();
    newContentIds.values().forEach(id -> loadVersionsByContentId.put(id, loadVersion));
    checkWritable();
    Map<Integer, ApplyOutcome> outcomes = new TreeMap<>();
    newContentIds.forEach(
        (partitionIndex, contentId) ->
            outcomes.put(partitionIndex, applyDeltas(stagingId, partitionIndex, contentId)));
    return outcomes;
  }

  /** Makes every later apply to a partition fail. */
  public synchronized void failApplies(int partitionIndex) {
    failingIndexes.add(partitionIndex);
  }

  private ApplyOutcome applyDeltas(long stagingId, int partitionIndex, long contentId) {
    Replica replica = unsyncedReplicas.getOrDefault(partitionIndex, getReplica(partitionIndex));
    List<String> staged = getStagedDeltas(stagingId, partitionIndex);
    if (staged.isEmpty()) {
      return ApplyOutcome.DELTA_MISSING;
    }
    if (failingIndexes.contains(partitionIndex)) {
      return ApplyOutcome.FAILED;
    }
    if (PartitionEntry.computeContentId(replica.contentId(), stagingId) == contentId) {
      List<String> deltas = new ArrayList<>(replica.deltas());
      deltas.addAll(staged);
      unsyncedReplicas.put(partitionIndex, new Replica(contentId, List.copyOf(deltas)));
    }
    return ApplyOutcome.APPLIED;
  }

  @Override
  public void syncReplicas() {
    if (hasUnsyncedReplicas()) {
      syncDelay.join();
      commitReplicas();
    }
  }

  @Override
  public synchronized List<Long> listStagingIds() {
    return List.copyOf(stagedBatches.keySet());
  }

  @Override
  public int getDeltaCount(long stagingId, int partitionIndex) {
    return getStagedDeltas(stagingId, partitionIndex).size();
  }

  @Override
  public synchronized long getDeltaLossCount() {
    return deltaLossCount;
  }

  @Override
  public Optional<byte[]> readDelta(long stagingId, int partitionIndex, int deltaIndex) {
    return getStagedDeltas(stagingId, partitionIndex).stream()
        .skip(deltaIndex)
        .findFirst()
        .map(delta -> delta.getBytes(UTF_8));
  }

  @Override
  public Writer<ReadDeltas.Delta> beginStaging(long stagingId) {
    return new BufferingWriter<>(
        parts -> {
          Map<Integer, List<String>> deltas = new TreeMap<>();
          for (ReadDeltas.Delta part : parts) {
            deltas
                .computeIfAbsent(part.partitionIndex(), _ -> new ArrayList<>())
                .add(new String(part.bytes(), UTF_8));
          }
          deltas.forEach((index, list) -> stageDeltas(stagingId, index, list));
        });
  }

  @Override
  public synchronized void dropStagedBatch(long stagingId) {
    if (hasUnsyncedReplicas()) {
      commitReplicas();
    }
    Optional.ofNullable(stagedBatches.remove(stagingId))
        .ifPresent(deltas -> unsyncedDeletions.put(stagingId, deltas));
    writeCount++;
  }

  @Override
  public void releaseReservations(LongPredicate stagingIdFilter) {}

  @Override
  public synchronized Set<Long> listBacklogFileIds() {
    return new TreeSet<>(backlogFiles.keySet());
  }

  @Override
  public synchronized List<BacklogEntry> readBacklogEntries(long fileId) {
    return backlogFiles.getOrDefault(fileId, List.of());
  }

  @Override
  public synchronized void writeBacklogEntries(long fileId, List<BacklogEntry> entries) {
    checkWritable();
    backlogFiles.put(fileId, entries);
  }

  @Override
  public synchronized void dropBacklogEntries(long fileId) {
    backlogFiles.remove(fileId);
  }

  @Override
  public synchronized Optional<Export> exportPartition(int partitionIndex) {
    return Optional.ofNullable(
            unsyncedReplicas.getOrDefault(partitionIndex, replicas.get(partitionIndex)))
        .map(
            replica ->
                new MemoryExport(
                    replica.contentId(),
                    Cbor.encodeValue(
                        new ExportedReplica(
                            replica, loadVersionsByContentId.get(replica.contentId()))),
                    () -> areExportsStalled));
  }

  @Override
  public void releaseTableIdsAfter(int lastTableId) {}

  @Override
  public Writer<byte[]> beginRestore(int partitionIndex, IntPredicate isTableDropped) {
    return beginImport(partitionIndex);
  }

  @Override
  public Writer<byte[]> beginImport(int partitionIndex) {
    return new BufferingWriter<>(
        parts -> {
          byte[] bytes = Bytes.concat(parts.toArray(byte[][]::new));
          synchronized (this) {
            checkWritable();
            ExportedReplica exported = Cbor.decodeValue(bytes, ExportedReplica.class);
            replicas.put(partitionIndex, exported.replica());
            loadVersionsByContentId.put(exported.replica().contentId(), exported.loadVersion());
            unsyncedReplicas.remove(partitionIndex);
            importedIndexes.add(partitionIndex);
            writeCount++;
          }
        });
  }

  /** Each batch adds a row of a different family. */
  @Override
  public Optional<PartitionStatistics> measureStatistics(int partitionIndex, long contentId) {
    return Optional.of(Fixtures.createRowStatistics(1, partitionIndex))
        .filter(_ -> getReplica(partitionIndex).contentId() == contentId);
  }

  /** Reports no statistics. */
  @Override
  public synchronized DescribeReplica.Description describeReplica(int partitionIndex) {
    Replica replica = getReplica(partitionIndex);
    return new DescribeReplica.Description(
        new PartitionEntry(replica.contentId(), PartitionStatistics.EMPTY),
        loadVersionsByContentId.get(replica.contentId()));
  }

  @Override
  public Optional<AuditReplica.Audit> auditReplica(AuditReplica request) {
    return Optional.of(getReplica(request.partitionIndex()))
        .filter(replica -> replica.contentId() == request.contentId())
        .map(
            replica ->
                new AuditReplica.Audit(
                    Map.of(Fixtures.TABLE_ID, (long) replica.deltas().hashCode()),
                    Map.of(),
                    replica.deltas().contains(DAMAGED_DELTA) ? 0.01 : 0));
  }

  @Override
  public synchronized Set<Integer> getDisputedIndexes() {
    return new TreeSet<>(disputedIndexes);
  }

  @Override
  public synchronized void setDisputed(int partitionIndex, boolean isDisputed) {
    if (isDisputed) {
      disputedIndexes.add(partitionIndex);
    } else {
      disputedIndexes.remove(partitionIndex);
    }
  }

  @Override
  public synchronized void dropPartitions(Set<Integer> partitionIndexes) {
    unsyncedReplicas.keySet().removeAll(partitionIndexes);
    replicas.keySet().removeAll(partitionIndexes);
    writeCount++;
  }

  @Override
  public void setDistributionKeys(DistributionKeys keys) {}

  @Override
  public void setLeasedVersions(Set<Long> loadVersions) {}

  @Override
  public Set<Integer> getTableIds() {
    return Set.of();
  }

  @Override
  public void dropTables(Set<Integer> tableIds) {
    throw new AssertionError("this disk has no tables, but was asked to drop " + tableIds);
  }

  @Override
  public Set<Integer> getDroppedTableIds() {
    return Set.of();
  }

  @Override
  public void quarantineReplicas() {
    dropPartitions(getContentIds().keySet());
  }

  private synchronized boolean hasUnsyncedReplicas() {
    return !unsyncedReplicas.isEmpty();
  }

  private synchronized void commitReplicas() {
    checkWritable();
    if (failsNextSync) {
      failsNextSync = false;
      unsyncedReplicas.clear();
      throw new SqlException(SqlState.IO_ERROR, "input/output error");
    }
    replicas.putAll(unsyncedReplicas);
    unsyncedReplicas.clear();
    writeCount++;
  }

  private void checkWritable() {
    if (remainingWriteCount == 0) {
      failureListener.run();
      throw new SqlException(SqlState.DISK_FULL, "no space left on device");
    }
    remainingWriteCount--;
  }

  private synchronized List<String> getStagedDeltas(long stagingId, int partitionIndex) {
    return stagedBatches.getOrDefault(stagingId, Map.of()).getOrDefault(partitionIndex, List.of());
  }

  private record MemoryExport(long contentId, byte[] bytes, BooleanSupplier isStalled)
      implements Export {
    @Override
    public long getContentId() {
      return contentId;
    }

    @Override
    public long getByteCount() {
      return bytes.length;
    }

    @Override
    public byte[] readBytes(long offset, int maxByteCount) {
      int end = (int) Math.min(bytes.length, offset + Math.min(maxByteCount, MAX_PIECE_BYTES));
      return Arrays.copyOfRange(bytes, (int) offset, isStalled.getAsBoolean() ? (int) offset : end);
    }
  }

  private static final class BufferingWriter<T> implements Writer<T> {
    private final List<T> parts = new ArrayList<>();
    private final Consumer<List<T>> finisher;

    BufferingWriter(Consumer<List<T>> finisher) {
      this.finisher = finisher;
    }

    @Override
    public void appendPart(T part) {
      parts.add(part);
    }

    @Override
    public void finishWrite() {
      finisher.accept(parts);
    }

    @Override
    public void close() {}
  }
}
