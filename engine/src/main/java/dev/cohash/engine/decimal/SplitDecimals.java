package dev.cohash.engine.decimal;

import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.UnboxedRows;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * Numerics with a scale per row, in three longs each: {@code whole + high / BASE + low / BASE²},
 * where the last two lie in {@code [0, BASE)}. The digits are aligned at the point, so rows of
 * different scales add without conversion. A NULL row holds any valid value. An instance is reused
 * for successive batches.
 */
public final class SplitDecimals implements UnboxedRows {
  static final int LIMB_DIGITS = 12;
  static final long BASE = 1_000_000_000_000L;

  /** Bounds the magnitude of {@code whole}, so that sums of products fit in 128 bits. */
  static final long MAX_WHOLE = BASE;

  /** Every long up to this is a double, and the quotient of two truncates as that of longs does. */
  static final long MAX_EXACT_DOUBLE = 1L << 53;

  static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(TypeLimits.MAX_LONG_DIGITS + 1).toArray();

  /** Bounds the relative error of the few double-double operations of a conversion. */
  private static final double CONVERSION_ERROR = 0x1p-98;

  private static final DD LOW_UNIT = DD.ofSquare((double) BASE).reciprocal();

  long[] wholes = {};
  long[] highs = {};
  long[] lows = {};
  int[] scales = {};
  int rowCount;

  /** Returns the unboxed form of {@code vector}, or null if it has none. */
  public static @Nullable SplitDecimals findDecimals(Vector vector) {
    return vector instanceof ObjectVector objects
            && objects.findUnboxed() instanceof SplitDecimals decimals
        ? decimals
        : null;
  }

  /** Starts a batch, whose rows have stale values. */
  void reserveRows(int count) {
    rowCount = count;
    if (wholes.length < count) {
      wholes = new long[count];
      highs = new long[count];
      lows = new long[count];
      scales = new int[count];
    }
  }

  /** Stores limbs of any sign and size; returns false if the value is out of range. */
  boolean setRow(int row, long whole, long high, long low, int scale) {
    long lowCarry = findCarry(low);
    long highCarry = findCarry(high + lowCarry);
    wholes[row] = whole + highCarry;
    highs[row] = high + lowCarry - highCarry * BASE;
    lows[row] = low - lowCarry * BASE;
    scales[row] = scale;
    return Math.abs(wholes[row]) <= MAX_WHOLE;
  }

  /** Returns false if {@code value} does not fit. */
  boolean setRow(int row, BigDecimal value) {
    if (value.scale() < 0
        || value.scale() > 2 * LIMB_DIGITS
        || value.precision() - value.scale() > LIMB_DIGITS) {
      return false;
    }
    BigDecimal high =
        value.subtract(BigDecimal.valueOf(value.longValue())).movePointRight(LIMB_DIGITS);
    BigDecimal low =
        high.subtract(BigDecimal.valueOf(high.longValue())).movePointRight(LIMB_DIGITS);
    return setRow(row, value.longValue(), high.longValue(), low.longValueExact(), value.scale());
  }

  /** Returns {@code floorDiv(limb, BASE)}, which has a branch that signs would mispredict. */
  private static long findCarry(long limb) {
    long sign = limb >> 63;
    return ((limb ^ sign) / BASE) ^ sign;
  }

  /** Copies each of the first {@code count} rows to its target. The targets ascend. */
  void scatterRows(int[] targets, int count) {
    for (int row = count - 1; row >= 0; row--) {
      int target = targets[row];
      wholes[target] = wholes[row];
      highs[target] = highs[row];
      lows[target] = lows[row];
      scales[target] = scales[row];
    }
  }

  void clearRow(int row) {
    wholes[row] = 0;
    highs[row] = 0;
    lows[row] = 0;
    scales[row] = 0;
  }

