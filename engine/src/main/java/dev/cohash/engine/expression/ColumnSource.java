package dev.cohash.engine.expression;

import dev.cohash.common.vector.Vector;

/** The input columns of one batch. A column is requested only if an expression needs it. */
@FunctionalInterface
public interface ColumnSource {
  /** Returns the column at {@code columnIndex} of the layout that was compiled against. */
  Vector getColumn(int columnIndex);
}
