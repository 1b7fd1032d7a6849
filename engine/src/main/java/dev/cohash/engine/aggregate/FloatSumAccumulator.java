package dev.cohash.engine.aggregate;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import java.util.Arrays;
import java.util.BitSet;

/** SUM of floating-point values, accumulated in double precision. */
final class FloatSumAccumulator implements Accumulator {
  private static final int STRIPE_COUNT = 8;

  private static final int MAX_STRIPED_GROUP_COUNT = 4096;

  /** Shorter chunks are added in row order, as PostgreSQL adds a small table. */
  private static final int MIN_STRIPED_ROW_COUNT = 512;

  private final DataType outputType;
  private final ExecutionLimits limits;
  private final EmptyGroups emptyGroups;

  /** The groups with an input that is NaN or infinite. In any other, such a sum is an overflow. */
  private final BitSet nonFiniteGroups = new BitSet();

  private double[] sums = {};

  /** Further parts of the first {@link #stripedGroupCount} sums. */
  private double[] stripedSums = {};

  private int stripedGroupCount;
  private final Stripes stripes = new Stripes();

  FloatSumAccumulator(DataType outputType, ExecutionLimits limits) {
    this.limits = limits;
    this.outputType = outputType;
    emptyGroups = new EmptyGroups(limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    DoubleVector input = (DoubleVector) arguments.getColumn(0);
    sums = limits.growArray(sums, rows.groupCount());
    emptyGroups.markRows(rows, input.nulls());
    double[] output = sums;
    double[] values = input.values();
    boolean[] nulls = input.nulls();
    int[] groups = rows.getGroups();
    int rowCount = rows.rowCount();
    if (LongValues.containsNonFinite(values, rowCount)) {
      for (int row = 0; row < rowCount; row++) {
        if (!Double.isFinite(values[row]) && !input.isNull(row)) {
          nonFiniteGroups.set(groups[row]);
        }
      }
    }
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        long valueMask = (nulls[row] ? 1 : 0) - 1L;
        output[groups[row]] +=
            Double.longBitsToDouble(Double.doubleToRawLongBits(values[row]) & valueMask);
      }
    } else if (rowCount >= MIN_STRIPED_ROW_COUNT
        && rowCount <= Chunks.CHUNK_SIZE
        && rows.groupCount() <= MAX_STRIPED_GROUP_COUNT) {
      stripedGroupCount = rows.groupCount();
      stripedSums = limits.growArray(stripedSums, (long) stripedGroupCount * STRIPE_COUNT);
      if (stripedGroupCount == 1) {
        stripedSums[0] += sumValues(values, rowCount);
      } else {
        scatterValues(
            values, stripes.assignSlots(groups, STRIPE_COUNT, rowCount), rowCount, stripedSums);
      }
    } else {
      scatterValues(values, groups, rowCount, output);
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    sums = limits.growArray(sums, groupCount);
    for (int index = 0; index < stripedGroupCount * STRIPE_COUNT; index++) {
      sums[index / STRIPE_COUNT] += stripedSums[index];
    }
    clearStripes();
    for (int group = 0; group < groupCount; group++) {
      sums[group] = outputType.kind() == TypeKind.REAL ? (float) sums[group] : sums[group];
      if (!Double.isFinite(sums[group]) && !nonFiniteGroups.get(group)) {
        throw new SqlException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "sum is out of range for type " + outputType);
      }
    }
    return new DoubleVector(sums, emptyGroups.getNulls(groupCount));
  }

  @Override
  public void clearGroups(int groupCount) {
    Arrays.fill(sums, 0, Math.min(groupCount, sums.length), 0);
    emptyGroups.clearGroups();
    nonFiniteGroups.clear();
    clearStripes();
  }

  private void clearStripes() {
    Arrays.fill(stripedSums, 0, stripedGroupCount * STRIPE_COUNT, 0);
    stripedGroupCount = 0;
  }

  private static void scatterValues(double[] values, int[] slots, int rowCount, double[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[slots[row]] += values[row];
    }
  }

  private static double sumValues(double[] values, int rowCount) {
    double sum = 0;
    int row = 0;
    for (; row < rowCount - 3; row += 4) {
      sum += (values[row] + values[row + 1]) + (values[row + 2] + values[row + 3]);
    }
    for (; row < rowCount; row++) {
      sum += values[row];
    }
    return sum;
  }
}
