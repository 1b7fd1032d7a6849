package dev.cohash.storage;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;

/**
 * Decodes one column into reused arrays: a result is valid until the next call, and must not be
 * modified. Not thread-safe. One reader serves any number of partitions. A checksum mismatch throws
 * a {@code SqlException} with {@code DATA_CORRUPTED}.
 *
 * <p>A low-cardinality text column has one {@code TextDictionary} of distinct entries for all
 * segments and partitions of a store; its identity changes only when it gains entries. Other text
 * comes with a new dictionary per call.
 */
public final class ColumnReader {
  /** Rows stored before the column was added are read as NULL. */
  public ColumnReader(int columnIndex, DataType type) {}

  /** Returns rows {@code [start, start + count)}, deleted ones included. */
  public Vector readRange(TableSnapshot table, int start, int count) {
    throw new UnsupportedOperationException();
  }

  /** Returns the rows at the first {@code count} {@code ordinals}, in any order; -1 gives NULL. */
  public Vector gatherRows(TableSnapshot table, int[] ordinals, int count) {
    throw new UnsupportedOperationException();
  }

  /** Returns bounds of rows {@code [start, start + count)} without decoding them. */
  public ValueBounds readBounds(TableSnapshot table, int start, int count) {
    throw new UnsupportedOperationException();
  }
}
