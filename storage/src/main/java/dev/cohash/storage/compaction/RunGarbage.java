package dev.cohash.storage.compaction;

import dev.cohash.storage.file.Extent;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one run stores needlessly. The counts are rows of all its tables.
 *
 * @param deletedCount those that are deleted or belong to a dropped table
 * @param deletedParentCount those of them that only a merge with all later runs removes
 * @param tombstoneCount those of them that {@link RunShrinker} has already left
 * @param clusteredCount about how many deleted rows are consecutive, as those of a date range are
 * @param patchedFraction the share of the run's bytes that patches have replaced
 */
record RunGarbage(
    long rowCount,
    long deletedCount,
    long deletedParentCount,
    long tombstoneCount,
    long clusteredCount,
    double patchedFraction) {
  /** Replaced streams slow no query, and further patches of the same columns add none. */
  private static final double PATCH_WEIGHT = 0.4;

  static List<RunGarbage> measureRuns(PartitionSnapshot snapshot) {
    Map<Integer, TableSnapshot> tables = snapshot.getTables();
    Set<Integer> parentTableIds = findParentTableIds(snapshot);
    Map<Integer, Integer> ordinalCounts = new HashMap<>();
    List<RunGarbage> runs = new ArrayList<>();
    for (Extent extent : snapshot.getVersion().runs()) {
      long rowCount = 0;
      long deletedCount = 0;
      long deletedParentCount = 0;
      long tombstoneCount = 0;
      long clusteredCount = 0;
      long replacedByteCount = 0;
      for (Segment segment : snapshot.getPatchedSegments(extent)) {
        int end = ordinalCounts.merge(segment.getTableId(), segment.getRowCount(), Integer::sum);
        int start = end - segment.getRowCount();
        TableSnapshot table = tables.get(segment.getTableId());
        rowCount += segment.getRowCount();
        if (table == null) {
          deletedCount += segment.getRowCount();
          continue;
        }
        int count = table.getDeletedRows().countRows(start, end);
        deletedCount += count;
        if (count > 0) {
          clusteredCount += table.getDeletedRows().estimateClusteredRows(start, end);
        }
        // Once no segment refers to the table, tombstones are ordinary deleted rows.
        if (count > 0 && parentTableIds.contains(segment.getTableId())) {
          deletedParentCount += count;
          tombstoneCount += segment.readTombstoneCount();
        }
        replacedByteCount += segment.measureReplacedBytes();
      }
      runs.add(
          new RunGarbage(
              rowCount,
              deletedCount,
              deletedParentCount,
              tombstoneCount,
              clusteredCount,
              (double) replacedByteCount / extent.length()));
    }
    return runs;
  }

  /**
   * Returns the tables to whose ordinals a join index refers. That of a dropped table counts,
   * because the backup of an earlier version may restore it.
   */
  static Set<Integer> findParentTableIds(PartitionSnapshot snapshot) {
    return snapshot.getRuns().stream()
        .flatMap(run -> run.getSegments().stream())
        .map(Segment::getParentTableId)
        .filter(tableId -> tableId != TableLayout.NONE)
        .collect(Collectors.toSet());
  }

  /** Returns about the share of the run that {@link RunShrinker} would free, with weights. */
  double getReclaimableFraction() {
    return (double) (deletedCount - tombstoneCount) / rowCount + PATCH_WEIGHT * patchedFraction;
  }

  /** The same, for consecutive rows only. It is 0 after the run has been shrunk. */
  double getClusteredFraction() {
    return (double) (Math.min(clusteredCount, deletedCount) - tombstoneCount) / rowCount;
  }
}
