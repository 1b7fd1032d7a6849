package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk, sorted by group, so that the sums of a group stay in registers. The calls of
 * an aggregation share one sort.
 */
final class GroupOrder {
  static final int MIN_ROWS_PER_GROUP = 16;

  private @Nullable GroupedRows sortedChunk;
  private boolean isSorted;
  private int[] order = {};
  private int[] starts = {};
  private int firstGroup;
  private int lastGroup;

  /** Returns false unless the groups lie in a short range, as those of successive days do. */
  @SuppressWarnings("ReferenceEquality") // Each chunk has its own instance.
  boolean sortRows(GroupedRows rows) {
    if (rows != sortedChunk) {
      sortedChunk = rows;
      Kernels.Bounds range =
          Kernels.getCurrent().computeIntBounds(rows.getGroups(), rows.rowCount());
      firstGroup = (int) range.min();
      lastGroup = (int) range.max();
      isSorted = lastGroup - firstGroup < rows.rowCount() / MIN_ROWS_PER_GROUP;
      if (isSorted && firstGroup < lastGroup) {
        distributeRows(rows.getGroups(), rows.rowCount());
      } else {
        starts = new int[] {0, rows.rowCount()};
      }
    }
    return isSorted;
  }

  int getFirstGroup() {
    return firstGroup;
  }

  int getLastGroup() {
    return lastGroup;
  }

  /** Returns the first position of {@code group}; that of the next group is its end. */
  int getStart(int group) {
    return starts[group - firstGroup];
  }

  /** Copies {@code values} in sorted order, with 0 for NULL. */
  void gatherValues(double[] values, boolean @Nullable [] nulls, double[] output) {
    int rowCount = getStart(lastGroup + 1);
    int[] rows = firstGroup == lastGroup ? null : order;
    if (nulls != null) {
      for (int position = 0; position < rowCount; position++) {
        int row = rows == null ? position : rows[position];
        output[position] =
            Double.longBitsToDouble(
                Double.doubleToRawLongBits(values[row]) & ((nulls[row] ? 1 : 0) - 1));
      }
    } else if (rows == null) {
      System.arraycopy(values, 0, output, 0, rowCount);
    } else {
      for (int position = 0; position < rowCount; position++) {
        output[position] = values[rows[position]];
      }
    }
  }

  private void distributeRows(int[] groups, int rowCount) {
    order = order.length == 0 ? new int[Chunks.CHUNK_SIZE] : order;
    int[] output = order;
    int[] positions = new int[lastGroup - firstGroup + 2];
    int first = firstGroup;
    for (int row = 0; row < rowCount; row++) {
      positions[groups[row] - first]++;
    }
    for (int index = 1; index < positions.length; index++) {
      positions[index] += positions[index - 1];
    }
    for (int row = rowCount - 1; row >= 0; row--) {
      output[--positions[groups[row] - first]] = row;
    }
    starts = positions;
  }
}
