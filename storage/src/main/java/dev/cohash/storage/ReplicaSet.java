package dev.cohash.storage;

import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.segment.SharedDictionaries;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of a store. A writer publishes new versions inside {@link #updateReplicas}, where
 * queries see them at once, and then calls {@link #saveManifest}, which delays no other writer.
 * Readers take no lock.
 */
final class ReplicaSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

  /** The shared dictionaries may use this fraction of the maximum heap. */
  private static final int DICTIONARY_HEAP_DIVISOR = 32;

  private final Map<Integer, Replica> replicas = new ConcurrentHashMap<>();
  private final SnapshotContext context =
      new SnapshotContext(
          new SharedDictionaries(Runtime.getRuntime().maxMemory() / DICTIONARY_HEAP_DIVISOR),
          ConcurrentHashMap.newKeySet(),
          this::handleCorruption);

  private final AtomicBoolean hasUnsavedChanges = new AtomicBoolean();
  private final Object updateLock = new Object();
  private final Object saveLock = new Object();
  private final DataDirectory directory;
  private volatile List<PartitionVersion> durableVersions;

  /** The files published since the manifest was saved; guarded by {@code updateLock}. */
  private final Set<DataFile> newFiles = new HashSet<>();

  ReplicaSet(DataDirectory directory) {
    this.directory = directory;
    StoreManifest manifest = directory.recoverManifest();
    durableVersions = manifest.versions();
    context.droppedTableIds().addAll(manifest.droppedTableIds());
    for (PartitionVersion version : manifest.versions()) {
      try {
        replicas.put(
            version.partitionIndex(),
            new Replica(new PartitionSnapshot(version, context, null), List.of()));
      } catch (CorruptDataException exception) {
        LOGGER.error("Dropping the replica of partition {}", version.partitionIndex(), exception);
      }
    }
  }

  SnapshotContext getContext() {
    return context;
  }

  DataFileWriter createFile() {
    return directory.createFile();
  }

  Optional<PartitionSnapshot> findSnapshot(int partitionIndex, long contentId) {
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
  PartitionSnapshot getCurrent(int partitionIndex) {
    Replica replica = replicas.get(partitionIndex);
    return replica == null
        ? PartitionSnapshot.createEmpty(partitionIndex, context)
        : replica.current();
  }

  List<PartitionSnapshot> listCurrent() {
    return replicas.values().stream().map(Replica::current).toList();
  }

  Map<Integer, ReplicaState> getDurableStates() {
    Map<Integer, ReplicaState> states = new TreeMap<>();
    for (PartitionVersion version : durableVersions) {
      Replica replica = replicas.get(version.partitionIndex());
      if (replica != null
          && replica.current().getVersion().state().loadVersion()
              >= version.state().loadVersion()) {
        states.put(version.partitionIndex(), version.state());
      }
    }
    return states;
  }

  /** Runs {@code update} while no other writer changes a replica. */
  void updateReplicas(Runnable update) {
    synchronized (updateLock) {
      update.run();
    }
  }

  /**
   * Finishes {@code file} and makes the versions that it completes current, except those whose base
   * was dropped as corrupt meanwhile. Call it inside {@link #updateReplicas}.
   */
  void publishVersions(
      DataFileWriter file, Map<PartitionVersion, PartitionSnapshot> basesByVersion) {
    keepFile(file, file.finishFile());
    basesByVersion.forEach(
        (version, base) -> {
          PartitionSnapshot snapshot = new PartitionSnapshot(version, context, base);
          if (base.getContentId() == 0) {
            replicas.put(version.partitionIndex(), new Replica(snapshot, List.of()));
          } else {
            replicas.computeIfPresent(
                version.partitionIndex(), (_, replica) -> replica.replaceCurrent(snapshot));
          }
        });
  }

  /** Makes {@code snapshot}, all of which is in {@code finishedFile}, current. */
  void publishImport(DataFileWriter file, DataFile finishedFile, PartitionSnapshot snapshot) {
    synchronized (updateLock) {
      keepFile(file, finishedFile);
      replicas.merge(
          snapshot.getPartitionIndex(),
          new Replica(snapshot, List.of()),
          (replica, _) -> replica.replaceCurrent(snapshot));
    }
  }

  void dropPartitions(Set<Integer> partitionIndexes) {
    synchronized (updateLock) {
      if (replicas.keySet().removeAll(partitionIndexes)) {
        hasUnsavedChanges.set(true);
      }
    }
  }

  void dropTables(Set<Integer> tableIds) {
    synchronized (updateLock) {
      if (context.droppedTableIds().addAll(tableIds)) {
        hasUnsavedChanges.set(true);
      }
    }
  }

  /** Returns when every change published before the call is durable. */
  void saveManifest() {
    synchronized (saveLock) {
      StoreManifest manifest;
      Set<DataFile> files;
      synchronized (updateLock) {
        if (!hasUnsavedChanges.getAndSet(false)) {
          return;
        }
        List<PartitionVersion> versions =
            listCurrent().stream().map(PartitionSnapshot::getVersion).toList();
        manifest = new StoreManifest(Set.copyOf(context.droppedTableIds()), versions);
        files = Set.copyOf(newFiles);
      }
      try {
        directory.saveManifest(manifest, files);
        durableVersions = manifest.versions();
      } catch (RuntimeException exception) {
        hasUnsavedChanges.set(true);
        throw exception;
      }
      synchronized (updateLock) {
        newFiles.removeAll(files);
      }
    }
  }

  /** Forgets expired versions, and frees the disk space of deleted files if it has grown large. */
  void releaseOldVersions() {
    replicas.replaceAll((_, replica) -> replica.removeExpiredVersions());
    boolean needsUnmapping;
    synchronized (saveLock) {
      needsUnmapping = directory.needsUnmapping();
    }
    if (needsUnmapping) {
      System.gc();
    }
  }

  private void keepFile(DataFileWriter file, DataFile finishedFile) {
    file.keepFile();
    newFiles.add(finishedFile);
    hasUnsavedChanges.set(true);
  }

  private void handleCorruption(int partitionIndex, Extent extent, CorruptDataException exception) {
    replicas.computeIfPresent(
        partitionIndex,
        (_, replica) -> {
          if (!replica.current().getVersion().listExtents().contains(extent)) {
            return replica.removeVersions(version -> version.listExtents().contains(extent));
          }
          LOGGER.error("Dropping the replica of partition {}", partitionIndex, exception);
          return null;
        });
    hasUnsavedChanges.set(true);
  }
}
