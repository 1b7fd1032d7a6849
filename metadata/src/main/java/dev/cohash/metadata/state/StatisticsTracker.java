package dev.cohash.metadata.state;

import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.PartitionDelta;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Accumulates the statistics of the batches after a manifest. It misses those that the store gets
 * by a snapshot or a discard, and its content ids then differ from the store's. Thread-safe.
 */
public final class StatisticsTracker {
  private final Manifest baseManifest;
  private final Map<Integer, PartitionEntry> changesByPartition = new HashMap<>();

  StatisticsTracker(Manifest baseManifest) {
    this.baseManifest = baseManifest;
  }

  public Manifest getBaseManifest() {
    return baseManifest;
  }

  /** Applies the later batches to statistics, by partition index, of the base manifest's rows. */
  public synchronized Map<Integer, PartitionEntry> rebaseStatistics(
      Map<Integer, PartitionStatistics> baseStatistics) {
    Map<Integer, PartitionEntry> entries = new TreeMap<>();
    baseStatistics.forEach(
        (partitionIndex, statistics) -> {
          PartitionEntry changes = getChanges(partitionIndex);
          entries.put(
              partitionIndex,
              new PartitionEntry(changes.contentId(), statistics.merge(changes.statistics())));
        });
    return entries;
  }

  synchronized void addCommit(BatchCommit commit) {
    for (PartitionDelta delta : commit.deltas()) {
      PartitionEntry changes = getChanges(delta.partitionIndex());
      changesByPartition.put(
          delta.partitionIndex(), changes.applyChange(commit.stagingId(), delta.statistics()));
    }
  }

  private PartitionEntry getChanges(int partitionIndex) {
    return changesByPartition.getOrDefault(
        partitionIndex,
        new PartitionEntry(
            baseManifest.getEntry(partitionIndex).contentId(), PartitionStatistics.EMPTY));
  }
}
