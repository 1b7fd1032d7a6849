package dev.cohash.engine.column;

import org.jspecify.annotations.Nullable;

/** Columns that may have a narrow copy, from which chosen rows are faster to read. */
public interface GatherSource extends ColumnSource {
  /** Returns the copy of a column for a gather of {@code rowCount} rows, if it is worthwhile. */
  @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount);
}
