package dev.cohash.node.replication;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.BacklogEntry;
import dev.cohash.rpc.replication.FindBacklogDelta;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.rpc.replication.ReadBacklog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * A node's durable list of the committed batches that belong to {@link Backlog}s. The deltas
 * themselves stay staged. Thread-safe; methods block.
 */
final class BacklogIndex {
  /** The load versions of one file, which each change rewrites. */
  private static final int FILE_VERSION_COUNT = 256;

  private static final int PAGE_ENTRY_COUNT = 512;
  private static final int VERIFIED_FILE_COUNT = 16;

  private final ReplicaStorage storage;
  private final NavigableMap<Long, BacklogEntry> entries = new TreeMap<>();
  private int checkCount;

  BacklogIndex(ReplicaStorage storage) {
    this.storage = storage;
    for (long fileId : storage.listBacklogFileIds()) {
      storage.readBacklogEntries(fileId).forEach(entry -> entries.put(entry.loadVersion(), entry));
    }
  }

  /**
   * Stores entries of distinct versions, and unites the partitions of a batch that is listed.
   * Returns whether anything was new.
   */
  @CanIgnoreReturnValue
  synchronized boolean addEntries(Collection<BacklogEntry> addedEntries) {
    Map<Long, Map<Long, BacklogEntry>> changedFiles = new TreeMap<>();
    for (BacklogEntry added : addedEntries) {
      BacklogEntry known = entries.get(added.loadVersion());
      BitSet knownIndexes =
          known != null && known.stagingId() == added.stagingId()
              ? known.getPartitionIndexes()
              : new BitSet();
      BitSet indexes = added.getPartitionIndexes();
      indexes.or(knownIndexes);
      if (!indexes.equals(knownIndexes)) {
        changedFiles
            .computeIfAbsent(
                added.loadVersion() / FILE_VERSION_COUNT, id -> new TreeMap<>(getFileEntries(id)))
            .put(
                added.loadVersion(),
                new BacklogEntry(added.loadVersion(), added.stagingId(), indexes.toLongArray()));
      }
    }
    changedFiles.forEach(
        (fileId, fileEntries) -> {
          storage.writeBacklogEntries(fileId, List.copyOf(fileEntries.values()));
          entries.putAll(fileEntries);
        });
    return !changedFiles.isEmpty();
  }

  /** Needs no disk space. An entry stays in a file that has others, and returns at a restart. */
  synchronized void retainEntries(Predicate<BacklogEntry> isNeeded) {
    List<Long> fileIds = listFileIds();
    entries.values().removeIf(isNeeded.negate());
    fileIds.stream()
        .filter(id -> getFileEntries(id).isEmpty())
        .forEach(storage::dropBacklogEntries);
  }

  /** Writes again each file that was deleted. Each call also verifies the next few files. */
  synchronized void repairFiles() {
    List<Long> fileIds = listFileIds();
    Set<Long> storedIds = storage.listBacklogFileIds();
    int firstIndex = checkCount++ * VERIFIED_FILE_COUNT;
    for (int index = 0; index < fileIds.size(); index++) {
      long fileId = fileIds.get(index);
      boolean isVerified = Math.floorMod(index - firstIndex, fileIds.size()) < VERIFIED_FILE_COUNT;
      if (!storedIds.contains(fileId) || (isVerified && !isFileComplete(fileId))) {
        LoggerFactory.getLogger(BacklogIndex.class)
            .warn("The file backlog-{} is missing or incomplete; writing it again", fileId);
        storage.writeBacklogEntries(fileId, List.copyOf(getFileEntries(fileId).values()));
      }
    }
  }

  /** Returns the batches that have a delta of one of {@code partitionIndexes}. */
  synchronized Set<Long> listStagingIds(BitSet partitionIndexes) {
    return entries.values().stream()
        .filter(entry -> entry.getPartitionIndexes().intersects(partitionIndexes))
        .map(BacklogEntry::stagingId)
        .collect(Collectors.toSet());
  }

  /** Returns the deltas of {@code backlog}, oldest first, unless an entry is missing. */
  synchronized Optional<List<PendingDelta>> listDeltas(int partitionIndex, Backlog backlog) {
    List<PendingDelta> deltas = new ArrayList<>();
    long contentId = backlog.baseContentId();
    for (BacklogEntry entry :
        entries.subMap(backlog.baseVersion(), false, backlog.lastVersion(), true).values()) {
      if (entry.hasPartition(partitionIndex)) {
        deltas.add(
            new PendingDelta(
                entry.loadVersion(), entry.stagingId(), contentId, backlog.holderNodeIds()));
        contentId = PartitionEntry.computeContentId(contentId, entry.stagingId());
      }
    }
    return contentId == backlog.lastContentId() ? Optional.of(deltas) : Optional.empty();
  }

  FindBacklogDelta.Result findDelta(FindBacklogDelta request) {
    int index = request.partitionIndex();
    return new FindBacklogDelta.Result(
        listDeltas(index, request.backlog()).orElse(List.of()).stream()
            .filter(delta -> delta.previousContentId() == request.contentId())
            .anyMatch(delta -> storage.readDelta(delta.stagingId(), index, 0).isPresent()));
  }

  synchronized ReadBacklog.Page readEntries(ReadBacklog request) {
    return new ReadBacklog.Page(
        entries.tailMap(request.afterVersion(), false).values().stream()
            .limit(PAGE_ENTRY_COUNT)
            .toList());
  }

  private boolean isFileComplete(long fileId) {
    Map<Long, BacklogEntry> storedEntries =
        Maps.uniqueIndex(storage.readBacklogEntries(fileId), BacklogEntry::loadVersion);
    return getFileEntries(fileId).values().stream()
        .allMatch(
            entry -> {
              BacklogEntry stored = storedEntries.get(entry.loadVersion());
              return stored != null
                  && stored.stagingId() == entry.stagingId()
                  && stored.getPartitionIndexes().equals(entry.getPartitionIndexes());
            });
  }

  private List<Long> listFileIds() {
    return entries.keySet().stream()
        .map(version -> version / FILE_VERSION_COUNT)
        .distinct()
        .toList();
  }

  private SortedMap<Long, BacklogEntry> getFileEntries(long fileId) {
    return entries.subMap(fileId * FILE_VERSION_COUNT, (fileId + 1) * FILE_VERSION_COUNT);
  }
}
