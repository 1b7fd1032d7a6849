package dev.cohash.engine.decimal;

import static dev.cohash.engine.decimal.NumericMath.DIGITS_PER_GROUP;
import static dev.cohash.engine.decimal.SplitDecimals.BASE;
import static dev.cohash.engine.decimal.SplitDecimals.LIMB_DIGITS;
import static dev.cohash.engine.decimal.SplitDecimals.POWERS_OF_TEN;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.kernel.Kernels;
import java.util.stream.IntStream;

/**
 * PostgreSQL's division of numerics, for unscaled longs. It computes with integers held in doubles,
 * in loops that are short enough for the JIT to vectorize.
 */
public final class SplitDivision {
  /** Below this, a product with a rounded reciprocal is within a half of the true quotient. */
  private static final long MAX_OPERAND = 1L << 50;

  private static final double GROUP_BASE = 10_000;
  private static final int MAX_SCALE = 2 * LIMB_DIGITS;

  /** By scale: the last digit's value in each limb. One above the limb's range clears it. */
  private static final double[] HIGH_UNITS = computeUnits(LIMB_DIGITS);

  private static final double[] LOW_UNITS = computeUnits(MAX_SCALE);

  private final int operandScale;

  /** Both operands are converted to this scale, a whole number of PostgreSQL's digit groups. */
  private final int commonScale;

  private final int dividendScale;
  private final int divisorScale;

  private final NonNullRows retainedRows = new NonNullRows();
  private long[] signedDividends = {};
  private long[] signedDivisors = {};
  private double[] remainders = {};

  /** The absolute values of the divisors, at the common scale. */
  private double[] magnitudes = {};

  private double[] reciprocals = {};
  private double[] wholes = {};
  private double[] highs = {};
  private double[] lows = {};

  public SplitDivision(int dividendScale, int divisorScale) {
    this.dividendScale = dividendScale;
    this.divisorScale = divisorScale;
    operandScale = Math.max(dividendScale, divisorScale);
    commonScale = Math.ceilDiv(operandScale, DIGITS_PER_GROUP) * DIGITS_PER_GROUP;
  }

  /**
   * Writes the quotients to {@code results}, and returns false if one does not fit. A row that is
   * NULL or whose divisor is zero gets any value.
   */
  public boolean divideRows(
      LongVector dividends, LongVector divisors, int rowCount, SplitDecimals results) {
    if (commonScale > LIMB_DIGITS) {
      return false;
    }
    reserveRows(rowCount);
    results.reserveRows(rowCount);
    Kernels kernels = Kernels.getCurrent();
    if (dividends.nulls() == null && divisors.nulls() == null) {
      System.arraycopy(dividends.values(), 0, signedDividends, 0, rowCount);
      System.arraycopy(divisors.values(), 0, signedDivisors, 0, rowCount);
      return divideOperands(rowCount, results);
    }
    int count = retainedRows.selectRows(dividends.nulls(), divisors.nulls(), rowCount);
    kernels.gatherLongs(dividends.values(), retainedRows.getRows(), count, signedDividends);
    kernels.gatherLongs(divisors.values(), retainedRows.getRows(), count, signedDivisors);
    boolean fits = divideOperands(count, results);
    results.scatterRows(retainedRows.getRows(), count);
    return fits;
  }

  private boolean divideOperands(int rowCount, SplitDecimals results) {
    double maxDividend = convertOperands(signedDividends, dividendScale, 0, rowCount, remainders);
    double maxDivisor = convertOperands(signedDivisors, divisorScale, 1, rowCount, magnitudes);
    if (Math.max(maxDividend, maxDivisor) >= MAX_OPERAND) {
      return false;
    }
    chooseScales(maxDividend, maxDivisor, rowCount, results.scales);
    invertValues(magnitudes, rowCount, reciprocals);
    divideRemainders(1, rowCount, wholes);
    divideRemainders((double) BASE, rowCount, highs);
    divideRemainders((double) BASE, rowCount, lows);
    return roundRows(rowCount, results);
  }

  private void reserveRows(int rowCount) {
    if (remainders.length < rowCount) {
      signedDividends = new long[rowCount];
      signedDivisors = new long[rowCount];
      remainders = new double[rowCount];
      magnitudes = new double[rowCount];
      reciprocals = new double[rowCount];
      wholes = new double[rowCount];
      highs = new double[rowCount];
      lows = new double[rowCount];
    }
  }

  /**
   * Writes the absolute values at the common scale, at least {@code minimum}; returns the greatest.
   */
  private double convertOperands(
      long[] signed, int scale, double minimum, int rowCount, double[] output) {
    double factor = (double) POWERS_OF_TEN[commonScale - scale];
    for (int row = 0; row < rowCount; row++) {
      output[row] = Math.max(minimum, Math.abs((double) signed[row]) * factor);
    }
    Kernels.Bounds bounds = Kernels.getCurrent().computeBounds(signed, rowCount);
    return Math.max(-(double) bounds.min(), (double) bounds.max()) * factor;
  }

