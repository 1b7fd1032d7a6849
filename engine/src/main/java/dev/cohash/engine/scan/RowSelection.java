package dev.cohash.engine.scan;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/**
 * The retained rows of a chunk, as ascending positions for gathers and as flags for the kernels
 * that select while they unpack. Each form is derived from the other when it is requested.
 */
final class RowSelection {
  private final int[] positions = new int[CHUNK_SIZE];
  private boolean[] flags = {};
  private int wholeRowCount;
  private int rowCount;
  private boolean hasPositions;
  private boolean hasFlags;

  void selectAll(int count) {
    wholeRowCount = count;
    rowCount = count;
    hasPositions = false;
    hasFlags = false;
  }

  int getWholeRowCount() {
    return wholeRowCount;
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isWhole() {
    return rowCount == wholeRowCount;
  }

  /** Returns whether at least one row in {@code divisor} is retained. */
  boolean hasShare(int divisor) {
    return rowCount * divisor >= wholeRowCount;
  }

  /** Keeps the retained rows at {@code selection}, which are fewer than all. */
  void retainRows(int[] selection, int retainedCount) {
    if (isWhole()) {
      System.arraycopy(selection, 0, positions, 0, retainedCount);
    } else {
      Chunks.gatherInts(getPositions(), selection, retainedCount, positions);
    }
    rowCount = retainedCount;
    hasPositions = true;
    hasFlags = false;
  }

  /** Records that the caller has cleared all but {@code retainedCount} of {@link #getFlags}. */
  void retainFlaggedRows(int retainedCount) {
    hasPositions &= retainedCount == rowCount;
    rowCount = retainedCount;
  }

  /** Valid only if some rows were discarded. */
  int[] getPositions() {
    if (!hasPositions && hasFlags) {
      Kernels.getCurrent().selectFlags(flags, wholeRowCount, positions);
      hasPositions = true;
    }
    return positions;
  }

  boolean[] getFlags() {
    if (!hasFlags) {
      boolean[] output = flags.length == 0 ? new boolean[CHUNK_SIZE] : flags;
      flags = output;
      Arrays.fill(output, 0, wholeRowCount, isWhole());
      for (int row = 0, end = isWhole() ? 0 : rowCount; row < end; row++) {
        output[positions[row]] = true;
      }
      hasFlags = true;
    }
    return flags;
  }
}
