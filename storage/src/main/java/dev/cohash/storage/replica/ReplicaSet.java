package dev.cohash.storage.replica;

import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Disk;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.ReplicaState;
import dev.cohash.storage.partition.SnapshotContext;
import dev.cohash.storage.segment.SharedDictionaries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of a store. A writer publishes new versions inside {@link #updateReplicas}, where
 * queries see them at once, and then calls {@link #saveManifest}, which delays no other writer.
 * Readers take no lock.
 */
public final class ReplicaSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

  /**
   * The shared dictionaries may use this fraction of the maximum heap, and small ones as much
   * again.
   */
  private static final int DICTIONARY_HEAP_DIVISOR = 32;

  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private final SnapshotContext context;
  private final AtomicBoolean hasUnsavedChanges = new AtomicBoolean();
  private final Object updateLock = new Object();
  private final Object saveLock = new Object();
  private final AtomicLong corruptionCount = new AtomicLong();
  private final Disk disk;
  private final DataDirectory directory;
  private final DamageDetector damageDetector;
  private final Quarantine quarantine;
  private final DeletedMappings deletedMappings = new DeletedMappings();
  private long importRevision = ThreadLocalRandom.current().nextLong();
  private volatile List<PartitionVersion> durableVersions;
  private volatile boolean isManifestMissing;
  private volatile Set<Long> leasedVersions = Set.of();

  /** The files published since the manifest was saved; guarded by {@code updateLock}. */
  private final Set<DataFile> newFiles = new HashSet<>();

  /** The batches applied since the manifest was last up to date; guarded by {@code updateLock}. */
  private final Set<Long> unsavedStagingIds = new HashSet<>();

  public ReplicaSet(Disk disk, Path path, BucketPolicy bucketPolicy) {
    Set<Integer> droppedTableIds = ConcurrentHashMap.newKeySet();
    this.context =
        new SnapshotContext(
            new SharedDictionaries(
                Runtime.getRuntime().maxMemory() / DICTIONARY_HEAP_DIVISOR, droppedTableIds),
            droppedTableIds,
            this::handleCorruption,
            bucketPolicy);
    this.disk = disk;
    this.directory = new DataDirectory(disk, path);
    this.quarantine = new Quarantine(disk, path.resolveSibling(""));
    this.damageDetector =
        new DamageDetector(
            disk, () -> replicas.values().stream().flatMap(Replica::streamOpenSnapshots).toList());
    StoreManifest manifest = directory.recoverManifest();
    manifest.listFiles().forEach(damageDetector::trackFile);
    durableVersions = manifest.versions();
    context.droppedTableIds().addAll(manifest.droppedTableIds());
    for (PartitionVersion version : manifest.versions()) {
      try {
        replicas.put(
            version.partitionIndex(),
            new Replica(new PartitionSnapshot(version, context, null), List.of()));
      } catch (CorruptDataException exception) {
        LOGGER.error("Dropping the replica of partition {}", version.partitionIndex(), exception);
        quarantine.addVersion(version);
      }
    }
  }

  public SnapshotContext getContext() {
    return context;
  }

  public long measureFreeBytes() {
    return disk.measureFreeBytes(directory.getPath());
  }

  public DataFileWriter createFile() {
    return directory.createFile();
  }

  public Optional<PartitionSnapshot> findSnapshot(int partitionIndex, long contentId) {
    if (contentId == 0) {
      return Optional.of(PartitionSnapshot.createEmpty(partitionIndex, context));
    }
    Replica replica = replicas.get(partitionIndex);
    try {
      return replica == null ? Optional.empty() : replica.findSnapshot(contentId, context);
    } catch (CorruptDataException exception) {
      LOGGER.error("An older version of partition {} is unreadable", partitionIndex, exception);
      return Optional.empty();
    }
  }

  /** Returns the current snapshot of a partition, which is empty if there is no replica. */
  public PartitionSnapshot getCurrent(int partitionIndex) {
    Replica replica = replicas.get(partitionIndex);
    return replica == null
        ? PartitionSnapshot.createEmpty(partitionIndex, context)
        : replica.current();
  }

  public List<PartitionSnapshot> listCurrent() {
    return replicas.values().stream().map(Replica::current).toList();
  }

  /** Omits a replica that would not survive a restart, because a file of it was deleted. */
  public Map<Integer, ReplicaState> getDurableStates() {
    Map<Integer, ReplicaState> states = new TreeMap<>();
    if (isManifestMissing) {
      return states;
    }
    Set<DataFile> missingFiles = damageDetector.getMissingFiles();
    for (PartitionVersion version : durableVersions) {
      Replica replica = replicas.get(version.partitionIndex());
      if (replica != null
          && replica.current().getVersion().state().loadVersion() >= version.state().loadVersion()
          && (missingFiles.isEmpty()
              || version.listExtents().stream()
                  .map(Extent::file)
                  .noneMatch(missingFiles::contains))) {
        states.put(version.partitionIndex(), version.state());
      }
    }
    return states;
  }

  /**
   * Runs {@code reader}, and fails with {@code IO_ERROR} instead of returning or throwing what it
   * may have derived from damaged bytes.
   */
  public <T> T readVerified(Supplier<T> reader) {

    long initialCorruptionCount = corruptionCount.get();
    try {
      return PageChecksums.runRead(reader);
    } finally {
      checkNoCorruptionSince(initialCorruptionCount);
    }
  }

  /**
   * Drops the replicas that were damaged after their verification, as far as that is cheap to see.
   */
  public void detectDamage() {

    damageDetector.verifyChangedFiles();
  }

  /** Returns the files that another program has deleted, as far as reads have noticed. */
  public Set<DataFile> getMissingFiles() {
    return damageDetector.getMissingFiles();
  }

  /**
   * Looks for files that another program has deleted, and writes the manifest again if it is one.
   */
  public void detectMissingFiles() {
    damageDetector.verifyChangedFiles();
    if (!durableVersions.isEmpty()
        && Files.notExists(directory.getPath().resolve(StoreManifest.FILE_NAME))) {
      LOGGER.error("Another program has deleted the manifest in {}", directory.getPath());
      synchronized (saveLock) {
        isManifestMissing = true;
        hasUnsavedChanges.set(true);
        saveManifest();
      }
    }
  }

  /** Verifies every byte of a replica, both in the page cache and on the device. */
  void scrubReplica(PartitionSnapshot snapshot) {
    snapshot.verifyChecksums();
    for (Extent extent : snapshot.getVersion().listExtents()) {
      try {
        disk.compareWithDevice(extent);
      } catch (CorruptDataException exception) {
        handleCorruption(snapshot.getPartitionIndex(), extent, exception);
        throw exception;
      }
    }
  }

  /** Runs {@code update} while no other writer changes a replica. */
  public void updateReplicas(Runnable update) {
    synchronized (updateLock) {
      update.run();
    }
  }

  /**
   * Finishes {@code file} and makes the versions that it completes current, except those whose base
   * is corrupt. Call it inside {@link #updateReplicas}.
   */
  public void publishVersions(
      DataFileWriter file, Map<PartitionVersion, PartitionSnapshot> basesByVersion) {
    keepFile(file, file.finishFile());
    damageDetector.verifyChangedFiles();
    basesByVersion.forEach(
        (version, base) -> {
          if (!areSourcesIntact(version, base)) {
            return;
          }
          PartitionSnapshot snapshot = new PartitionSnapshot(version, context, base);
          if (base.getContentId() == 0) {
            replicas.put(version.partitionIndex(), new Replica(snapshot, List.of()));
          } else {
            replicas.computeIfPresent(
                version.partitionIndex(), (_, replica) -> replaceCurrent(replica, snapshot));
          }
        });
  }

  /** Makes {@code snapshot} current. It and {@code olderVersions} are in {@code finishedFile}. */
  void publishImport(
      DataFileWriter file,
      DataFile finishedFile,
      PartitionSnapshot snapshot,
      List<PartitionVersion> olderVersions) {
    synchronized (updateLock) {
      keepFile(file, finishedFile);
      replicas.compute(
          snapshot.getPartitionIndex(),
          (_, replica) ->
              (replica == null
                      ? new Replica(snapshot, List.of())
                      : replaceCurrent(replica, snapshot))
                  .addVersions(olderVersions, System.nanoTime()));
      importRevision++;
    }
  }

  /** Returns a number that changes with each import, and at a restart. */
  public long getImportRevision() {
    synchronized (updateLock) {
      return importRevision;
    }
  }

  private Replica replaceCurrent(Replica replica, PartitionSnapshot snapshot) {
    long nowNanos = System.nanoTime();
    return replica
        .replaceCurrent(snapshot, nowNanos)
        .removeExpiredVersions(leasedVersions, nowNanos);
  }

  /** Keeps the versions that are visible at {@code loadVersions}, until the next call. */
  public void setLeasedVersions(Set<Long> loadVersions) {
    leasedVersions = loadVersions;
  }

  /** Returns the retained versions that precede {@code snapshot}, newest first. */
  public List<PartitionVersion> listOlderVersions(PartitionSnapshot snapshot) {
    Replica replica = replicas.get(snapshot.getPartitionIndex());
    long loadVersion = snapshot.getVersion().state().loadVersion();
    return replica == null
        ? List.of()
        : replica.listOlderVersions().stream()
            .filter(version -> version.state().loadVersion() < loadVersion)
            .toList();
  }

  public void dropPartitions(Set<Integer> partitionIndexes) {
    synchronized (updateLock) {
      if (replicas.keySet().removeAll(partitionIndexes)) {
        hasUnsavedChanges.set(true);
      }
    }
  }

  /** Drops every replica, whose files stay in the quarantine, and the ids of dropped tables. */
  public void quarantineReplicas() {
    synchronized (updateLock) {
      listCurrent().forEach(snapshot -> quarantine.addVersion(snapshot.getVersion()));
      replicas.clear();
      context.droppedTableIds().clear();
      hasUnsavedChanges.set(true);
    }
  }

  public void dropTables(Set<Integer> tableIds) {
    synchronized (updateLock) {
      if (context.droppedTableIds().addAll(tableIds)) {
        hasUnsavedChanges.set(true);
      }
      context.dictionaries().removeDroppedTables();
    }
  }

  /** Returns whether an id above {@code lastTableId} was marked as dropped. */
  public boolean releaseTableIdsAfter(int lastTableId) {
    synchronized (updateLock) {
      boolean isChanged = context.droppedTableIds().removeIf(tableId -> tableId > lastTableId);
      if (isChanged) {
        hasUnsavedChanges.set(true);
      }
      return isChanged;
    }
  }

  /** Returns when every change published before the call is durable. */
  public void saveManifest() {
    synchronized (saveLock) {
      StoreManifest manifest;
      Set<DataFile> files;
      synchronized (updateLock) {
        if (!hasUnsavedChanges.getAndSet(false)) {
          unsavedStagingIds.clear();
          return;
        }
        List<PartitionVersion> versions =
            listCurrent().stream().map(PartitionSnapshot::getVersion).toList();
        manifest = new StoreManifest(Set.copyOf(context.droppedTableIds()), versions);
        files = Set.copyOf(newFiles);
      }
      try {
        syncOrDiscardFiles(manifest);
        quarantine.linkFiles();
        directory.saveManifest(
            manifest,
            files,
            file -> {
              damageDetector.releaseFile(file);
              deletedMappings.addFile(file);
            });
        durableVersions = manifest.versions();
        isManifestMissing = false;
        quarantine.releasePartitions(durableVersions);
      } catch (RuntimeException exception) {
        hasUnsavedChanges.set(true);
        throw exception;
      }
      synchronized (updateLock) {
        newFiles.removeAll(files);
        if (!hasUnsavedChanges.get()) {
          unsavedStagingIds.clear();
        }
      }
    }
  }

  /** Records that a batch is being applied. Call it inside {@link #updateReplicas}. */
  public void recordAppliedBatch(long stagingId) {
    unsavedStagingIds.add(stagingId);
  }

  /** Returns when a batch is durable wherever it was applied. Writes nothing if it already is. */
  public void saveBatch(long stagingId) {
    synchronized (updateLock) {
      if (!unsavedStagingIds.contains(stagingId)) {
        return;
      }
    }
    saveManifest();
  }

  /**
   * Forgets the versions superseded by {@code loadVersion}, and frees the space of deleted files.
   */
  public void purgeOldVersions(long loadVersion) {
    replicas.replaceAll((_, replica) -> replica.removeVersionsSupersededBy(loadVersion));
    saveManifest();
    quarantine.deleteAllFiles();
    disk.deleteRemainingGarbage();
    disk.syncPath(directory.getPath());
    System.gc();
  }

  /** Forgets expired versions, and frees the disk space of deleted files if it has grown large. */
  public void releaseOldVersions() {
    replicas.replaceAll(
        (_, replica) -> replica.removeExpiredVersions(leasedVersions, System.nanoTime()));
    if (deletedMappings.checkCollection(this::listRetainedFileIds)) {
      System.gc();
    }
  }

  private Set<Long> listRetainedFileIds() {
    return replicas.values().stream()
        .flatMap(Replica::streamVersions)
        .flatMap(version -> version.listExtents().stream())
        .map(extent -> extent.file().getId())
        .collect(Collectors.toSet());
  }

  /**
   * Verifies the extents that {@code version} has rewritten, after they were read: from now on only
   * the new checksums protect their content.
   */
  private static boolean areSourcesIntact(PartitionVersion version, PartitionSnapshot base) {
    Set<Extent> keptExtents = Set.copyOf(version.listExtents());
    try {
      base.verifyExtents(extent -> !keptExtents.contains(extent));
      return true;
    } catch (CorruptDataException exception) {
      LOGGER.error("Discarding a new version of partition {}", base.getPartitionIndex(), exception);
      return false;
    }
  }

  /** After a failed sync, returns to the durable versions; their later deltas are still staged. */
  private void syncOrDiscardFiles(StoreManifest manifest) {
    try {
      directory.syncFiles(manifest);
    } catch (RuntimeException exception) {
      synchronized (updateLock) {
        Map<Integer, PartitionVersion> versions =
            Maps.uniqueIndex(durableVersions, PartitionVersion::partitionIndex);
        for (PartitionSnapshot snapshot : listCurrent()) {
          if (hasNewFile(snapshot.getVersion())) {
            revertReplica(snapshot, versions.get(snapshot.getPartitionIndex()));
          }
        }
      }
      throw exception;
    }
  }

  private void revertReplica(PartitionSnapshot current, @Nullable PartitionVersion durableVersion) {
    int partitionIndex = current.getPartitionIndex();
    if (durableVersion == null) {
      replicas.remove(partitionIndex);
      return;
    }
    try {
      PartitionSnapshot durable = new PartitionSnapshot(durableVersion, context, current);
      replicas.computeIfPresent(
          partitionIndex,
          (_, replica) -> replaceCurrent(replica, durable).removeVersions(this::hasNewFile));
    } catch (CorruptDataException exception) {
      LOGGER.error("Dropping the replica of partition {}", partitionIndex, exception);
      replicas.remove(partitionIndex);
    }
  }

  private boolean hasNewFile(PartitionVersion version) {
    return version.listExtents().stream().map(Extent::file).anyMatch(newFiles::contains);
  }

  private void checkNoCorruptionSince(long initialCorruptionCount) {
    damageDetector.verifyChangedFiles();
    if (corruptionCount.get() != initialCorruptionCount) {
      throw new SqlException(
          SqlState.IO_ERROR, "a data file of this node was found corrupt during the read");
    }
  }

  private void keepFile(DataFileWriter file, DataFile finishedFile) {
    file.keepFile();
    damageDetector.trackFile(finishedFile);
    newFiles.add(finishedFile);
    hasUnsavedChanges.set(true);
  }

  private void handleCorruption(int partitionIndex, Extent extent, CorruptDataException exception) {
    replicas.computeIfPresent(
        partitionIndex,
        (_, replica) -> {
          replica
              .streamOpenSnapshots()
              .filter(snapshot -> snapshot.getVersion().listExtents().contains(extent))
              .forEach(snapshot -> snapshot.markCorrupt(exception));
          corruptionCount.incrementAndGet();
          if (!replica.current().getVersion().listExtents().contains(extent)) {
            return replica.removeVersions(version -> version.listExtents().contains(extent));
          }
          LOGGER.error("Dropping the replica of partition {}", partitionIndex, exception);
          quarantine.addVersion(replica.current().getVersion());
          return null;
        });
    hasUnsavedChanges.set(true);
  }
}
