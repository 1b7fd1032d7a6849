package dev.cohash.engine.decimal;

import static dev.cohash.engine.decimal.SplitDecimals.BASE;

import java.math.BigDecimal;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The power and the exponential of numerics in double-double arithmetic. Like {@link
 * SplitLogarithm}, it declines a value whose last digit its error could change.
 */
public final class SplitPower {
  /** Bounds the relative error of {@link #computeExponential}, which is that of its cubic term. */
  private static final double MAX_EXPONENTIAL_ERROR = 1e-24;

  /** Bounds the relative error of an operand that is converted from its limbs. */
  private static final double MAX_OPERAND_ERROR = 1e-30;

  /** The logarithm of a result that, times {@code BASE}, is still an exact double. */
  private static final double MAX_LOGARITHM = 9.1;

  /** The logarithm of a result whose scale would exceed that of the limbs. */
  private static final double MIN_LOGARITHM = -21;

  /** Bounds the error of the estimate from which {@link NumericMath} takes the scale. */
  private static final double MAX_WEIGHT_ERROR = 1e-6;

  private static final double LOG10_OF_E = Math.log10(Math.E);
  private static final int STEP_BIT_COUNT = 8;
  private static final int STEP_COUNT = 1 << STEP_BIT_COUNT;
  private static final DD STEP_LOGARITHM =
      SplitLogarithm.sumSeries(DD.fromQuotient(1, 3)).scalb(-STEP_BIT_COUNT);

  /** The powers of 2 from 1 to 2, in {@link #STEP_COUNT} steps of the exponent. */
  private static final DD[] STEP_POWERS =
      IntStream.range(0, STEP_COUNT)
          .mapToObj(step -> sumSeries(STEP_LOGARITHM.multiply(step)))
          .toArray(DD[]::new);

  private static final DD HIGH_UNIT = DD.of((double) BASE).reciprocal();

  private SplitPower() {}

  /**
   * Writes the powers to {@code results}, and returns false if one does not fit.
   *
   * @param bases null for the exponential
   * @param fallback computes a declined row; it returns null for one that is NULL or fails
   */
  public static boolean computeRows(
      @Nullable SplitDecimals bases,
      SplitDecimals exponents,
      boolean @Nullable [] nulls,
      SplitDecimals results,
      IntFunction<@Nullable Object> fallback) {
    results.reserveRows(exponents.rowCount);
    for (int row = 0; row < exponents.rowCount; row++) {
      if (nulls != null && nulls[row]) {
        results.clearRow(row);
      } else if (!computeRow(bases, exponents, row, results)) {
        results.clearRow(row);
        if (fallback.apply(row) instanceof BigDecimal value && !results.setRow(row, value)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the power, or the exponential if {@code base} is null; or null if it is declined. */
  static @Nullable BigDecimal findPower(@Nullable BigDecimal base, BigDecimal exponent) {
    SplitDecimals bases = createRow();
    SplitDecimals exponents = createRow();
    SplitDecimals result = createRow();
    return (base == null || bases.setRow(0, base))
            && exponents.setRow(0, exponent)
            && computeRow(base == null ? null : bases, exponents, 0, result)
        ? result.boxRow(0)
        : null;
  }

  private static SplitDecimals createRow() {
    SplitDecimals row = new SplitDecimals();
    row.reserveRows(1);
    return row;
  }

  /** Applies the scale rules of {@link NumericMath}, unless its estimate could differ. */
  private static boolean computeRow(
      @Nullable SplitDecimals bases, SplitDecimals exponents, int row, SplitDecimals results) {
    DD exponent = convertRow(exponents, row);
    DD logarithm = exponent;
    double baseLogarithm = 1;
    if (bases != null) {
      DD base = convertRow(bases, row);
      if (bases.wholes[row] < 0 || base.hi() == 0) {
        return false;
      }
      logarithm = SplitLogarithm.computeScaled(base, 0);
      baseLogarithm = logarithm.hi();
      logarithm = multiplyValues(logarithm, exponent.hi(), exponent.lo());
    }
    double weight = logarithm.hi() * LOG10_OF_E;
    if (!(logarithm.hi() > MIN_LOGARITHM && logarithm.hi() < MAX_LOGARITHM)
        || Math.abs(exponent.hi()) > 1e4
        || (Math.abs(weight) > 0.5 && Math.abs(weight - Math.rint(weight)) < MAX_WEIGHT_ERROR)) {
      return false;
    }
    int baseScale = bases == null ? 0 : bases.scales[row];
    boolean isIntegerPower = bases != null && (exponents.highs[row] | exponents.lows[row]) == 0;
    int scale =
        isIntegerPower
            ? Math.max(NumericMath.MIN_SIGNIFICANT_DIGITS, baseScale)
            : Math.max(
                NumericMath.MIN_SIGNIFICANT_DIGITS - (int) weight,
                Math.max(baseScale, exponents.scales[row]));
    DD power = computeExponential(logarithm);
    double relativeError =
        MAX_EXPONENTIAL_ERROR
            + (Math.abs(exponent.hi()) + 1)
                * ((bases == null ? 0 : SplitLogarithm.MAX_ERROR)
                    + (Math.abs(baseLogarithm) + 1) * MAX_OPERAND_ERROR);
    return SplitLogarithm.roundRow(power, relativeError * power.hi() + 1e-27, scale, results, row);
  }

  private static DD convertRow(SplitDecimals values, int row) {
    DD fraction = multiplyValues(HIGH_UNIT, (double) values.lows[row], 0);
    fraction =
        multiplyValues(fraction.add((double) values.highs[row]), HIGH_UNIT.hi(), HIGH_UNIT.lo());
    return fraction.add((double) values.wholes[row]);
  }

  /** Subtracts the nearest step, which leaves a magnitude below 0.0014. */
  private static DD computeExponential(DD value) {
    double step = Math.rint(value.hi() / STEP_LOGARITHM.hi());
    DD rest = value.subtract(multiplyValues(STEP_LOGARITHM, step, 0));
    double x = rest.hi();
    double tail =
        x * x * x * (1.0 / 6 + x * (1.0 / 24 + x * (1.0 / 120 + x * (1.0 / 720 + x / 5040))));
    DD series = multiplyValues(rest, x / 2, rest.lo() / 2).add(tail).add(rest).add(1);
    DD stepPower = STEP_POWERS[(int) step & (STEP_COUNT - 1)];
    double factor = Math.scalb(1.0, (int) step >> STEP_BIT_COUNT);
    return multiplyValues(series, stepPower.hi() * factor, stepPower.lo() * factor);
  }

  private static DD multiplyValues(DD left, double high, double low) {
    double product = left.hi() * high;
    return DD.ofSum(
        product, Math.fma(left.hi(), high, -product) + (left.hi() * low + left.lo() * high));
  }

  /** Returns the exponential of a {@code value} below 1. */
  private static DD sumSeries(DD value) {
    DD sum = DD.ONE;
    for (int order = 30; order > 0; order--) {
      sum = sum.multiply(value).divide(order).add(1);
    }
    return sum;
  }
}
