package dev.cohash.storage.compaction;

import com.google.common.collect.Maps;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which runs to merge and which files to empty. See journal/compaction.md. */
final class CompactionPolicy {
  /** A run below this row count is merged with any later one. */
  private static final long TINY_ROW_COUNT = 256;

  /** Below this row count the fixed cost of a segment shows in queries, so merging is eager. */
  private static final long SMALL_ROW_COUNT = 1 << 16;

  /** A small run is merged once the later runs have this fraction of its rows. */
  private static final double SMALL_MERGE_RATIO = 1.0 / 8;

  /** A larger run is merged once the later runs have this multiple of its rows. */
  private static final double LARGE_MERGE_RATIO = 3;

  private static final double MAX_DELETED_FRACTION = 0.2;

  private static final long SMALL_FILE_SIZE = 16 << 20;
  private static final int MAX_SMALL_FILE_COUNT = 16;
  private static final double MIN_LIVE_FRACTION = 0.7;

  private CompactionPolicy() {}

  /** Returns the first of the last runs to merge into one, or the run count to merge none. */
  static int chooseFirstRun(PartitionSnapshot snapshot) {
    List<Run> runs = snapshot.getRuns();
    long[] deletedCounts = countDeletedRows(snapshot);
    int firstRunIndex = runs.size();
    long laterRowCount = 0;
    long deletedCount = 0;
    boolean hasSealedRun = false;
    for (int runIndex = runs.size() - 1; runIndex >= 0; runIndex--) {
      long rowCount = countRows(runs.get(runIndex));
      deletedCount += deletedCounts[runIndex];
      hasSealedRun |= rowCount >= snapshot.getBucketPolicy().getSealedRowCount();
      double mergeRatio =
          rowCount < TINY_ROW_COUNT
              ? 0
              : rowCount < SMALL_ROW_COUNT ? SMALL_MERGE_RATIO : LARGE_MERGE_RATIO;
      boolean isOutgrown =
          !hasSealedRun && laterRowCount > 0 && laterRowCount >= mergeRatio * rowCount;
      laterRowCount += rowCount;
      if (isOutgrown
          || (deletedCounts[runIndex] > 0 && deletedCount > MAX_DELETED_FRACTION * laterRowCount)) {
        firstRunIndex = runIndex;
      }
    }
    return Math.min(firstRunIndex, snapshot.getBucketPolicy().findFirstUnorderedRun(snapshot));
  }

  /**
   * Divides the runs from {@code firstRunIndex} into groups that each become one run, and returns
   * the end of each group. A group ends once it is large enough to be sealed, which bounds the
   * sort.
   */
  static List<Integer> groupRuns(PartitionSnapshot snapshot, int firstRunIndex) {
    List<Run> runs = snapshot.getRuns();
    long[] deletedCounts = countDeletedRows(snapshot);
    List<Integer> ends = new ArrayList<>();
    long liveCount = 0;
    for (int runIndex = firstRunIndex; runIndex < runs.size(); runIndex++) {
      liveCount += countRows(runs.get(runIndex)) - deletedCounts[runIndex];
      if (liveCount >= snapshot.getBucketPolicy().getSealedRowCount()
          || runIndex == runs.size() - 1) {
        ends.add(runIndex + 1);
        liveCount = 0;
      }
    }
    return ends;
  }

  static boolean needsDeletionMerge(PartitionSnapshot snapshot) {
    return snapshot.getVersion().deletions().keySet().stream()
        .anyMatch(tableId -> snapshot.getDeletionLog(tableId).needsMerge());
  }

  /** Returns the files that are largely garbage, and the smallest ones if there are too many. */
  static Set<DataFile> chooseFilesToEmpty(List<Extent> liveExtents) {
    Map<DataFile, Long> liveByteCounts = countLiveBytes(liveExtents);
    Set<DataFile> files = new HashSet<>();
    liveByteCounts.forEach(
        (file, liveByteCount) -> {
          // The constant keeps a file of a few bytes, mostly its header, from being copied forever.
          if (liveByteCount + 4096 < MIN_LIVE_FRACTION * file.getByteCount()) {
            files.add(file);
          }
        });
    List<DataFile> smallFiles =
        liveByteCounts.keySet().stream()
            .filter(file -> !files.contains(file) && file.getByteCount() < SMALL_FILE_SIZE)
            .sorted(Comparator.comparingLong(DataFile::getByteCount))
            .toList();
    if (smallFiles.size() > MAX_SMALL_FILE_COUNT) {
      files.addAll(smallFiles.subList(0, smallFiles.size() - MAX_SMALL_FILE_COUNT / 2));
    }
    return files;
  }

  /**
   * Returns the first run with a patch, with a row that is deleted or of a dropped table, or with
   * one of {@code droppedColumns} that is not erased; or else the run count.
   */
  static int findFirstRunToPurge(
      PartitionSnapshot snapshot, Map<Integer, Set<Integer>> droppedColumns) {
    long[] deletedCounts = countDeletedRows(snapshot);
    int runIndex = 0;
    while (runIndex < deletedCounts.length
        && deletedCounts[runIndex] == 0
        && snapshot.getVersion().getPatches(snapshot.getVersion().runs().get(runIndex)).isEmpty()
        && snapshot.getRuns().get(runIndex).getSegments().stream()
            .noneMatch(segment -> hasDroppedValues(segment, droppedColumns))) {
      runIndex++;
    }
    return runIndex;
  }

  private static boolean hasDroppedValues(
      Segment segment, Map<Integer, Set<Integer>> droppedColumns) {
    return droppedColumns.getOrDefault(segment.getTableId(), Set.of()).stream()
        .anyMatch(index -> index < segment.getColumnCount() && !segment.isErased(index));
  }

  static Set<DataFile> findFilesWithGarbage(List<Extent> liveExtents) {
    return Maps.filterEntries(
            countLiveBytes(liveExtents),
            entry -> FileFormat.HEADER_SIZE + entry.getValue() < entry.getKey().getByteCount())
        .keySet();
  }

  private static Map<DataFile, Long> countLiveBytes(List<Extent> liveExtents) {
    return liveExtents.stream().collect(Collectors.toMap(Extent::file, Extent::length, Long::sum));
  }

  static long countRows(Run run) {
    return run.getSegments().stream().mapToLong(Segment::getRowCount).sum();
  }

  /** Returns, for each run, its rows that are deleted or belong to a dropped table. */
  private static long[] countDeletedRows(PartitionSnapshot snapshot) {
    Map<Integer, TableSnapshot> tables = snapshot.getTables();
    Map<Integer, Integer> ordinalCounts = new HashMap<>();
    long[] deletedCounts = new long[snapshot.getRuns().size()];
    for (int runIndex = 0; runIndex < deletedCounts.length; runIndex++) {
      for (Segment segment : snapshot.getRuns().get(runIndex).getSegments()) {
        int end = ordinalCounts.merge(segment.getTableId(), segment.getRowCount(), Integer::sum);
        TableSnapshot table = tables.get(segment.getTableId());
        deletedCounts[runIndex] +=
            table == null
                ? segment.getRowCount()
                : table.getDeletedRows().countRows(end - segment.getRowCount(), end);
      }
    }
    return deletedCounts;
  }
}
