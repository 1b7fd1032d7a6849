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
    for (int row = 0; row < rowCount; row++) {
      long dividend = dividends.values()[row];
      long divisor = divisors.values()[row];
      if (divisor == 0 || dividends.isNull(row) || divisors.isNull(row)) {
        results.clearRow(row);
      } else if (Long.compareUnsigned(Math.abs(dividend), maxDividend) >= 0
          || Long.compareUnsigned(Math.abs(divisor), maxDivisor) >= 0
          || !divideRow(
              Math.abs(dividend) * dividendFactor,
              Math.abs(divisor) * divisorFactor,
              (dividend ^ divisor) >> 63 | 1,
              results,
              row)) {
        return false;
      }
    }
    return true;
  }

  private boolean divideRow(
      long dividend, long divisor, long sign, SplitDecimals results, int row) {
    int scale = chooseScale(dividend, divisor);
    int highDigits = Math.min(scale, LIMB_DIGITS);
    int lowDigits = Math.min(scale - highDigits, LIMB_DIGITS);
    double reciprocal = 1 / (double) divisor;
    long whole = (long) ((double) dividend / (double) divisor);
    long remainder = dividend - whole * divisor;
    long high = divideShifted(remainder, highDigits, divisor, reciprocal);
    remainder = remainder * POWERS_OF_TEN[highDigits] - high * divisor;
    long low = divideShifted(remainder, lowDigits, divisor, reciprocal);
    remainder = remainder * POWERS_OF_TEN[lowDigits] - low * divisor;
    long increment = (divisor - 2 * remainder - 1) >>> 63;
    if (lowDigits == 0) {
      high += increment;
    } else {
      low += increment;
    }
    return (scale <= 2 * LIMB_DIGITS || remainder == 0)
        && results.setRow(
            row,
            sign * whole,
            sign * high * POWERS_OF_TEN[LIMB_DIGITS - highDigits],
            sign * low * POWERS_OF_TEN[LIMB_DIGITS - lowDigits],
            scale);
  }

  /**
   * Returns {@code remainder * 10^digits / divisor}. The estimate is off by at most 1, so its
   * remainder is small, and is right although the products overflow.
   */
  private static long divideShifted(long remainder, int digits, long divisor, double reciprocal) {
    long factor = POWERS_OF_TEN[digits];
    long estimate = (long) ((double) remainder * reciprocal * (double) factor);
    long rest = remainder * factor - estimate * divisor;
    return estimate + (rest >> 63) + ((divisor - 1 - rest) >>> 63);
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
