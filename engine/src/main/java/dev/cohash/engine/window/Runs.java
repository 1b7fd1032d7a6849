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
    boolean[] isStart = new boolean[rowCount];
    for (Vector key : keys) {
      LongVector codes = OrderCodes.encodeValues(key, rowCount);
      long[] values = codes.values();
      for (int row = 1; row < rowCount; row++) {
        boolean isNull = codes.isNull(row);
        isStart[row] |=
            isNull != codes.isNull(row - 1) || (!isNull && values[row] != values[row - 1]);
      }
    }
    int[] runIndexes = new int[rowCount];
    int[] starts = new int[rowCount + 2];
    int runIndex = 0;
    for (int row = 0; row < rowCount; row++) {
      runIndex += isStart[row] ? 1 : 0;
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
