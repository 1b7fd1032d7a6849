package dev.cohash.engine.aggregate;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;

/** COUNT of rows, or of the non-NULL values of an argument. */
final class CountAccumulator implements AdditiveAccumulator {
  private final boolean hasArgument;
  private final ExecutionLimits limits;
  private final GroupSums counts;
  private long[] increments = {};
  private long totalRowCount;

  CountAccumulator(boolean hasArgument, ExecutionLimits limits) {
    this.hasArgument = hasArgument;
    this.limits = limits;
    counts = new GroupSums(limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    int rowCount = rows.rowCount();
    totalRowCount += rowCount;
    boolean[] nulls = hasArgument ? arguments.getColumn(0).nulls() : null;
    if (nulls == null) {
      counts.addValues(rows, null, 1);
      return;
    }
    long[] values = limits.growArray(increments, rowCount);
    increments = values;
    Kernels.getCurrent().widenFlags(nulls, rowCount, values);
    for (int row = 0; row < rowCount; row++) {
      values[row] ^= 1;
    }
    counts.addValues(rows, values, 1);
  }

  @Override
  public void addPartialResults(GroupedRows rows, LongVector results) {
    totalRowCount += Kernels.getCurrent().sumLongs(results.values(), 0, rows.rowCount());
    counts.addValues(rows, results.values(), results.max());
  }

  @Override
  public Vector computeResults(int groupCount) {
    return new LongVector(counts.getSums(groupCount), null, 0, totalRowCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    counts.clearGroups(groupCount);
    totalRowCount = 0;
  }
}
