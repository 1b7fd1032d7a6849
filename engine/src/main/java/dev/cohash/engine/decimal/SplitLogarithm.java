package dev.cohash.engine.decimal;

import static dev.cohash.engine.decimal.SplitDecimals.LIMB_DIGITS;
import static dev.cohash.engine.decimal.SplitDecimals.POWERS_OF_TEN;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.scalar.NumericMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The natural logarithm of a numeric in double-double arithmetic. It declines a value whose last
 * digit its error could change, so every result is the correctly rounded one.
 */
public final class SplitLogarithm {
  /** Bounds the absolute error, most of which comes from the cubic term of the series. */
  private static final double MAX_ERROR = 1e-24;

  private static final int STEP_COUNT = 256;

  /** The logarithms of 1 to 2, in {@link #STEP_COUNT} steps. */
  private static final DD[] STEP_LOGARITHMS =
      IntStream.rangeClosed(0, STEP_COUNT)
          .mapToObj(step -> sumSeries(DD.fromQuotient(step, 2 * STEP_COUNT + step)))
          .toArray(DD[]::new);

  private static final DD LOG_OF_TWO = STEP_LOGARITHMS[STEP_COUNT];
  private static final DD LOG_OF_TEN = computeLogarithm(DD.of(10));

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
          && !computeUnusualRow(
              (BigDecimal) requireNonNull(input.getValue(type, row)), results, row)) {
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
            && roundRow(computeScaled(unscaled, value.scale()), resultScale, result, 0)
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
            logarithm, Math.max(NumericMath.MIN_SIGNIFICANT_DIGITS, inputScale), results, row);
  }

  private static boolean computeUnusualRow(BigDecimal value, SplitDecimals results, int row) {
    BigDecimal logarithm = NumericMath.computeNaturalLogarithm(value);
    if (logarithm.scale() > 2 * LIMB_DIGITS) {
      return false;
    }
    BigDecimal shifted = logarithm.movePointRight(LIMB_DIGITS);
    BigDecimal high = shifted.setScale(0, RoundingMode.DOWN);
    long low = shifted.subtract(high).movePointRight(LIMB_DIGITS).longValueExact();
    return results.setRow(row, 0, high.longValueExact(), low, logarithm.scale());
  }

  /** Returns false if the error of {@code logarithm} leaves its rounding undecided. */
  private static boolean roundRow(DD logarithm, int scale, SplitDecimals results, int row) {
    if (scale < LIMB_DIGITS || scale > 2 * LIMB_DIGITS) {
      return false;
    }
    DD shifted = logarithm.multiply((double) SplitDecimals.BASE);
    double high = Math.rint(shifted.hi());
    DD rest = shifted.subtract(high).multiply((double) POWERS_OF_TEN[scale - LIMB_DIGITS]);
    double low = Math.rint(rest.hi());
    double error =
        MAX_ERROR * (double) SplitDecimals.BASE * (double) POWERS_OF_TEN[scale - LIMB_DIGITS];
    return Math.abs(rest.hi() - low + rest.lo()) < 0.5 - error - Math.ulp(1.0)
        && results.setRow(
            row, 0, (long) high, ((long) low) * POWERS_OF_TEN[2 * LIMB_DIGITS - scale], scale);
  }

  private static DD computeScaled(DD unscaled, int scale) {
    return computeLogarithm(unscaled).subtract(LOG_OF_TEN.multiply(scale));
  }

  /** Divides {@code value} by a power of two and the nearest step, which leaves about 1. */
  private static DD computeLogarithm(DD value) {
    int exponent = Math.getExponent(value.hi());
    DD mantissa = value.scalb(-exponent);
    int step = (int) ((mantissa.hi() - 1) * STEP_COUNT + 0.5);
    double nearest = 1 + (double) step / STEP_COUNT;
    DD ratio = mantissa.subtract(nearest).divide(mantissa.add(nearest));
    double square = ratio.hi() * ratio.hi();
    double tail = ratio.hi() * square * (1.0 / 3 + square * (1.0 / 5 + square * (1.0 / 7)));
    return ratio
        .add(tail)
        .multiply(2)
        .add(STEP_LOGARITHMS[step])
        .add(LOG_OF_TWO.multiply(exponent));
  }

  /** Returns {@code ln((1 + ratio) / (1 - ratio))} for a {@code ratio} of at most a third. */
  private static DD sumSeries(DD ratio) {
    DD sum = DD.ZERO;
    for (int power = 71; power > 0; power -= 2) {
      sum = sum.multiply(ratio.square()).add(DD.fromQuotient(2, power));
    }
    return sum.multiply(ratio);
  }
}
