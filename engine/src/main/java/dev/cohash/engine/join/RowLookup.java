package dev.cohash.engine.join;

import dev.cohash.engine.expression.ColumnSource;

/** The right side of a join, as a function from a left row to at most one right row. */
public interface RowLookup extends ColumnSource {
  /** Prepares for the current partition. */
  default void openLookup() {}

  /**
   * Returns how many left rows have a match. Writes those rows to {@code leftRows}, unless they are
   * all, and the index of each one's match in the columns of this lookup to {@code rightRows}. The
   * indexes are valid until the next call.
   */
  int selectMatches(ColumnSource left, int rowCount, int[] leftRows, int[] rightRows);
}
