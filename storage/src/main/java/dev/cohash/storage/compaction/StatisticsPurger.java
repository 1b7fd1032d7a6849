package dev.cohash.storage.compaction;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.PurgedStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.partition.PartitionVersion;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.statistics.ReplicaFamilies;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Replaces, during one purge, the statistics of replicas that show removed values. */
final class StatisticsPurger {
  private final Map<Integer, Set<Integer>> droppedColumns;
  private final Supplier<Scratch> scratchFactory;

  /** By partition index, the statistics that {@link #writeStatistics} has yet to write. */
  private final Map<Integer, PartitionEntry> replacements = new HashMap<>();

  StatisticsPurger(Map<Integer, Set<Integer>> droppedColumns, Supplier<Scratch> scratchFactory) {
    this.droppedColumns = droppedColumns;
    this.scratchFactory = scratchFactory;
  }

  /**
   * Finds out whether the statistics of a replica need a replacement. Scans only the tables that
   * may have lost a row since the last purge.
   */
  void measureReplica(PartitionSnapshot snapshot) {
    PartitionStatistics purged = computeStatistics(snapshot);
    if (!purged.equals(snapshot.getStatistics())
        || snapshot.hasStatisticsOfDroppedTable()
        || !snapshot.hasCompleteRemovedCounts()) {
      replacements.put(
          snapshot.getPartitionIndex(), new PartitionEntry(snapshot.getContentId(), purged));
    }
  }

  boolean hasReplacement(PartitionSnapshot snapshot) {
    return replacements.containsKey(snapshot.getPartitionIndex());
  }

  /**
   * Returns {@code version}, which has the content of {@code latest}, with its replacement if it
   * has one. Bounds cannot be subtracted, so a batch since the measurement causes another scan.
   */
  PartitionVersion writeStatistics(
      PartitionVersion version, PartitionSnapshot latest, DataFileWriter file) {
    PartitionEntry measured = replacements.remove(latest.getPartitionIndex());
    if (measured == null) {
      return version;
    }
    PartitionStatistics statistics =
        measured.contentId() == latest.getContentId()
            ? measured.statistics()
            : computeStatistics(latest);
    Extent frame =
        file.writeFrame(output -> StatisticsCodec.writeReplicaStatistics(output, statistics, true));
    return version.replaceExtents(extent -> extent.equals(version.statistics()) ? frame : extent);
  }

  private PartitionStatistics computeStatistics(PartitionSnapshot snapshot) {
    PartitionStatistics recorded = snapshot.getStatistics();
    boolean hasCompleteCounts = snapshot.hasCompleteRemovedCounts();
    Map<Integer, TableStatistics> liveTables = new TreeMap<>(recorded.tables());
    liveTables.values().removeIf(table -> !hasCompleteCounts || table.removedRowCount() > 0);
    try (Scratch scratch = scratchFactory.get()) {
      liveTables.putAll(
          ReplicaFamilies.computeStatistics(
                  snapshot, tableId -> !liveTables.containsKey(tableId), scratch)
              .tables());
    }
    return PurgedStatistics.purgeStatistics(
        recorded,
        PurgedStatistics.eraseColumns(new PartitionStatistics(liveTables), droppedColumns));
  }
}
