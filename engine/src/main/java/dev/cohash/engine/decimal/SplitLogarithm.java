package dev.cohash.engine.decimal;

import static dev.cohash.engine.decimal.SplitDecimals.LIMB_DIGITS;
import static dev.cohash.engine.decimal.SplitDecimals.POWERS_OF_TEN;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The natural logarithm of a numeric in double-double arithmetic. It declines a value whose last
 * digit its error could change, so every result is the correctly rounded one. Products are written
 * with FMA, which {@link DD} does not use; see journal/variable-scale-numerics.md.
 */
public final class SplitLogarithm {
  /** Bounds the absolute error, most of which comes from the cubic term of the series. */
  static final double MAX_ERROR = 2e-24;

  private static final int STEP_COUNT = 256;

  /** The logarithms of 1 to 2, in {@link #STEP_COUNT} steps. */
  private static final Constant[] STEP_LOGARITHMS =
      IntStream.rangeClosed(0, STEP_COUNT)
          .mapToObj(
              step -> Constant.splitValue(sumSeries(DD.fromQuotient(step, 2 * STEP_COUNT + step))))
          .toArray(Constant[]::new);

  private static final Constant LOG_OF_TWO = STEP_LOGARITHMS[STEP_COUNT];

  /** 10 is 2³ · 1.25. */
  private static final Constant LOG_OF_TEN =
      Constant.splitValue(
          sumSeries(DD.fromQuotient(1, 3)).multiply(3).add(sumSeries(DD.fromQuotient(1, 9))));

  /** {@code coarse} is a multiple of 2^-42, so that small multiples of several add exactly. */
  private record Constant(double coarse, double fine) {
    static Constant splitValue(DD value) {
      double coarse = Math.rint(value.hi() * 0x1p42) / 0x1p42;
      return new Constant(coarse, value.subtract(coarse).doubleValue());
    }
  }

  private SplitLogarithm() {}

  /**
   * Writes the logarithms of the numerics in {@code input} to {@code results}, and returns false if
   * one does not fit. A row that is NULL or not positive gets 0; the latter is reported.
   */
  public static boolean computeRows(
      Vector input, DataType type, int rowCount, SplitDecimals results, IntConsumer domainErrors) {
    results.reserveRows(rowCount);
    for (int row = 0; row < rowCount; row++) {
      results.clearRow(row);
      if (input.isNull(row)) {
        continue;
      }
      DD unscaled;
      int scale = type.scale();
      if (input instanceof LongVector longs) {
        unscaled = DD.of(longs.values()[row]);
      } else {
        BigDecimal value = (BigDecimal) requireNonNull(input.getValue(type, row));
        unscaled = convertInteger(value.unscaledValue());
        scale = value.scale();
      }
      if (unscaled.hi() <= 0) {
        domainErrors.accept(row);
      } else if (!unscaled.isFinite() || scale > 2 * LIMB_DIGITS) {
        return false;
      } else if (!roundUsualRow(computeScaled(unscaled, scale), scale, results, row)
          && !results.setRow(
              row,
              NumericMath.computeNaturalLogarithm(
                  (BigDecimal) requireNonNull(input.getValue(type, row))))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the logarithm of a positive {@code value}, or null if it is declined. */
  public static @Nullable BigDecimal findLogarithm(BigDecimal value, int resultScale) {
    DD unscaled = convertInteger(value.unscaledValue());
    SplitDecimals result = new SplitDecimals();
    result.reserveRows(1);
    return unscaled.isFinite()
            && roundRow(computeScaled(unscaled, value.scale()), MAX_ERROR, resultScale, result, 0)
        ? result.boxRow(0)
        : null;
  }

  /** Returns NaN if {@code value} has too many bits. */
  private static DD convertInteger(BigInteger value) {
    int lowBitCount = 53;
    return value.bitLength() > 2 * lowBitCount
        ? DD.of(Double.NaN)
        : DD.ofSum(
            Math.scalb((double) value.shiftRight(lowBitCount).longValue(), lowBitCount),
            (double) (value.longValue() & ((1L << lowBitCount) - 1)));
  }

  /** In this range, PostgreSQL's scale needs no estimate of the magnitude of the result. */
  private static boolean roundUsualRow(
      DD logarithm, int inputScale, SplitDecimals results, int row) {
    return Math.abs(logarithm.hi()) > 0.11
        && Math.abs(logarithm.hi()) < 9.9
        && roundRow(
            logarithm,
            MAX_ERROR,
            Math.max(NumericMath.MIN_SIGNIFICANT_DIGITS, inputScale),
            results,
            row);
  }

  /** Returns false if an error of {@code maxError} leaves the rounding undecided. */
  static boolean roundRow(DD value, double maxError, int scale, SplitDecimals results, int row) {
    if (scale < LIMB_DIGITS || scale > 2 * LIMB_DIGITS) {
      return false;
    }
    double base = (double) SplitDecimals.BASE;
    double factor = (double) POWERS_OF_TEN[scale - LIMB_DIGITS];
    double high = Math.rint(value.hi() * base);
    // This is below 1, and has an error of 1e-16, which is 1e-28 of the value.
    double rest = (Math.fma(value.hi(), base, -high) + value.lo() * base) * factor;
    double low = Math.rint(rest);
    return Math.abs(rest - low) < 0.5 - maxError * base * factor
        && results.setRow(
            row, 0, (long) high, ((long) low) * POWERS_OF_TEN[2 * LIMB_DIGITS - scale], scale);
  }

  /** Divides {@code unscaled} by a power of two and the nearest step, which leaves about 1. */
  static DD computeScaled(DD unscaled, int scale) {
    int exponent = Math.getExponent(unscaled.hi());
    double power = Double.longBitsToDouble((long) (Double.MAX_EXPONENT - exponent) << 52);
    double mantissa = unscaled.hi() * power;
    double mantissaRest = unscaled.lo() * power;
    double step = Math.rint((mantissa - 1) * STEP_COUNT);
    double nearest = 1 + step / STEP_COUNT;
    DD divisor = DD.ofSum(mantissa, nearest);
    double reciprocal = 1 / divisor.hi();
    double ratio = (mantissa - nearest) * reciprocal;
    double ratioRest =
        (Math.fma(-ratio, divisor.hi(), mantissa - nearest)
                + mantissaRest
                - ratio * (divisor.lo() + mantissaRest))
            * reciprocal;
    double square = (ratio + ratioRest) * (ratio + ratioRest);
    double tail =
        (ratio + ratioRest) * square * (1.0 / 3 + square * (1.0 / 5 + square * (1.0 / 7)));
    Constant stepLogarithm = STEP_LOGARITHMS[(int) step];
    DD sum =
        DD.ofSum(
            stepLogarithm.coarse + exponent * LOG_OF_TWO.coarse - scale * LOG_OF_TEN.coarse,
            2 * ratio);
    double fine = stepLogarithm.fine + exponent * LOG_OF_TWO.fine - scale * LOG_OF_TEN.fine;
    return DD.ofSum(sum.hi(), 2 * (tail + ratioRest) + (fine + sum.lo()));
  }

  /** Returns {@code ln((1 + ratio) / (1 - ratio))} for a {@code ratio} of at most a third. */
  static DD sumSeries(DD ratio) {
    DD sum = DD.ZERO;
    for (int power = 71; power > 0; power -= 2) {
      sum = sum.multiply(ratio.square()).add(DD.fromQuotient(2, power));
    }
    return sum.multiply(ratio);
  }
}
