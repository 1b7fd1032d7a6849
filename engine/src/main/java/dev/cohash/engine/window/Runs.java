package dev.cohash.engine.window;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.sort.OrderCodes;
import java.util.Arrays;
import java.util.List;

/**
 * Divides sorted rows into runs of equal keys.
 *
 * @param runIndexes by row
 * @param starts the first row of each run, followed by the row count
 */
record Runs(int[] runIndexes, int[] starts) {
  /** Returns runs, none of them empty, and fills {@code runIndexes} for them. */
  static Runs fromStarts(int[] starts, int[] runIndexes) {
    int runCount = starts.length - 1;
    int rowCount = starts[runCount];
    Arrays.fill(runIndexes, 0, rowCount, 0);
    for (int run = 1; run < runCount; run++) {
      runIndexes[starts[run]] = 1;
    }
    for (int row = 0, runIndex = 0; row < rowCount; row++) {
      runIndex += runIndexes[row];
      runIndexes[row] = runIndex;
    }
    return new Runs(runIndexes, starts);
  }

  /** Returns the runs of equal {@code keys} within these. */
  Runs divideRuns(List<Vector> keys, int rowCount) {
    // At first 1 in the rows that start a run; a branch on that would be mispredicted.
    int[] newIndexes = new int[rowCount];
    for (int row = 1; row < rowCount; row++) {
      newIndexes[row] = runIndexes[row] - runIndexes[row - 1];
    }
    for (Vector key : keys) {
      LongVector codes =
          key instanceof LongVector longs ? longs : OrderCodes.encodeValues(key, rowCount);
      long[] values = codes.values();
      boolean[] nulls = codes.nulls();
      for (int row = 1; row < rowCount; row++) {
        long difference = values[row] ^ values[row - 1];
        int isDifferent = (int) ((difference | -difference) >>> 63);
        newIndexes[row] |=
            nulls == null || !(nulls[row] || nulls[row - 1])
                ? isDifferent
                : nulls[row] == nulls[row - 1] ? 0 : 1;
      }
    }

    int[] newStarts = new int[rowCount + 2];
    int runIndex = 0;
    for (int row = 0; row < rowCount; row++) {
      runIndex += newIndexes[row];
      newIndexes[row] = runIndex;
      newStarts[runIndex + 1] = row + 1;
    }
    return new Runs(newIndexes, newStarts);
  }

  /** Returns the first row of the run that contains {@code row}. */
  int getStart(int row) {
    return starts[runIndexes[row]];
  }

  /** Returns the row after the run that contains {@code row}. */
  int getEnd(int row) {
    return starts[runIndexes[row] + 1];
  }
}
