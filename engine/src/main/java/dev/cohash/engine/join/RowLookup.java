package dev.cohash.engine.join;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.expression.ColumnSource;

/** The right side of a join, as a function from a left row to at most one right row. */
public interface RowLookup extends ColumnSource {
  /** Prepares for the current partition. */
  default void openLookup() {}

  /**
   * Writes for each left row the index of its match in the columns of this lookup, or {@link
   * Chunks#NO_ROW}. The indexes are valid until the next call. May instead return false, and write
   * nothing, if no row has a match.
   */
  boolean findMatches(ColumnSource left, int rowCount, int[] matches);
}
