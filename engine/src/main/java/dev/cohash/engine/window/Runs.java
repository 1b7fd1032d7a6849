package dev.cohash.engine.window;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.sort.OrderCodes;
import java.util.List;

/**
 * Divides sorted rows into runs of equal keys.
 *
 * @param runIndexes by row
 * @param starts the first row of each run, followed by the row count
 */
record Runs(int[] runIndexes, int[] starts) {
  static Runs findRuns(List<Vector> keys, int rowCount) {
    // At first 1 in the rows that start a run; a branch on that would be mispredicted.
    int[] runIndexes = new int[rowCount];
    for (Vector key : keys) {
      LongVector codes =
          key instanceof LongVector longs ? longs : OrderCodes.encodeValues(key, rowCount);
      long[] values = codes.values();
      boolean[] nulls = codes.nulls();
      for (int row = 1; row < rowCount; row++) {
        long difference = values[row] ^ values[row - 1];
        int isDifferent = (int) ((difference | -difference) >>> 63);
        runIndexes[row] |=
            nulls == null || !(nulls[row] || nulls[row - 1])
                ? isDifferent
                : nulls[row] == nulls[row - 1] ? 0 : 1;
      }
    }

    int[] starts = new int[rowCount + 2];
    int runIndex = 0;
    for (int row = 0; row < rowCount; row++) {
      runIndex += runIndexes[row];
      runIndexes[row] = runIndex;
      starts[runIndex + 1] = row + 1;
    }
    return new Runs(runIndexes, starts);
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
