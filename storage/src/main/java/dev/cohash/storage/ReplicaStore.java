package dev.cohash.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.storage.compaction.CompactionSchedule;
import dev.cohash.storage.compaction.Compactor;
import dev.cohash.storage.delta.ApplySpace;
import dev.cohash.storage.delta.DeltaApplier;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.delta.RowRemoval;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.replica.DisputedPartitions;
import dev.cohash.storage.replica.PartitionExport;
import dev.cohash.storage.replica.PartitionImport;
import dev.cohash.storage.replica.ReplicaDigest;
import dev.cohash.storage.replica.ReplicaSet;
import dev.cohash.storage.replica.Scrubber;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.staging.SpaceEstimator;
import dev.cohash.storage.staging.StagingArea;
import dev.cohash.storage.staging.StagingWriter;
import dev.cohash.storage.statistics.ReplicaFamilies;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The partition replicas and staged deltas of one node. Thread-safe. {@link #findSnapshot}, {@link
 * #getReplicaStates} and {@link #getDeltaCount} never wait for a writer; methods that write block
 * on the disk. I/O failures are {@code SqlException}s with {@code DISK_FULL}, {@code IO_ERROR} or
 * {@code DATA_CORRUPTED}.
 *
 * <p>A replica that fails a checksum is dropped, so it is absent from {@link #getReplicaStates} and
 * repair refills it like any other missing replica.
 */
public final class ReplicaStore implements AutoCloseable {
  private final ReplicaSet replicas;
  private final StagingArea stagingArea;
  private final Supplier<Scratch> scratchFactory;
  private final PrivateVersions privateVersions = new PrivateVersions();
  private final CompactionSchedule schedule;
  private final Compactor compactor;
  private final Maintenance maintenance;
  private final DisputedPartitions disputedPartitions;

  ReplicaStore(Path directory, Disk disk) {
    this(directory, disk, new BucketPolicy(BucketPolicy.getDefaultMinRowCount()));
  }

  ReplicaStore(Path directory, Disk disk, BucketPolicy bucketPolicy) {
    this(directory, disk, bucketPolicy, InstantSource.system(), 0);
  }

  ReplicaStore(
      Path directory,
      Disk disk,
      BucketPolicy bucketPolicy,
      InstantSource clock,
      long garbageLimitSeed) {
    Path scratchDirectory = directory.resolve("scratch");
    disk.openDirectory(directory);
    disk.openDirectory(scratchDirectory).forEach(disk::deleteFile);
    this.scratchFactory = () -> new Scratch(disk, scratchDirectory);
    this.replicas = new ReplicaSet(disk, directory.resolve("data"), bucketPolicy);
    this.stagingArea = new StagingArea(disk, directory.resolve("staged"));
    this.schedule = new CompactionSchedule(clock);
    this.compactor = new Compactor(replicas, scratchFactory, schedule, garbageLimitSeed);
    this.maintenance = new Maintenance(replicas, compactor, stagingArea);
    this.disputedPartitions = new DisputedPartitions(disk, directory);
  }

  /** Opens or creates a store, and starts its background compaction and scrubbing. */
  public static ReplicaStore open(Path directory) {
    return open(directory, BucketPolicy.getDefaultMinRowCount());
  }

  /** Opens a store that keeps partitions of {@code minBucketedRowCount} rows in bucket order. */
  public static ReplicaStore open(Path directory, long minBucketedRowCount) {
    ReplicaStore store =
        new ReplicaStore(
            directory,
            new Disk(),
            new BucketPolicy(minBucketedRowCount),
            InstantSource.system(),
            ThreadLocalRandom.current().nextLong());
    store.maintenance.startTasks();
    return store;
  }

  /**
   * Returns the current or a recent version of a partition: one of the last 64, for 15 minutes
   * after it was superseded and until a restart. Content id 0 always gives the empty partition.
   */
  public Optional<PartitionSnapshot> findSnapshot(int partitionIndex, long contentId) {
    return replicas
        .findSnapshot(partitionIndex, contentId)
        .or(() -> privateVersions.findSnapshot(partitionIndex, contentId));
  }

  /** Returns the partitions that queries must not read, although {@link #findSnapshot} has them. */
  public DisputedPartitions getDisputedPartitions() {
    return disputedPartitions;
  }

  /**
   * Returns the durable state of every replica that has content, by partition index. Queries may
   * already see a later version.
   */
  public Map<Integer, ReplicaState> getReplicaStates() {
    return replicas.getDurableStates();
  }

  /** Returns the size of the current version of a replica, or 0 if there is none. */
  public long getReplicaByteCount(int partitionIndex) {
    return replicas.getCurrent(partitionIndex).getVersion().getByteCount();
  }

  /**
   * Starts a file of deltas for any partitions, owned or not. A batch may be staged again with
   * further partitions, as a substitute or during catch-up.
   */
  public StagingWriter beginStaging(long stagingId) {
    return stagingArea.beginStaging(
        stagingId,
        new SpaceEstimator(this::estimateDisplacedRows, BatchApplier::chooseThreadCount));
  }

  private ApplySpace estimateDisplacedRows(int partitionIndex, DeltaSet step) {
    try (Scratch scratch = scratchFactory.get()) {
      return readSnapshots(
          () ->
              ApplySpace.estimateDisplacedRows(replicas.getCurrent(partitionIndex), step, scratch));
    } catch (CorruptDataException _) {
      // The replica is dropped, and its deltas still count as a copy.
      return ApplySpace.NONE;
    }
  }

  /**
   * Returns the negative counts and sums of the rows that a staged batch would delete or replace in
   * each partition of {@code contentIds}, to be merged with the statistics of its deltas. Omits the
   * partitions for which the store lacks that version or the deltas.
   */
  public Map<Integer, PartitionStatistics> computeRemovedStatistics(
      long stagingId, Map<Integer, Long> contentIds) {
    return inspectStep(
        stagingId,
        contentIds,
        (base, step, scratch) -> new RowRemoval(base, step, scratch).measureStatistics());
  }

  /**
   * Reads the staged deltas of one partition, together with the version to which they would apply.
   */
  public interface StepInspector<T> {
    T inspectStep(PartitionSnapshot base, DeltaSet step, Scratch scratch);
  }

  /**
   * Returns the result of {@code inspector} for each partition of {@code contentIds} of which the
   * store has both that version and the deltas. {@code stagingId} must have a single step.
   */
  public <T> Map<Integer, T> inspectStep(
      long stagingId, Map<Integer, Long> contentIds, StepInspector<T> inspector) {
    Map<Integer, T> results = new TreeMap<>();
    try (StagingArea.BatchReader batch = stagingArea.openBatch(stagingId)) {
      contentIds.forEach(
          (partitionIndex, contentId) -> {
            Optional<PartitionSnapshot> base = findSnapshot(partitionIndex, contentId);
            List<DeltaSet> steps = batch.readSteps(partitionIndex, replicas.getContext());
            if (base.isPresent() && !steps.isEmpty()) {
              checkState(steps.size() == 1, "staging id %s has %s steps", stagingId, steps.size());
              try (Scratch scratch = scratchFactory.get()) {
                results.put(
                    partitionIndex,
                    PageChecksums.runRead(
                        () -> inspector.inspectStep(base.get(), steps.getFirst(), scratch)));
              }
            }
          });
    }
    return results;
  }

  /**
   * Applies an uncommitted step to the versions {@code contentIds}, and makes {@link #findSnapshot}
   * return the results under {@link PartitionEntry#computePrivateContentId}. Idempotent. Skips
   * partitions as {@link #inspectStep} does.
   */
  public void createPrivateVersions(long stagingId, Map<Integer, Long> contentIds) {
    record Result(PartitionSnapshot base, PartitionVersion version, long byteCount) {}
    Map<Integer, Long> missingIds =
        Maps.filterEntries(
            contentIds,
            entry ->
                privateVersions
                    .findSnapshot(
                        entry.getKey(),
                        PartitionEntry.computePrivateContentId(entry.getValue(), stagingId))
                    .isEmpty());
    if (missingIds.isEmpty()) {
      return;
    }
    try (Scratch files = scratchFactory.get();
        DataFileWriter file = files.createDataFile()) {
      Map<Integer, Result> results =
          inspectStep(
              stagingId,
              missingIds,
              (base, step, scratch) -> {
                long offset = file.getByteCount();
                ReplicaState state =
                    new ReplicaState(
                        PartitionEntry.computePrivateContentId(base.getContentId(), stagingId),
                        base.getVersion().state().loadVersion());
                PartitionVersion version =
                    DeltaApplier.applySteps(base, List.of(step), state, scratch, file);
                return new Result(base, version, file.getByteCount() - offset);
              });
      if (!results.isEmpty()) {
        file.finishFile();
      }
      for (Result result : results.values()) {
        privateVersions.addSnapshot(
            stagingId, result.base().openSuccessor(result.version()), result.byteCount());
      }
    }
    if (!stagingArea.listStagingIds().contains(stagingId)) {
      privateVersions.dropBatch(stagingId);
    }
  }

  /** Returns off-heap memory that is backed by the store's disk. */
  public Scratch openScratch() {
    return scratchFactory.get();
  }

  /**
   * Scans one version of a partition for its statistics, with the families of {@link
   * ReplicaFamilies}. Empty if the store lacks that version.
   */
  public Optional<PartitionStatistics> measureStatistics(int partitionIndex, long contentId) {
    try (Scratch scratch = scratchFactory.get()) {
      return findSnapshot(partitionIndex, contentId)
          .map(
              snapshot ->
                  readSnapshots(
                      () -> ReplicaFamilies.computeStatistics(snapshot, _ -> true, scratch)));
    }
  }

  /**
   * Returns a hash of each table's live rows, which is equal on all intact replicas of a version.
   */
  public Optional<Map<Integer, Long>> hashTables(int partitionIndex, long contentId) {
    return findSnapshot(partitionIndex, contentId)
        .map(snapshot -> readSnapshots(() -> ReplicaDigest.hashTables(snapshot)));
  }

  /** Returns by table id the columns that a purge has erased, which changes the table's hash. */
  public Map<Integer, Set<Integer>> findErasedColumns(int partitionIndex, long contentId) {
    return findSnapshot(partitionIndex, contentId).stream()
        .flatMap(snapshot -> snapshot.readLayouts().stream())
        .collect(Collectors.toMap(TableLayout::tableId, TableLayout::erasedColumns));
  }

  /**
   * Returns how far a version's rows are from the statistics that were recorded as they were
   * loaded.
   */
  public Optional<Double> measureDeviation(int partitionIndex, long contentId) {
    return findSnapshot(partitionIndex, contentId)
        .flatMap(
            snapshot ->
                measureStatistics(partitionIndex, contentId)
                    .map(
                        measured ->
                            ReplicaDigest.computeDeviation(snapshot.getStatistics(), measured)));
  }

  /**
   * Durably applies a committed batch to each partition in {@code contentIds}, which maps it to its
   * content id after the batch. Idempotent. The deltas stay until {@link #dropStagedBatch}. Queries
   * see the new versions before they are durable, since the staged deltas already are.
   */
  public Map<Integer, ApplyOutcome> applyBatch(
      long stagingId, long loadVersion, Map<Integer, Long> contentIds) {
    Map<Integer, ApplyOutcome> outcomes =
        publishBatch(stagingId, loadVersion, contentIds, _ -> false);
    syncReplicas();
    return outcomes;
  }

  /**
   * Like {@link #applyBatch}, but the new versions are durable only after {@link #syncReplicas}. Of
   * the tables in the deltas, it drops those for whose id {@code isTableDropped} holds.
   */
  public Map<Integer, ApplyOutcome> publishBatch(
      long stagingId,
      long loadVersion,
      Map<Integer, Long> contentIds,
      IntPredicate isTableDropped) {
    BatchApplier applier =
        new BatchApplier(
            replicas, stagingArea, scratchFactory, stagingId, loadVersion, isTableDropped);
    Map<Integer, ApplyOutcome> outcomes = new TreeMap<>();
    replicas.detectDamage();
    replicas.updateReplicas(
        () -> {
          replicas.recordAppliedBatch(stagingId);
          outcomes.putAll(translateReadFaults(() -> applier.applyBatch(contentIds)));
        });
    if (!outcomes.containsValue(ApplyOutcome.FAILED)) {
      releaseReservations(id -> id == stagingId);
    }
    maintenance.requestCompaction();
    return outcomes;
  }

  /** Lets other batches use the space that {@link StagingWriter#checkSpaceToApply} has reserved. */
  public void releaseReservations(LongPredicate stagingIdFilter) {
    stagingArea.releaseReservations(stagingIdFilter);
  }

  public void syncReplicas() {
    replicas.saveManifest();
  }

  /** Returns the batches whose deltas this store holds, whether or not it has applied them. */
  public List<Long> listStagingIds() {
    return stagingArea.listStagingIds();
  }

  /** Returns how many deltas of a batch this store holds for a partition: all of them or 0. */
  public int getDeltaCount(long stagingId, int partitionIndex) {
    return stagingArea.getDeltaCount(stagingId, partitionIndex);
  }

  /** Returns a count that grows whenever staged deltas are found to be deleted or corrupt. */
  public long getDeltaLossCount() {
    return stagingArea.getLossCount();
  }

  /** Returns a delta for another store's {@link StagingWriter}, unless it was dropped. */
  public Optional<byte[]> readDelta(long stagingId, int partitionIndex, int deltaIndex) {
    try (StagingArea.BatchReader batch = stagingArea.openBatch(stagingId)) {
      return batch.copyDelta(partitionIndex, deltaIndex);
    }
  }

  /** Deletes the deltas of a batch that was abandoned or that no replica needs any more. */
  public void dropStagedBatch(long stagingId) {
    // Until its application is durable, the deltas are the only durable copy of a batch.
    replicas.saveBatch(stagingId);
    stagingArea.dropBatch(stagingId);
    privateVersions.dropBatch(stagingId);
  }

  /** Returns a partition with its recent versions, for another store's {@link #beginImport}. */
  public Optional<PartitionExport> exportPartition(int partitionIndex) {
    PartitionSnapshot snapshot = replicas.getCurrent(partitionIndex);
    return createExport(snapshot, replicas.listOlderVersions(snapshot));
  }

  /** Returns only a version that {@link #findSnapshot} has, unless it is the empty one. */
  public Optional<PartitionExport> exportPartition(int partitionIndex, long contentId) {
    return findSnapshot(partitionIndex, contentId)
        .flatMap(snapshot -> createExport(snapshot, List.of()));
  }

  private Optional<PartitionExport> createExport(
      PartitionSnapshot snapshot, List<PartitionVersion> olderVersions) {
    return snapshot.getContentId() == 0
        ? Optional.empty()
        : Optional.of(
            new PartitionExport(
                snapshot,
                olderVersions,
                getDroppedTableIds(),
                () -> maintenance.requestVerification(snapshot.getPartitionIndex())));
  }

  /** Keeps the versions that are visible at {@code loadVersions}, until the next call. */
  public void setLeasedVersions(Set<Long> loadVersions) {
    replicas.setLeasedVersions(loadVersions);
  }

  public PartitionImport beginImport(int partitionIndex) {
    return new PartitionImport(partitionIndex, replicas);
  }

  public void dropPartitions(Set<Integer> partitionIndexes) {
    replicas.dropPartitions(partitionIndexes);
    replicas.saveManifest();
    maintenance.requestCompaction();
  }

  /**
   * Drops every replica and forgets which tables are dropped. The files of a replica stay until its
   * partition is refilled.
   */
  public void quarantineReplicas() {
    replicas.quarantineReplicas();
    replicas.saveManifest();
  }

  public Set<Integer> getDroppedTableIds() {
    return Set.copyOf(replicas.getContext().droppedTableIds());
  }

  /**
   * Supplies the distribution keys, which data of format version 1 lacks and needs for its
   * conversion to bucket order. Call it before applying a batch to such data. Does not block.
   */
  public void setDistributionKeys(DistributionKeys keys) {
    if (replicas.getContext().bucketPolicy().setDistributionKeys(keys)) {
      maintenance.requestCompaction();
    }
  }

  /** Tells compaction, by partition index, which of its replicas this store has. Does not block. */
  public void setReplicaRanks(Map<Integer, CompactionSchedule.ReplicaRank> ranks) {
    schedule.setRanks(ranks);
  }

  /** Returns the ids of the tables that have stored rows and are not dropped. */
  public Set<Integer> getTableIds() {
    Set<Integer> tableIds = new TreeSet<>();
    replicas.listCurrent().forEach(snapshot -> tableIds.addAll(snapshot.getTables().keySet()));
    return tableIds;
  }

  /**
   * Drops tables, which must include any colocated below them. Reading one then fails with {@code
   * UNDEFINED_TABLE}, and compaction treats its rows as deleted. Content ids do not change.
   */
  public void dropTables(Set<Integer> tableIds) {
    replicas.dropTables(tableIds);
    replicas.saveManifest();
    maintenance.requestCompaction();
  }

  /**
   * Forgets that tables with an id above {@code lastTableId} are dropped, so that such an id can be
   * assigned. A restore by storage format 2 adopted them from the cluster that wrote the backup. No
   * stored version has rows of them.
   */
  public void releaseTableIdsAfter(int lastTableId) {
    if (replicas.releaseTableIdsAfter(lastTableId)) {
      replicas.saveManifest();
    }
  }

  /**
   * Runs {@code reader}, which reads snapshots of this store. Nothing that it derives from them may
   * leave the node before this returns: it fails with {@code IO_ERROR} if a data file was damaged
   * or could not be read. It costs one {@code stat} per data file.
   */
  public <T> T readSnapshots(Supplier<T> reader) {
    return replicas.readVerified(() -> translateReadFaults(reader));
  }

  /** A read fault starts a scrub, which drops the replicas in the unreadable file. */
  private <T> T translateReadFaults(Supplier<T> reader) {
    try {
      T result = reader.get();
      // The error may be delivered late, but before a native method returns.
      var _ = Runtime.getRuntime().maxMemory();
      return result;
    } catch (InternalError error) {
      maintenance.requestScrub();
      throw new SqlException(
          SqlState.IO_ERROR, "a data file cannot be read: " + error.getMessage(), null, error);
    }
  }

  /** Does at once all the compaction that would happen in the background. */
  public void compactReplicas() {
    replicas.detectDamage();
    replicas.detectMissingFiles();
    while (compactor.compactReplicas() && !Thread.currentThread().isInterrupted()) {
      replicas.saveManifest();
    }
  }

  /**
   * Deletes every data file that holds a value of a deleted row, a dropped table or one of {@code
   * droppedColumns} (indexes by table id), after rewriting its live rows, and forgets the versions
   * that were superseded by {@code loadVersion}. Call it only when every replica is intact, because
   * it also deletes the files of damaged ones.
   *
   * @return false if a replica was lost meanwhile. Its files are then kept, and the purge is
   *     incomplete.
   */
  @CanIgnoreReturnValue
  public boolean purgeReplicas(long loadVersion, Map<Integer, Set<Integer>> droppedColumns) {
    Set<Integer> intactIndexes = getReplicaStates().keySet();
    translateReadFaults(
        () -> {
          compactor.purgeReplicas(droppedColumns);
          return true;
        });
    if (!getReplicaStates().keySet().containsAll(intactIndexes)) {
      return false;
    }
    replicas.purgeOldVersions(loadVersion);
    return true;
  }

  /** Returns a number that changes with each import of a replica, and at a restart. */
  public long getImportRevision() {
    return replicas.getImportRevision();
  }

  /** Verifies every replica at once, and drops those that are corrupt. */
  public void scrubReplicas() {
    new Scrubber(replicas).scrubAllReplicas();
  }

  @Override
  public void close() {
    maintenance.close();
  }
}
