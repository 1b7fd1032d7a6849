package dev.cohash.engine.column;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/**
 * Some rows of a chunk, as ascending positions for gathers and as flags for the SIMD kernels, which
 * compact a whole vector at once. Each form is derived from the other when it is requested.
 */
public final class RowSelection {
  /** Compacting a row by its flag is about this many times cheaper than gathering one. */
  private static final int FLAG_ADVANTAGE = 6;

  private int[] positions = {};
  private boolean[] flags = {};
  private int wholeRowCount;
  private int rowCount;
  private boolean hasPositions;
  private boolean hasFlags;

  public void selectAll(int count) {
    wholeRowCount = count;
    rowCount = count;
    hasPositions = false;
    hasFlags = false;
  }

  /** Selects those of {@code count} rows whose value is not NULL and lies in {@code [min, max]}. */
  public void selectRange(LongVector column, long min, long max, int count) {
    Kernels kernels = Kernels.getCurrent();
    boolean[] nulls = column.nulls();
    if (Math.max(min, column.min()) > Math.min(max, column.max())) {
      setPositions(count, 0);
    } else if (kernels.prefersFlags() || nulls != null) {
      setFlags(count, kernels.flagLongs(column.values(), nulls, min, max, count, getFlagBuffer()));
    } else {
      setPositions(
          count, kernels.selectRange(column.values(), min, max, count, getPositionBuffer()));
    }
  }

  /** Selects those of {@code count} rows whose value is {@code expected}. */
  public void selectEqual(int[] values, int expected, int count) {
    Kernels kernels = Kernels.getCurrent();
    if (kernels.prefersFlags()) {
      setFlags(count, kernels.flagInts(values, expected, expected, count, getFlagBuffer()));
      return;
    }
    int[] output = getPositionBuffer();
    int selectedCount = 0;
    for (int row = 0; row < count; row++) {
      int bits = values[row] ^ expected;
      output[selectedCount] = row;
      selectedCount += ~(bits | -bits) >>> 31;
    }
    setPositions(count, selectedCount);
  }

  /** Selects the rows whose match is not negative, and moves those matches to the front. */
  public void selectMatches(int[] matches, int count) {
    Kernels kernels = Kernels.getCurrent();
    if (kernels.prefersFlags()) {
      setFlags(count, kernels.flagMatches(matches, count, getFlagBuffer()));
    } else {
      setPositions(count, kernels.compactMatches(matches, count, getPositionBuffer()));
    }
  }

  /** Returns the array to fill before {@link #setPositions}. */
  public int[] getPositionBuffer() {
    positions = positions.length == 0 ? new int[CHUNK_SIZE] : positions;
    return positions;
  }

  /** Returns the array to fill before {@link #setFlags}. */
  public boolean[] getFlagBuffer() {
    flags = flags.length == 0 ? new boolean[CHUNK_SIZE] : flags;
    return flags;
  }

  /** Selects the rows in the position buffer, which need not be filled if they are all. */
  public void setPositions(int wholeCount, int selectedCount) {
    selectAll(wholeCount);
    rowCount = selectedCount;
    hasPositions = selectedCount < wholeCount;
  }

  /** Selects the {@code selectedCount} rows that are set in the flag buffer. */
  public void setFlags(int wholeCount, int selectedCount) {
    selectAll(wholeCount);
    rowCount = selectedCount;
    hasFlags = true;
  }

  public int getWholeRowCount() {
    return wholeRowCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean isWhole() {
    return rowCount == wholeRowCount;
  }

  /** Returns whether at least one row in {@code divisor} is selected. */
  public boolean hasShare(int divisor) {
    return rowCount * divisor >= wholeRowCount;
  }

  /** Keeps the selected rows at {@code selection}, which are fewer than all. */
  public void retainRows(int[] selection, int retainedCount) {
    if (isWhole()) {
      System.arraycopy(selection, 0, getPositionBuffer(), 0, retainedCount);
    } else {
      Chunks.gatherInts(getPositions(), selection, retainedCount, getPositionBuffer());
    }
    setPositions(wholeRowCount, retainedCount);
  }

  /** Keeps those of the selected rows that {@code retained} selects among them. */
  public void retainRows(RowSelection retained) {
    if (retained.hasFlags && isWhole()) {
      System.arraycopy(retained.flags, 0, getFlagBuffer(), 0, wholeRowCount);
      setFlags(wholeRowCount, retained.rowCount);
    } else if (retained.hasFlags && compactsByFlags()) {
      Kernels.getCurrent().expandFlags(retained.flags, wholeRowCount, flags);
      setFlags(wholeRowCount, retained.rowCount);
    } else {
      retainRows(retained.getPositions(), retained.rowCount);
    }
  }

  public int[] getPositions() {
    int[] output = getPositionBuffer();
    if (!hasPositions && hasFlags) {
      Kernels.getCurrent().selectFlags(flags, wholeRowCount, output);
    } else if (!hasPositions) {
      Chunks.fillSequence(0, rowCount, output);
    }
    hasPositions = true;
    return output;
  }

  public boolean[] getFlags() {
    boolean[] output = getFlagBuffer();
    if (!hasFlags) {
      Arrays.fill(output, 0, wholeRowCount, isWhole());
      for (int row = 0, end = isWhole() ? 0 : rowCount; row < end; row++) {
        output[positions[row]] = true;
      }
      hasFlags = true;
    }
    return output;
  }

  /** Copies the selected rows. {@code output} may be {@code values}, and has room for all rows. */
  public void compactInts(int[] values, int[] output) {
    if (compactsByFlags()) {
      Kernels.getCurrent().compactInts(values, flags, wholeRowCount, output);
    } else {
      Chunks.gatherInts(values, getPositions(), rowCount, output);
    }
  }

  /** Copies the selected ones of the rows from {@code values[start]} on. */
  public void copyInts(int[] values, int start, int[] output) {
    if (isWhole() || (compactsByFlags() && hasShare(FLAG_ADVANTAGE))) {
      System.arraycopy(values, start, output, 0, wholeRowCount);
      if (!isWhole()) {
        compactInts(output, output);
      }
    } else {
      Chunks.addToInts(getPositions(), start, rowCount, output);
      Chunks.gatherInts(values, output, rowCount, output);
    }
  }

  /** Returns whether the kernels that take {@link #getFlags} are faster than gathers. */
  boolean compactsByFlags() {
    return hasFlags
        && (!hasPositions || hasShare(FLAG_ADVANTAGE))
        && Kernels.getCurrent().prefersFlags();
  }
}
