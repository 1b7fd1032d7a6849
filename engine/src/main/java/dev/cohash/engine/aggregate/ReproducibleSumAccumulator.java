package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.ColumnSource;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A floating-point sum that is rounded once, at the end, and so does not depend on the order of its
 * rows. The exact sum of a group is {@code high + low + remainder}. The boxed remainder takes only
 * what 106 bits cannot hold, and the non-finite values.
 */
final class ReproducibleSumAccumulator implements Accumulator {
  private final boolean isReal;
  private final ExecutionLimits limits;
  private final EmptyGroups emptyGroups;
  private final BoxedGroups remainders;
  private double[] highs = {};
  private double[] lows = {};

  ReproducibleSumAccumulator(DataType outputType, ExecutionLimits limits) {
    this.limits = limits;
    isReal = outputType.kind() == TypeKind.REAL;
    emptyGroups = new EmptyGroups(limits);
    remainders = new BoxedGroups(ReproducibleSumAccumulator::addRemainders, limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    DoubleVector input = (DoubleVector) arguments.getColumn(0);
    reserveGroups(rows.groupCount());
    emptyGroups.markRows(rows, input.nulls());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (!input.isNull(row)) {
        addValue(rows.getGroups()[row], input.values()[row]);
      }
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    reserveGroups(groupCount);
    for (int group = 0; group < groupCount; group++) {
      double sum =
          switch (remainders.getState(group)) {
            case null -> highs[group] + lows[group];
            case BigDecimal remainder ->
                remainder
                    .add(new BigDecimal(highs[group]))
                    .add(new BigDecimal(lows[group]))
                    .doubleValue();
            case Object nonFinite -> (Double) nonFinite;
          };
      highs[group] = isReal ? (float) sum : sum;
    }
    return new DoubleVector(highs, emptyGroups.getNulls(groupCount));
  }

  @Override
  public void clearGroups(int groupCount) {
    Arrays.fill(highs, 0, Math.min(groupCount, highs.length), 0);
    Arrays.fill(lows, 0, Math.min(groupCount, lows.length), 0);
    emptyGroups.clearGroups();
    remainders.clearGroups();
  }

  private void reserveGroups(int groupCount) {
    highs = limits.growArray(highs, groupCount);
    lows = limits.growArray(lows, groupCount);
  }

  private void addValue(int group, double value) {
    double high = highs[group] + value;
    double carry = computeRoundingError(highs[group], value, high);
    double low = lows[group] + carry;
    double residue = computeRoundingError(lows[group], carry, low);
    if (residue == 0) {
      highs[group] = high;
      lows[group] = low;
    } else {
      remainders.addValue(group, Double.isFinite(value) ? new BigDecimal(value) : (Object) value);
    }
  }

  /** Knuth's TwoSum: returns exactly {@code left + right - sum}, or NaN after an overflow. */
  private static double computeRoundingError(double left, double right, double sum) {
    double rightPart = sum - left;
    return (left - (sum - rightPart)) + (right - rightPart);
  }

  /** A non-finite operand, which is a {@code Double}, absorbs a finite one. */
  private static Object addRemainders(@Nullable Object state, Object value) {
    return switch (state) {
      case null -> value;
      case BigDecimal finite -> value instanceof BigDecimal other ? finite.add(other) : value;
      default -> value instanceof Double other ? (Double) state + other : state;
    };
  }
}
