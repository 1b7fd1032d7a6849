package dev.cohash.storage.partition;

import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.segment.SharedDictionaries;
import java.util.Set;

/**
 * What the snapshots of one store share.
 *
 * @param droppedTableIds a thread-safe set that only grows
 */
public record SnapshotContext(
    SharedDictionaries dictionaries,
    Set<Integer> droppedTableIds,
    CorruptionListener corruptionListener,
    BucketPolicy bucketPolicy) {
  public interface CorruptionListener {
    void handleCorruption(int partitionIndex, Extent extent, CorruptDataException exception);
  }
}
