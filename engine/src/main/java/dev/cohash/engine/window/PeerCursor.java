package dev.cohash.engine.window;

import dev.cohash.engine.expression.scalar.ValueOrder;
import java.util.List;

/** Moves forward through the peer groups of a {@link StoredPartition}. */
final class PeerCursor {
  private final long rowCount;
  private final List<RowValues> keys;
  private long groupIndex = -1;
  private long start;
  private long end;

  PeerCursor(StoredPartition partition) {
    rowCount = partition.getRowCount();
    keys =
        partition.getOrderBy().stream().map(key -> partition.openValues(key.variable())).toList();
  }

  /** Returns the index of the group of {@code row}. */
  long findGroupIndex(long row) {
    advanceToRow(row);
    return groupIndex;
  }

  long findStart(long row) {
    advanceToRow(row);
    return start;
  }

  long findEnd(long row) {
    advanceToRow(row);
    return end;
  }

  /** Returns the first row of the group at {@code index}, or the nearer end of the partition. */
  long findGroupStart(long index) {
    while (groupIndex < index && start < rowCount) {
      advanceGroup();
    }
    return start;
  }

  private void advanceToRow(long row) {
    while (end <= row) {
      advanceGroup();
    }
  }

  private void advanceGroup() {
    groupIndex++;
    start = end;
    end = keys.isEmpty() ? rowCount : Math.min(rowCount, end + 1);
    while (end < rowCount && isPeerOfPrevious(end)) {
      end++;
    }
  }

  private boolean isPeerOfPrevious(long row) {
    for (RowValues key : keys) {
      if (ValueOrder.compareValues(key.getValue(row - 1), key.getValue(row)) != 0) {
        return false;
      }
    }
    return true;
  }
}
