package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/**
 * The groups of a chunk's rows. Where adjacent rows often have the same key, as the children of one
 * parent do, only the group of each run is looked up, and rows get theirs if they are requested.
 */
public final class GroupRuns {
  private static final int SAMPLE_SIZE = 64;

  /** With a small index, runs pay from a mean length of about three rows. */
  private static final int MAX_SAMPLED_RUN_COUNT = 24;

  /** With a large or hashed index, a lookup costs more, and they pay from about 1.6 rows. */
  private static final int MAX_UNCACHED_RUN_COUNT = 40;

  /** Expanding runs shorter than this costs more than a cached lookup of each row. */
  private static final int MAX_SHORT_RUN_LENGTH = 8;

  private static final int MAX_SHORT_EXPANSION_COUNT = 8;

  private final int[] rowGroups = new int[CHUNK_SIZE];

  private int[] runStarts = {};
  private int[] runGroups = {};

  private int runCount;
  private boolean hasRowGroups;
  private int shortExpansionCount;

  /** Returns the group of each row. */
  public int[] getRowGroups() {
    if (!hasRowGroups && runCount > 0) {
      expandRuns();
      hasRowGroups = true;
      boolean areShort = runCount * MAX_SHORT_RUN_LENGTH > runStarts[runCount];
      shortExpansionCount =
          areShort ? Math.min(shortExpansionCount + 1, MAX_SHORT_EXPANSION_COUNT) : 0;
    }
    return rowGroups;
  }

  /** Returns 0 if the rows were not collapsed into runs. */
  public int getRunCount() {
    return runCount;
  }

  /** Returns the first row of each run, followed by the row count. */
  public int[] getRunStarts() {
    return runStarts;
  }

  public int[] getRunGroups() {
    return runGroups;
  }

  /** Returns whether the group of each run is that of the previous run plus 1. */
  public boolean hasConsecutiveGroups() {
    return runCount > 0
        && runGroups[runCount - 1] - runGroups[0] == runCount - 1
        && Kernels.getCurrent().isAscending(runGroups, runCount);
  }

  /** Like {@link #selectFirstRows}, for these {@code rowCount} rows. */
  public int selectNewGroups(int rowCount, int firstGroup, int[] selection) {
    if (runCount == 0) {
      return selectFirstRows(rowGroups, rowCount, firstGroup, selection);
    }
    int selectedCount = selectFirstRows(runGroups, runCount, firstGroup, selection);
    Kernels.getCurrent().gatherInts(runStarts, selection, selectedCount, selection);
    return selectedCount;
  }

  /** Returns whether the consumer has repeatedly requested the row groups of short runs. */
  boolean expandsShortRuns() {
    return shortExpansionCount == MAX_SHORT_EXPANSION_COUNT;
  }

  /** Discards the runs, and returns the array that receives the group of each row. */
  int[] openRowGroups() {
    runCount = 0;
    return rowGroups;
  }

  /** Collapses the rows if a sample of {@code keys} has runs, and returns whether it did. */
  boolean findRuns(int[] keys, int count, boolean hasSmallIndex) {
    if (count < SAMPLE_SIZE) {
      return false;
    }
    int sampledRunCount = 1;
    for (int row = 1; row < SAMPLE_SIZE; row++) {
      int difference = keys[row] ^ keys[row - 1];
      sampledRunCount += (difference | -difference) >>> 31;
    }
    if (sampledRunCount > (hasSmallIndex ? MAX_SAMPLED_RUN_COUNT : MAX_UNCACHED_RUN_COUNT)) {
      return false;
    }
    if (runGroups.length == 0) {
      runStarts = new int[CHUNK_SIZE + 1];
      runGroups = new int[CHUNK_SIZE];
    }

    runCount = Kernels.getCurrent().selectRunStarts(keys, count, runStarts);
    runStarts[runCount] = count;
    hasRowGroups = false;
    return true;
  }

  /** Writes each change of group, then sums them; a loop per run would mispredict its end. */
  private void expandRuns() {
    int rowCount = runStarts[runCount];
    Arrays.fill(rowGroups, 0, rowCount, 0);
    for (int run = 0, previous = 0; run < runCount; previous = runGroups[run++]) {
      rowGroups[runStarts[run]] = runGroups[run] - previous;
    }
    for (int row = 0, group = 0; row < rowCount; row++) {
      group += rowGroups[row];
      rowGroups[row] = group;
    }
  }

  /** Selects the first row of each group from {@code firstGroup} on, and returns their count. */
  public static int selectFirstRows(int[] groups, int rowCount, int firstGroup, int[] selection) {
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[selectedCount] = row;
      selectedCount = Math.max(selectedCount, groups[row] - firstGroup + 1);
    }
    return selectedCount;
  }
}
