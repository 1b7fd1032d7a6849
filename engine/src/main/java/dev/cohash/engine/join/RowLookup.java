package dev.cohash.engine.join;

import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;
import org.jspecify.annotations.Nullable;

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

  /** Returns the only key by the index of a match, if those indexes are a denser form of it. */
  default long @Nullable [] findSparseKeys() {
    return null;
  }

  /** Returns whether the chunks of a text key share a dictionary here, as the left ones do not. */
  default boolean encodesTextKeys() {
    return false;
  }
}
