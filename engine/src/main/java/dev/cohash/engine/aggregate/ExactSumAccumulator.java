package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.decimal.SplitSums;
import dev.cohash.engine.kernel.Kernels;
import java.math.BigDecimal;

/**
 * SUM of integers, numerics and intervals, exact at any magnitude. Each group has a 64-bit sum,
 * unchecked while the input bounds prove that it cannot overflow, and a boxed remainder that takes
 * overflowing sums and boxed input.
 */
final class ExactSumAccumulator implements AdditiveAccumulator {
  private static final double MAX_UNCHECKED_MAGNITUDE = 0x1p62;

  /** The sum of 2^26 such values is unchecked. */
  private static final double MAX_UNMEASURED_MAGNITUDE = 0x1p36;

  private final DataType inputType;
  private final DataType outputType;
  private final ExecutionLimits limits;
  private final EmptyGroups emptyGroups;
  private final BoxedGroups remainders;
  private final ColumnAppender boxedResults;
  private final GroupSums sums;
  private final SplitSums splitSums;
  private long[] nonNullValues = {};

  /** Bounds the absolute value of every element of {@link #sums}. */
  private double maxMagnitude;

  ExactSumAccumulator(DataType inputType, DataType outputType, ExecutionLimits limits) {
    this.inputType = inputType;
    this.outputType = outputType;
    this.limits = limits;
    sums = new GroupSums(limits);
    splitSums = new SplitSums(limits);
    emptyGroups = new EmptyGroups(limits);
    remainders = new BoxedGroups(BoxedSums::addValues, limits);
    boxedResults = new ColumnAppender(outputType, limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    addVector(rows, arguments.getColumn(0), inputType);
  }

  @Override
  public void addPartialResults(GroupedRows rows, LongVector results) {
    addVector(rows, results, inputType);
  }

  @Override
  public Vector computeResults(int groupCount) {
    long[] results = sums.getSums(groupCount);
    boolean[] nulls = emptyGroups.getNulls(groupCount);
    if (remainders.isEmpty() && splitSums.isEmpty() && hasInputScale(outputType)) {
      return maxMagnitude < MAX_UNCHECKED_MAGNITUDE
          ? new LongVector(results, nulls, -2 * (long) maxMagnitude, 2 * (long) maxMagnitude)
          : new LongVector(results, nulls);
    }
    boxedResults.clearRows();
    for (int group = 0; group < groupCount; group++) {
      Object narrowSum = nulls != null && nulls[group] ? null : boxSum(results[group]);
      Object sum = BoxedSums.addValues(narrowSum, remainders.getState(group));
      boxedResults.appendValue(
          BoxedSums.convertSum(BoxedSums.addValues(sum, splitSums.getSum(group)), outputType));
    }
    return boxedResults.getVector();
  }

  @Override
  public void clearGroups(int groupCount) {
    sums.clearGroups(groupCount);
    maxMagnitude = 0;
    emptyGroups.clearGroups();
    remainders.clearGroups();
    splitSums.clearGroups();
  }

  private boolean hasInputScale(DataType type) {
    return type.hasLongEncoding() && type.scale() == inputType.scale();
  }

  private void addVector(GroupedRows rows, Vector vector, DataType type) {
    if (!(vector instanceof LongVector longs) || !hasInputScale(type)) {
      if (vector instanceof ObjectVector objects
          && objects.findUnboxed() != null
          && type.kind().isNumber()) {
        splitSums.addRows(objects, rows.getGroups(), rows.rowCount(), rows.groupCount());
      } else {
        remainders.addRows(rows, vector, type);
      }
      emptyGroups.skipRows(rows);
      return;
    }

    if (Chunks.areAllNull(longs, rows.rowCount())) {
      emptyGroups.skipRows(rows);
      return;
    }
    emptyGroups.markRows(rows, longs.nulls());
    long[] values = longs.values();
    if (longs.nulls() != null) {
      nonNullValues = limits.growArray(nonNullValues, rows.rowCount());
      Kernels.getCurrent()
          .packField(values, longs.nulls(), 0, 0, 0, 0, rows.rowCount(), nonNullValues);
      values = nonNullValues;
    }
    LongVector bounded =
        boundValues(
            new LongVector(values, null, Math.min(longs.min(), 0), Math.max(longs.max(), 0)), rows);
    maxMagnitude += LongValues.getMaxMagnitude(bounded) * rows.rowCount();
    if (maxMagnitude < MAX_UNCHECKED_MAGNITUDE) {
      sums.addValues(rows, values, Math.max(Math.abs(bounded.min()), Math.abs(bounded.max())));
    } else {
      addChecked(rows, values);
    }
  }

  /**
   * Measures the values if their declared bounds would soon need checked additions. With heavy
   * tails, the bound of a product of columns exceeds its values by orders of magnitude.
   */
  private LongVector boundValues(LongVector values, GroupedRows rows) {
    return LongValues.getMaxMagnitude(values) > MAX_UNMEASURED_MAGNITUDE
            && maxMagnitude < MAX_UNCHECKED_MAGNITUDE
        ? LongValues.tightenBounds(values, rows.rowCount())
        : values;
  }

  private void addChecked(GroupedRows rows, long[] values) {
    long[] output = sums.getSums(rows.groupCount());
    int[] groups = rows.getGroups();
    for (int row = 0; row < rows.rowCount(); row++) {
      long value = values[row];
      int group = groups[row];
      long previous = output[group];
      long sum = previous + value;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        remainders.addValue(group, boxSum(previous));
        sum = value;
      }
      output[group] = sum;
    }
  }

  private BigDecimal boxSum(long sum) {
    return BigDecimal.valueOf(sum, inputType.scale());
  }
}
