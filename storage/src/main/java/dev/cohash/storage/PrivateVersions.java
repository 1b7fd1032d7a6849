package dev.cohash.storage;

import com.google.common.collect.Iterables;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The versions of partitions that include uncommitted steps of a batch. Only the transaction of
 * that batch knows their content ids. They are in unlinked files, and last until the staged deltas
 * are dropped or the process ends. Thread-safe.
 */
final class PrivateVersions {
  /** A transaction alternates between the visible version and the latest one. */
  private static final int MAX_BASE_COUNT = 2;

  /** Unreachable files occupy the disk until a garbage collection; this many bytes force one. */
  private static final long MAX_UNREACHABLE_BYTE_COUNT = 256 << 20;

  private record VersionKey(int partitionIndex, long contentId) {}

  private record Entry(VersionKey key, long byteCount) {}

  private final Map<VersionKey, PartitionSnapshot> snapshots = new ConcurrentHashMap<>();

  /** By staging id and partition index, oldest first. */
  private final Map<Long, Map<Integer, Queue<Entry>>> entries = new HashMap<>();

  private long unreachableByteCount;

  Optional<PartitionSnapshot> findSnapshot(int partitionIndex, long contentId) {
    return Optional.ofNullable(snapshots.get(new VersionKey(partitionIndex, contentId)));
  }

  /**
   * Adds the result of applying {@code stagingId}, whose new extents have {@code byteCount} bytes.
   */
  synchronized void addSnapshot(long stagingId, PartitionSnapshot snapshot, long byteCount) {
    VersionKey key = new VersionKey(snapshot.getPartitionIndex(), snapshot.getContentId());
    if (snapshots.putIfAbsent(key, snapshot) == null) {
      Queue<Entry> versions =
          entries
              .computeIfAbsent(stagingId, _ -> new HashMap<>())
              .computeIfAbsent(key.partitionIndex(), _ -> new ArrayDeque<>());
      versions.add(new Entry(key, byteCount));
      if (versions.size() > MAX_BASE_COUNT) {
        removeSnapshots(List.of(versions.remove()));
      }
    }
  }

  synchronized void dropBatch(long stagingId) {
    Map<Integer, Queue<Entry>> dropped = entries.remove(stagingId);
    if (dropped != null) {
      removeSnapshots(Iterables.concat(dropped.values()));
    }
  }

  private void removeSnapshots(Iterable<Entry> removed) {
    for (Entry entry : removed) {
      snapshots.remove(entry.key());
      unreachableByteCount += entry.byteCount();
    }
    if (unreachableByteCount > MAX_UNREACHABLE_BYTE_COUNT) {
      unreachableByteCount = 0;
      System.gc();
    }
  }
}