  /** Takes the unscaled values of a fixed scale; returns false if one does not fit. */
  private boolean convertLongs(LongVector input, int scale, int count) {
    if (scale > LIMB_DIGITS) {
      return false;
    }
    reserveRows(count);
    long unit = POWERS_OF_TEN[scale];
    for (int row = 0; row < count; row++) {
      long value = input.isNull(row) ? 0 : input.values()[row];
      if (value >= MAX_EXACT_DOUBLE || value <= -MAX_EXACT_DOUBLE) {
        return false;
      }
      long whole = (long) ((double) value / (double) unit);
      if (!setRow(
          row, whole, (value - whole * unit) * POWERS_OF_TEN[LIMB_DIGITS - scale], 0, scale)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns {@code input} in this form, with this object as the buffer, or null if it does not fit.
   */
  public @Nullable SplitDecimals convertVector(Vector input, DataType type, int count) {
    SplitDecimals unboxed = findDecimals(input);
    if (unboxed != null) {
      return unboxed;
    }
    boolean fits =
        input instanceof LongVector longs
            ? convertLongs(longs, type.scale(), count)
            : convertConstant((ObjectVector) input, count);
    return fits ? this : null;
  }

  /** Takes boxed rows if all but the NULL ones are one object, as those of a literal are. */
  @SuppressWarnings("ReferenceEquality")
  private boolean convertConstant(ObjectVector input, int count) {
    if (input.findUnboxed() != null || count == 0) {
      return false;
    }
    Object constant = null;
    for (int row = 0; row < count; row++) {
      Object value = input.isNull(row) ? constant : input.values()[row];
      if (constant != null && value != constant) {
        return false;
      }
      constant = value;
    }
    reserveRows(count);
    if (!setRow(0, constant == null ? BigDecimal.ZERO : (BigDecimal) constant)) {
      return false;
    }
    Arrays.fill(wholes, 1, count, wholes[0]);
    Arrays.fill(highs, 1, count, highs[0]);
    Arrays.fill(lows, 1, count, lows[0]);
    Arrays.fill(scales, 1, count, scales[0]);
    return true;
  }

  /** Takes the rows of {@code source} whose branch is at least {@code branch}. */
  public void copyBranch(SplitDecimals source, long branch, long[] branches) {
    reserveRows(source.rowCount);
    for (int row = 0; row < rowCount; row++) {
      long copyMask = ~((branches[row] - branch) >> 63);
      wholes[row] ^= (wholes[row] ^ source.wholes[row]) & copyMask;
      highs[row] ^= (highs[row] ^ source.highs[row]) & copyMask;
      lows[row] ^= (lows[row] ^ source.lows[row]) & copyMask;
      scales[row] ^= (scales[row] ^ source.scales[row]) & (int) copyMask;
    }
  }

  /** Takes the negations of all rows, or only of the negative ones. */
  public void negateValues(SplitDecimals input, boolean keepsPositive) {
    reserveRows(input.rowCount);
    for (int row = 0; row < rowCount; row++) {
      long sign = keepsPositive ? input.wholes[row] >> 63 | 1 : -1;
      var _ =
          setRow(
              row,
              sign * input.wholes[row],
              sign * input.highs[row],
              sign * input.lows[row],
              input.scales[row]);
    }
  }

  /** Writes the floor or the ceiling of each row. */
  public void roundToIntegers(boolean roundsUp, long[] results) {
    for (int row = 0; row < rowCount; row++) {
      results[row] = wholes[row] + (roundsUp ? -(highs[row] | lows[row]) >>> 63 : 0);
    }
  }

  /** Takes {@code left + sign * right}; returns false if a sum does not fit. */
  public boolean addValues(SplitDecimals left, int sign, SplitDecimals right) {
    reserveRows(left.rowCount);
    boolean fits = true;
    for (int row = 0; row < rowCount; row++) {
      fits &=
          setRow(
              row,
              left.wholes[row] + sign * right.wholes[row],
              left.highs[row] + sign * right.highs[row],
              left.lows[row] + sign * right.lows[row],
              Math.max(left.scales[row], right.scales[row]));
    }
    return fits;
  }

  /** Takes the products with integers; returns false if one may not fit. */
  public boolean multiplyValues(SplitDecimals left, LongVector factors) {
    reserveRows(left.rowCount);
    long maxFactor = Long.MAX_VALUE / 2 / BASE;
    boolean fits = true;
    for (int row = 0; row < rowCount && fits; row++) {
      long factor = factors.isNull(row) ? 0 : factors.values()[row];
      fits =
          factor <= maxFactor
              && factor >= -maxFactor
              && setRow(
                  row,
                  left.wholes[row] * factor,
                  left.highs[row] * factor,
                  left.lows[row] * factor,
                  left.scales[row]);
    }
    return fits;
  }

  /** Returns the sign of the difference between a row and one of {@code other}. */
  public int compareRow(int row, SplitDecimals other, int otherRow) {
    return Integer.signum(
        4 * Long.signum(wholes[row] - other.wholes[otherRow])
            + 2 * Long.signum(highs[row] - other.highs[otherRow])
            + Long.signum(lows[row] - other.lows[otherRow]));
  }

  @Override
  public int compareRows(int row, int otherRow) {
    return compareRow(row, this, otherRow);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  /**
   * Writes the unscaled values at {@code scale}, with halves rounded away from zero; returns false
   * if one may not fit.
   */
  public boolean roundValues(int scale, long[] results) {
    if (scale >= LIMB_DIGITS) {
      return false;
    }
    long unit = POWERS_OF_TEN[LIMB_DIGITS - scale];
    long maxWhole = Long.MAX_VALUE / 2 / POWERS_OF_TEN[scale];
    boolean fits = true;
    for (int row = 0; row < rowCount; row++) {
      // The fraction of a negative value counts up from the integer below it.
      long bias = unit / 2 - (wholes[row] < 0 && lows[row] == 0 ? 1 : 0);
      results[row] =
          wholes[row] * POWERS_OF_TEN[scale]
              + (long) ((double) (highs[row] + bias) / (double) unit);
      fits &= Math.abs(wholes[row]) <= maxWhole;
    }
    return fits;
  }

  /** Returns the double nearest to a row. */
  public double convertToDouble(int row) {
    double base = (double) BASE;
    double upper = (double) highs[row] * base;
    DD units = DD.ofSum(upper, (double) lows[row]);
    double unitsError = units.lo() + Math.fma((double) highs[row], base, -upper);
    double fraction = units.hi() * LOW_UNIT.hi();
    double fractionError =
        Math.fma(units.hi(), LOW_UNIT.hi(), -fraction)
            + units.hi() * LOW_UNIT.lo()
            + unitsError * LOW_UNIT.hi();
    DD value = DD.ofSum((double) wholes[row], fraction);
    double rest = value.lo() + fractionError;
    double error = (Math.abs((double) wholes[row]) + fraction) * CONVERSION_ERROR;
    double lower = value.hi() + (rest - error);
    return lower == value.hi() + (rest + error) ? lower : boxRow(row).doubleValue();
  }

  @Override
  public BigDecimal boxRow(int row) {
    int scale = Math.min(scales[row], 2 * LIMB_DIGITS);
    int lowDigits = Math.max(0, scale - LIMB_DIGITS);
    long high = highs[row] / POWERS_OF_TEN[LIMB_DIGITS + lowDigits - scale];
    long low = lows[row] / POWERS_OF_TEN[LIMB_DIGITS - lowDigits];
    long wholeFactor = POWERS_OF_TEN[scale - lowDigits];
    // The products wrap around, and their estimate in floating point tells how often.
    long lowWord = (wholes[row] * wholeFactor + high) * POWERS_OF_TEN[lowDigits] + low;
    double estimate =
        ((double) wholes[row] * (double) wholeFactor + (double) high)
            * (double) POWERS_OF_TEN[lowDigits];
    if (Math.abs(estimate) < 0x1p62) {
      return BigDecimal.valueOf(lowWord, scale).setScale(scales[row]);
    }
    BigInteger unscaled =
        Math.abs(estimate) < 0x1p110
            ? new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(Math.round((estimate - (double) lowWord) * 0x1p-64) + (lowWord >> 63))
                    .putLong(lowWord)
                    .array())
            : BigInteger.valueOf(wholes[row])
                .multiply(BigInteger.valueOf(wholeFactor))
                .add(BigInteger.valueOf(high))
                .multiply(BigInteger.valueOf(POWERS_OF_TEN[lowDigits]))
                .add(BigInteger.valueOf(low));
    return new BigDecimal(unscaled, scale).setScale(scales[row]);
  }
}
