package dev.cohash.engine.column;

import java.util.stream.IntStream;

/** The unit of vectorized work, and kernels over row indexes. */
public final class Chunks {
  /** The maximum row count of a chunk: a few columns of longs fit the L1 cache. */
  public static final int CHUNK_SIZE = 1024;

  /** In an array of row indexes: no row. */
  public static final int NO_ROW = -1;

  private static final int[] SEQUENCE = IntStream.range(0, CHUNK_SIZE).toArray();

  private Chunks() {}

  /** Sets {@code output[i] = start + i} for at most {@link #CHUNK_SIZE} rows. */
  public static void fillSequence(int start, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = SEQUENCE[row] + start;
    }
  }

  /**
   * Sets {@code output[i] = values[indexes[i]]}. {@code output} may be {@code indexes}, or {@code
   * values} if the indexes ascend.
   */
  public static void gatherInts(int[] values, int[] indexes, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[indexes[row]];
    }
  }

  /** Selects the rows whose match is not {@link #NO_ROW}, and returns their count. */
  public static int selectMatchedRows(int[] matches, int rowCount, int[] selection) {
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[selectedCount] = row;
      selectedCount += ~matches[row] >>> 31;
    }
    return selectedCount;
  }

  /** Selects the rows whose match is {@link #NO_ROW}, and returns their count. */
  public static int selectUnmatchedRows(int[] matches, int rowCount, int[] selection) {
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      selection[selectedCount] = row;
      selectedCount += matches[row] >>> 31;
    }
    return selectedCount;
  }

  public static boolean hasUnmatchedRow(int[] matches, int rowCount) {
    int signBits = 0;
    for (int row = 0; row < rowCount; row++) {
      signBits |= matches[row];
    }
    return signBits < 0;
  }
}
