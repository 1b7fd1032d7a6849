package dev.cohash.engine.decimal;

import static dev.cohash.engine.decimal.SplitDecimals.LIMB_DIGITS;
import static dev.cohash.engine.decimal.SplitDecimals.MAX_EXACT_DOUBLE;
import static dev.cohash.engine.decimal.SplitDecimals.POWERS_OF_TEN;
import static dev.cohash.engine.expression.scalar.NumericMath.DIGITS_PER_GROUP;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.expression.scalar.NumericMath;

/** PostgreSQL's division of numerics, for unscaled longs, without an integer division. */
public final class SplitDivision {
  private final int operandScale;

  /** Both operands are converted to this scale, a whole number of PostgreSQL's digit groups. */
  private final int commonScale;

  private final int dividendScale;
  private final int divisorScale;

  private long[] remainders = {};

  /** The absolute values of the divisors, at the common scale. */
  private long[] magnitudes = {};

  public SplitDivision(int dividendScale, int divisorScale) {
    this.dividendScale = dividendScale;
    this.divisorScale = divisorScale;
    operandScale = Math.max(dividendScale, divisorScale);
    commonScale = Math.ceilDiv(operandScale, DIGITS_PER_GROUP) * DIGITS_PER_GROUP;
  }

  /**
   * Writes the quotients to {@code results}, and returns false if one does not fit. A row that is
   * NULL or whose divisor is zero gets 0.
   */
  public boolean divideRows(
      LongVector dividends, LongVector divisors, int rowCount, SplitDecimals results) {
    if (commonScale > LIMB_DIGITS) {
      return false;
    }
    long dividendFactor = POWERS_OF_TEN[commonScale - dividendScale];
    long divisorFactor = POWERS_OF_TEN[commonScale - divisorScale];
    long maxDividend = MAX_EXACT_DOUBLE / dividendFactor;
    long maxDivisor = MAX_EXACT_DOUBLE / divisorFactor;
    results.reserveRows(rowCount);
    if (remainders.length < rowCount) {
      remainders = new long[rowCount];
      magnitudes = new long[rowCount];
    }
    for (int row = 0; row < rowCount; row++) {
      long dividend = Math.abs(dividends.values()[row]);
      long divisor = Math.abs(divisors.values()[row]);
      if (divisor == 0 || dividends.isNull(row) || divisors.isNull(row)) {
        dividend = 0;
        divisor = 1;
      }
      if (Long.compareUnsigned(dividend, maxDividend) >= 0
          || Long.compareUnsigned(divisor, maxDivisor) >= 0) {
        return false;
      }
      remainders[row] = dividend * dividendFactor;
      magnitudes[row] = divisor * divisorFactor;
    }
    // Each step is a loop of its own, so that the latencies of many rows overlap.
    for (int row = 0; row < rowCount; row++) {
      results.scales[row] = chooseScale(remainders[row], magnitudes[row]);
    }
    for (int row = 0; row < rowCount; row++) {
      results.wholes[row] = (long) ((double) remainders[row] / (double) magnitudes[row]);
      remainders[row] -= results.wholes[row] * magnitudes[row];
    }
    divideRemainders(results.scales, 0, rowCount, results.highs);
    divideRemainders(results.scales, LIMB_DIGITS, rowCount, results.lows);
    boolean fits = true;
    for (int row = 0; row < rowCount; row++) {
      fits &= roundRow((dividends.values()[row] ^ divisors.values()[row]) >> 63 | 1, results, row);
    }
    return fits;
  }

  /**
   * Writes the next limb of each quotient, truncated to its scale. An estimate is off by at most 1,
   * so its remainder is small, and is right although the products overflow.
   */
  private void divideRemainders(int[] scales, int previousDigits, int rowCount, long[] limbs) {
    for (int row = 0; row < rowCount; row++) {
      int digits = Math.max(0, Math.min(scales[row] - previousDigits, LIMB_DIGITS));
      long factor = POWERS_OF_TEN[digits];
      long divisor = magnitudes[row];
      long estimate = (long) ((double) remainders[row] * (double) factor / (double) divisor);
      long rest = remainders[row] * factor - estimate * divisor;
      long correction = (rest >> 63) + ((divisor - 1 - rest) >>> 63);
      remainders[row] = rest - correction * divisor;
      limbs[row] = (estimate + correction) * POWERS_OF_TEN[LIMB_DIGITS - digits];
    }
  }

  /**
   * Rounds half away from zero, and applies {@code sign}; returns false if the row does not fit.
   */
  private boolean roundRow(long sign, SplitDecimals results, int row) {
    int scale = results.scales[row];
    long increment = (magnitudes[row] - 2 * remainders[row] - 1) >>> 63;
    long high = results.highs[row];
    long low = results.lows[row];
    if (scale <= LIMB_DIGITS) {
      high += increment * POWERS_OF_TEN[LIMB_DIGITS - scale];
    } else if (scale <= 2 * LIMB_DIGITS) {
      low += increment * POWERS_OF_TEN[2 * LIMB_DIGITS - scale];
    } else if (remainders[row] != 0) {
      return false;
    }
    return results.setRow(row, sign * results.wholes[row], sign * high, sign * low, scale);
  }

  /** The rule of {@code NumericMath.divideNumerics}. */
  private int chooseScale(long dividend, long divisor) {
    int dividendGroup = dividend == 0 ? commonScale / DIGITS_PER_GROUP : findLeadingGroup(dividend);
    int divisorGroup = findLeadingGroup(divisor);
    long leadingDividend =
        (long) ((double) dividend / (double) POWERS_OF_TEN[dividendGroup * DIGITS_PER_GROUP]);
    long leadingDivisor =
        (long) ((double) divisor / (double) POWERS_OF_TEN[divisorGroup * DIGITS_PER_GROUP]);
    int weight =
        dividendGroup - divisorGroup + (int) ((leadingDividend - leadingDivisor - 1) >> 63);
    return Math.max(NumericMath.MIN_SIGNIFICANT_DIGITS - weight * DIGITS_PER_GROUP, operandScale);
  }

  /** Returns the index of the first digit of {@code value} in base 10,000. */
  private static int findLeadingGroup(long value) {
    return (int)
        (((9_999 - value) >>> 63)
            + ((99_999_999 - value) >>> 63)
            + ((999_999_999_999L - value) >>> 63));
  }
}
