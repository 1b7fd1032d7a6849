package dev.cohash.engine.aggregate;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;

/** The state of one aggregate call for all groups. Not thread-safe. */
interface Accumulator {
  void addRows(GroupedRows rows, ColumnSource arguments);

  /** Returns the result by group, valid until the state changes. Called once per input. */
  Vector computeResults(int groupCount);

  /** Restores the initial state; no group at or above {@code groupCount} has been used. */
  void clearGroups(int groupCount);
}
