package dev.cohash.engine.expression;

/** Evaluates a condition over successive batches, reusing its buffers. Not thread-safe. */
public interface RowPredicate {
  /**
   * Writes to {@code selection}, whose length is at least {@code rowCount}, the ascending indexes
   * of the rows for which the condition is true; returns their count.
   */
  int selectRows(ColumnSource source, int rowCount, int[] selection);
}
