package dev.cohash.estimation.statistics;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.math.RoundingMode;

/**
 * The bins in which the nodes count the values of a percentile. Their number depends on the range
 * of the values, but not on the number of rows.
 *
 * @param source over the input of the Aggregate
 * @param precision of the bins of the first round
 * @param min with {@code max}, the columns of the least and the greatest value in a bin
 */
record Histogram(Expression source, Binning binning, int precision, Variable min, Variable max) {
  /** Bins add at most 0.2% to the half-width of an approximate answer. */
  private static final int GROUP_BIT_COUNT = 8;

  /** A single group gets the bins of 32, which more often saves the second round. */
  private static final int SINGLE_GROUP_BIT_COUNT = GROUP_BIT_COUNT + 5;

  /** For a smallest sample, which would otherwise have a bin for nearly every row. */
  private static final int COARSE_GROUP_BIT_COUNT = 5;

  /** {@code range} only positions the bins; values may lie outside it. */
  static Histogram createHistogram(
      Expression source,
      Range range,
      boolean hasKeys,
      boolean isCoarse,
      VariableAllocator variables) {
    DataType type = source.type();
    Binning binning =
        type.kind().isText()
            ? new Binning.Prefix()
            : new Binning.Logarithmic(chooseOrigin(type, range));
    int bitCount = hasKeys ? GROUP_BIT_COUNT : SINGLE_GROUP_BIT_COUNT;
    int coarseBitCount = hasKeys ? COARSE_GROUP_BIT_COUNT : GROUP_BIT_COUNT;
    return new Histogram(
        source,
        binning,
        binning.getInitialPrecision(isCoarse ? coarseBitCount : bitCount),
        variables.createVariable("bin_min", type),
        variables.createVariable("bin_max", type));
  }

  private static Literal chooseOrigin(DataType type, Range range) {
    double nearestToZero = Math.max(range.low(), Math.min(0, range.high()));
    Object origin = ValueEncoding.decodeValue(type, nearestToZero, RoundingMode.HALF_EVEN);
    return new Literal(
        type, origin == null ? ValueEncoding.decodeValue(type, 0, RoundingMode.HALF_EVEN) : origin);
  }

  /** Returns {@code argument} without a cast to double, which preserves the order of numbers. */
  static Expression stripCast(Expression argument) {
    return argument instanceof Call call
            && call.function() == ScalarFunction.CAST
            && call.type().kind() == TypeKind.DOUBLE
            && call.arguments().getFirst().type().kind().isNumber()
        ? call.arguments().getFirst()
        : argument;
  }

  Expression createBin(Expression value, int binPrecision) {
    return binPrecision == Binning.FULL_PRECISION ? value : binning.createBin(value, binPrecision);
  }
}
