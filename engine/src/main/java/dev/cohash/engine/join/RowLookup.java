package dev.cohash.engine.join;

import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;

/** The right side of a join, as a function from a left row to at most one right row. */
public interface RowLookup extends ColumnSource {
  /** Prepares for the current partition. */
  default void openLookup() {}

  /**
   * Sets {@code leftRows} to the left rows that have a match, and writes the index of each one's
   * match in the columns of this lookup to {@code rightRows}. The indexes are valid until the next
   * call.
   */
  void selectMatches(ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows);
}
