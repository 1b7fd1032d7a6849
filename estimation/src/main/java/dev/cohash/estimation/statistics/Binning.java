package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCast;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.stream.IntStream;

/**
 * Maps values to the bins of a {@link Histogram}. A bin is an interval of values, and each bin of a
 * greater precision lies within one bin of a smaller precision.
 */
sealed interface Binning {
  /** The precision at which each value is its own bin. */
  int FULL_PRECISION = Integer.MAX_VALUE;

  DataType getBinType();

  Expression createBin(Expression value, int precision);

  /**
   * Returns a precision that divides each bin into about 2^{@code bitCount} bins.
   *
   * @param ends the least and the greatest value of each bin of {@code precision} to divide
   */
  int refinePrecision(int precision, int bitCount, Batch ends);

  /** Returns the precision of a first round with about 2^{@code bitCount} bins. */
  int getInitialPrecision(int bitCount);

  /** A bin is at most 2^-precision times as wide as its distance from {@code origin}. */
  record Logarithmic(Literal origin) implements Binning {
    @Override
    public DataType getBinType() {
      return DataType.BIGINT;
    }

    @Override
    public Expression createBin(Expression value, int precision) {
      return Call.createCall(
          getBinType(), ScalarFunction.HISTOGRAM_BIN, value, origin, createBigint(precision));
    }

    @Override
    public int refinePrecision(int precision, int bitCount, Batch ends) {
      return precision + bitCount < Double.PRECISION - 1 ? precision + bitCount : FULL_PRECISION;
    }

    @Override
    public int getInitialPrecision(int bitCount) {
      return bitCount;
    }
  }

  /** A bin of text is its first {@code precision} characters. */
  record Prefix() implements Binning {
    /** Of letters and digits. */
    private static final int BITS_PER_CHARACTER = 6;

    @Override
    public DataType getBinType() {
      return DataType.TEXT;
    }

    @Override
    public Expression createBin(Expression value, int precision) {
      return Call.createCall(
          getBinType(),
          ScalarFunction.LEFT,
          createCast(value, DataType.TEXT),
          new Literal(DataType.INTEGER, (long) precision));
    }

    /** Skips the characters that divide no bin. */
    @Override
    public int refinePrecision(int precision, int bitCount, Batch ends) {
      int commonLength =
          IntStream.range(0, ends.rowCount())
              .map(row -> countCommonCharacters(ends, row))
              .min()
              .orElseThrow();
      return Math.max(precision, commonLength) + getInitialPrecision(bitCount);
    }

    @Override
    public int getInitialPrecision(int bitCount) {
      return Math.ceilDiv(bitCount, BITS_PER_CHARACTER);
    }

    private static int countCommonCharacters(Batch ends, int row) {
      String prefix =
          Strings.commonPrefix(
              (String) requireNonNull(ends.getValue(row, 0)),
              (String) requireNonNull(ends.getValue(row, 1)));
      return prefix.codePointCount(0, prefix.length());
    }
  }
}
