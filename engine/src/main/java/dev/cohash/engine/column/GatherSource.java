package dev.cohash.engine.column;

import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Columns whose rows can be read without {@link #getColumn}, which is called only if both methods
 * return null.
 */
public interface GatherSource extends ColumnSource {
  /** Returns the copy of a column for a gather of {@code rowCount} rows, if it is worthwhile. */
  @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount);

  /**
   * Returns {@code rows} of a column without a narrow copy, valid until the next call for that
   * column. {@link Chunks#NO_ROW} yields NULL.
   */
  default @Nullable Vector gatherRows(int columnIndex, int[] rows, int rowCount) {
    return null;
  }
}
