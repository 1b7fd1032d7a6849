package dev.cohash.storage.compaction;

import com.google.common.collect.Maps;
import dev.cohash.storage.file.DataFile;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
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

  /** The limit of each replica lies between these, so that steady changes make them due in turn. */
  private static final double MIN_GARBAGE_LIMIT = 0.14;

  private static final double MAX_GARBAGE_LIMIT = 0.2;

  /**
   * Consecutive rows are usually deleted to free their space, and no more of the run follow soon.
   */
  private static final double CLUSTERED_GARBAGE_LIMIT = 0.02;

  /** Reclaiming garbage from this many rows waits for the turn of the replica. */
  private static final long MIN_SCHEDULED_ROW_COUNT = 1 << 20;

  private static final int MAX_UNMERGED_RUN_COUNT = 4;

  private static final long MIN_CONVERTED_RUN_SIZE = 1 << 20;

  /** A conversion is optional, so it needs free space of this multiple of the replica's size. */
  private static final int CONVERSION_SPACE_FACTOR = 4;

  private static final long SMALL_FILE_SIZE = 16 << 20;
  private static final int MAX_SMALL_FILE_COUNT = 16;
  private static final double MIN_LIVE_FRACTION = 0.7;

  private CompactionPolicy() {}

  /**
   * The runs {@code [start, end)} to rewrite: none, the last ones, or a single earlier one.
   *
   * @param reclaimsGarbage whether that is the reason
   */
  record RunRange(int start, int end, boolean reclaimsGarbage) {
    static RunRange selectSuffix(PartitionSnapshot snapshot, int start) {
      return new RunRange(start, snapshot.getRuns().size(), false);
    }

    boolean isEmpty() {
      return start == end;
    }

    boolean needsTurn(PartitionSnapshot snapshot) {
      return reclaimsGarbage
          && snapshot.getRuns().subList(start, end).stream()
                  .mapToLong(CompactionPolicy::countRows)
                  .sum()
              >= MIN_SCHEDULED_ROW_COUNT;
    }
  }

  /** Returns the runs that are merged because the partition has grown. */
  static RunRange chooseGrownRuns(PartitionSnapshot snapshot) {
    List<Run> runs = snapshot.getRuns();
    int firstRunIndex = runs.size();
    long laterRowCount = 0;
    for (int runIndex = runs.size() - 1; runIndex >= 0; runIndex--) {
      long rowCount = countRows(runs.get(runIndex));
      if (rowCount >= snapshot.getBucketPolicy().getSealedRowCount()) {
        break;
      }
      double mergeRatio =
          rowCount < TINY_ROW_COUNT
              ? 0
              : rowCount < SMALL_ROW_COUNT ? SMALL_MERGE_RATIO : LARGE_MERGE_RATIO;
      if (laterRowCount > 0 && laterRowCount >= mergeRatio * rowCount) {
        firstRunIndex = runIndex;
      }
      laterRowCount += rowCount;
    }
    return RunRange.selectSuffix(
        snapshot,
        Math.min(firstRunIndex, snapshot.getBucketPolicy().findFirstUnorderedRun(snapshot)));
  }

  /**
   * Returns the runs before those of {@link #chooseGrownRuns} that have too much garbage, or else
   * those.
   *
   * @param limitPosition from 0 to 1, selects the replica's garbage limit
   */
  static RunRange chooseRuns(PartitionSnapshot snapshot, double limitPosition) {
    RunRange grownRuns = chooseGrownRuns(snapshot);
    List<RunGarbage> runs = RunGarbage.measureRuns(snapshot);
    double limit = MIN_GARBAGE_LIMIT + limitPosition * (MAX_GARBAGE_LIMIT - MIN_GARBAGE_LIMIT);
    int firstMergedIndex = runs.size();
    int firstDueIndex = runs.size();
    long laterRowCount = 0;
    long deletedParentCount = 0;
    for (int runIndex = runs.size() - 1; runIndex >= 0; runIndex--) {
      RunGarbage run = runs.get(runIndex);
      boolean isDue =
          run.getReclaimableFraction() > limit
              || (run.rowCount() >= SMALL_ROW_COUNT
                  && run.getClusteredFraction() > CLUSTERED_GARBAGE_LIMIT);
      boolean hasSmallSuffix =
          laterRowCount < Math.max(SMALL_ROW_COUNT, run.rowCount() / 2)
              && laterRowCount < snapshot.getBucketPolicy().getSealedRowCount();
      // Shrinking each run would leave these rows.
      laterRowCount += run.rowCount() - run.deletedCount() + run.deletedParentCount();
      deletedParentCount += run.deletedParentCount();
      if ((isDue && hasSmallSuffix)
          || (run.deletedParentCount() > 0 && deletedParentCount > limit * laterRowCount)) {
        firstMergedIndex = runIndex;
      }
      firstDueIndex = isDue ? runIndex : firstDueIndex;
    }
    // A backlog of small runs slows every query, so their merge precedes a shrink.
    if (firstMergedIndex < grownRuns.start) {
      return new RunRange(firstMergedIndex, runs.size(), true);
    }
    return firstDueIndex < grownRuns.start
            && runs.size() - grownRuns.start <= MAX_UNMERGED_RUN_COUNT
        ? new RunRange(firstDueIndex, firstDueIndex + 1, true)
        : grownRuns;
  }

  /**
   * Returns the first large run without page checksums, if the disk has ample room, or else none.
   */
  static RunRange chooseRunToConvert(PartitionSnapshot snapshot, LongSupplier freeByteCount) {
    List<Run> runs = snapshot.getRuns();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      if (snapshot.getVersion().runs().get(runIndex).length() >= MIN_CONVERTED_RUN_SIZE
          && runs.get(runIndex).getSegments().stream().anyMatch(Segment::lacksPageChecksums)) {
        boolean hasRoom =
            freeByteCount.getAsLong() / CONVERSION_SPACE_FACTOR
                > snapshot.getVersion().getByteCount();
        return new RunRange(runIndex, hasRoom ? runIndex + 1 : runIndex, hasRoom);
      }
    }
    return RunRange.selectSuffix(snapshot, runs.size());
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
    return RunGarbage.measureRuns(snapshot).stream().mapToLong(RunGarbage::deletedCount).toArray();
  }
}