  /** The rule of {@code NumericMath.divideNumerics}. Uses the arrays of the limbs as buffers. */
  private void chooseScales(double maxDividend, double maxDivisor, int rowCount, int[] scales) {
    double[] dividendRanks = highs;
    double[] divisorRanks = lows;
    computeRanks(remainders, maxDividend, rowCount, wholes, dividendRanks);
    computeRanks(magnitudes, maxDivisor, rowCount, wholes, divisorRanks);
    int zeroGroup = commonScale / DIGITS_PER_GROUP;
    double zeroRank = zeroGroup * GROUP_BASE;
    double[] weights = wholes;
    for (int row = 0; row < rowCount; row++) {
      double rank = dividendRanks[row] + Math.max(0, 1 - dividendRanks[row]) * zeroRank;
      weights[row] = Math.floor((rank - divisorRanks[row] - 0.5) * (1 / GROUP_BASE));
    }
    int minScale = operandScale;
    for (int row = 0; row < rowCount; row++) {
      scales[row] =
          Math.max(
              NumericMath.MIN_SIGNIFICANT_DIGITS
                  - (int) convertInteger(weights[row]) * DIGITS_PER_GROUP,
              minScale);
    }
  }

  /** A rank is the leading digit in base 10,000, plus 10,000 for each digit after it. */
  private static void computeRanks(
      double[] values, double maxValue, int rowCount, double[] prefixes, double[] ranks) {
    System.arraycopy(values, 0, prefixes, 0, rowCount);
    System.arraycopy(values, 0, ranks, 0, rowCount);
    for (double bound = GROUP_BASE; bound <= maxValue; bound *= GROUP_BASE) {
      dropLastDigits(rowCount, prefixes, ranks);
    }
  }

  private static void dropLastDigits(int rowCount, double[] prefixes, double[] ranks) {
    for (int row = 0; row < rowCount; row++) {
      double shorter = Math.floor((prefixes[row] + 0.5) * (1 / GROUP_BASE));
      double isDropped = Math.min(shorter, 1);
      double change = isDropped * (shorter - prefixes[row]);
      double rank = ranks[row] + change + isDropped * GROUP_BASE;
      prefixes[row] += change;
      ranks[row] = rank;
    }
  }

  private static void invertValues(double[] values, int rowCount, double[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = 1 / values[row];
    }
  }

  /**
   * Divides each remainder times {@code factor}. The nearest integer is the limb, or one above it.
   */
  private void divideRemainders(double factor, int rowCount, double[] limbs) {
    double[] rests = remainders;
    double[] divisors = magnitudes;
    double[] inverses = reciprocals;
    for (int row = 0; row < rowCount; row++) {
      double product = rests[row] * factor;
      double estimate = Math.rint(product * inverses[row]);
      rests[row] =
          Math.fma(-estimate, divisors[row], product) + Math.fma(rests[row], factor, -product);
      limbs[row] = estimate;
    }
    for (int row = 0; row < rowCount; row++) {
      double correction = Math.floor(rests[row] * inverses[row]);
      double limb = limbs[row] + correction;
      rests[row] -= correction * divisors[row];
      limbs[row] = limb;
    }
  }

  /** Rounds halves away from zero, and applies the signs; returns false if a row does not fit. */
  private boolean roundRows(int rowCount, SplitDecimals results) {
    int[] scales = results.scales;
    for (int row = 0; row < rowCount; row++) {
      int scale = scales[row];
      double high = highs[row];
      double low = lows[row];
      if (scale < MAX_SCALE) {
        low = roundLimb(low, LOW_UNITS[scale]);
        high = scale < LIMB_DIGITS ? roundLimb(high, HIGH_UNITS[scale]) : high;
      } else if (scale == MAX_SCALE) {
        low += 2 * remainders[row] >= magnitudes[row] ? 1 : 0;
      } else if (remainders[row] != 0) {
        return false;
      }
      long sign = (signedDividends[row] ^ signedDivisors[row]) >> 63 | 1;
      results.wholes[row] = sign * convertInteger(wholes[row]);
      results.highs[row] = sign * convertInteger(high);
      results.lows[row] = sign * convertInteger(low);
      boolean needsCarries =
          (sign
                  | (BASE - 1 - results.wholes[row])
                  | (BASE - 1 - results.highs[row])
                  | (BASE - 1 - results.lows[row]))
              < 0;
      if (needsCarries
          && !results.setRow(
              row, results.wholes[row], results.highs[row], results.lows[row], scale)) {
        return false;
      }
    }
    return true;
  }

  private static double roundLimb(double limb, double unit) {
    return Math.floor(Math.fma(0.5, unit, limb) / unit) * unit;
  }

  /** Converts an integer of at most 51 bits, without the range checks of a cast. */
  private static long convertInteger(double value) {
    return Double.doubleToRawLongBits(value + 0x1.8p52) - Double.doubleToRawLongBits(0x1.8p52);
  }

  private static double[] computeUnits(int limbScale) {
    return IntStream.range(0, limbScale)
        .mapToDouble(scale -> (double) POWERS_OF_TEN[Math.min(limbScale - scale, LIMB_DIGITS + 1)])
        .toArray();
  }
}
