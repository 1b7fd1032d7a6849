package dev.cohash.engine.expression;

import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;

/** Evaluates a condition over successive chunks, reusing its buffers. Not thread-safe. */
public interface RowPredicate {
  /** Sets {@code selection} to the rows for which the condition is true. */
  void selectRows(ColumnSource source, int rowCount, RowSelection selection);
}
