package dev.cohash.engine.fused;

import static dev.cohash.engine.fused.Term.applyOperation;
import static dev.cohash.engine.fused.Term.loadParameter;

import org.jspecify.annotations.Nullable;

/**
 * Computes {@code floorDiv(value + bias, divisor)} exactly, in floating point, for the values of a
 * range. Unlike an integer division or the high half of a product, the JIT vectorizes that.
 *
 * <p>With a multiple of the divisor d removed, a dividend x is below 2^50. The quotient of x + 1/2
 * is at least 1 / 2d from any integer, and its two roundings err by less than that, so truncating
 * it gives the floor of x / d.
 */
public final class BoundedDivision {
  private static final long MAX_SPAN = 1L << 49;

  private final long dividendAddend;

  private final long reciprocalBits;
  private final long quotientAddend;

  private BoundedDivision(long divisor, long bias, long min) {
    quotientAddend = Math.floorDiv(min, divisor);
    dividendAddend = bias - quotientAddend * divisor;

    reciprocalBits = Double.doubleToRawLongBits(1.0 / divisor);
  }

  /** Returns null if {@code [min, max]} is too wide. Requires {@code 0 <= bias < divisor}. */
  public static @Nullable BoundedDivision createDivision(
      long divisor, long bias, long min, long max) {
    return divisor <= MAX_SPAN / 4 && Long.compareUnsigned(max - min, MAX_SPAN) < 0
        ? new BoundedDivision(divisor, bias, min)
        : null;
  }

  public long divideValue(long value) {
    return RowOperations.truncateQuotient(value + dividendAddend, reciprocalBits) + quotientAddend;
  }

  public void divideValues(long[] values, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = divideValue(values[row]);
    }
  }

  public Term divideTerm(Term value) {
    Term dividend = applyOperation(Operation.ADD, value, loadParameter(dividendAddend));
    Term quotient =
        applyOperation(Operation.TRUNCATE_QUOTIENT, dividend, loadParameter(reciprocalBits));
    return applyOperation(Operation.ADD, quotient, loadParameter(quotientAddend));
  }
}
