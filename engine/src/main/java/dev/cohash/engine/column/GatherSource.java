package dev.cohash.engine.column;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.ColumnSource;

/** Columns that have a faster way to read chosen rows than gathering them from a vector. */
public interface GatherSource extends ColumnSource {
  /** Returns what {@code buffer.gatherRows(getColumn(columnIndex), rows, rowCount)} would. */
  Vector gatherColumn(int columnIndex, int[] rows, int rowCount, GatherBuffer buffer);
}
