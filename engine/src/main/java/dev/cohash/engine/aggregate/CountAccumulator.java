package dev.cohash.engine.aggregate;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ColumnSource;
import java.util.Arrays;

/** COUNT of rows, or of the non-NULL values of an argument. */
final class CountAccumulator implements Accumulator {
  private final boolean hasArgument;
  private final ExecutionLimits limits;
  private long[] counts = {};
  private long totalRowCount;

  CountAccumulator(boolean hasArgument, ExecutionLimits limits) {
    this.hasArgument = hasArgument;
    this.limits = limits;
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    counts = limits.growArray(counts, rows.groupCount());
    long[] output = counts;
    int[] groups = rows.groups();
    int rowCount = rows.rowCount();
    totalRowCount += rowCount;
    boolean[] nulls = hasArgument ? arguments.getColumn(0).nulls() : null;
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        output[groups[row]] += nulls[row] ? 0 : 1;
      }
    } else if (rows.groupCount() == 1) {
      output[0] += rowCount;
    } else {
      for (int row = 0; row < rowCount; row++) {
        output[groups[row]]++;
      }
    }
  }

  @Override
  public void mergeGroups(Accumulator other, GroupedRows mapping) {
    LongVector partialCounts = (LongVector) other.computeResults(mapping.rowCount());
    counts = limits.growArray(counts, mapping.groupCount());
    totalRowCount += partialCounts.max();
    for (int row = 0; row < mapping.rowCount(); row++) {
      counts[mapping.groups()[row]] += partialCounts.values()[row];
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    counts = limits.growArray(counts, groupCount);
    return new LongVector(counts, null, 0, totalRowCount);
  }

  @Override
  public void clearGroups(int groupCount) {
    Arrays.fill(counts, 0, Math.min(groupCount, counts.length), 0);
    totalRowCount = 0;
  }
}
