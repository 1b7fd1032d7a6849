package dev.cohash.engine.fused;

/**
 * The operations on one row that both generated loops and the interpreter's loops call. A flag is 0
 * or 1. Flags are computed from sign bits, because the JIT vectorizes arithmetic but not
 * conditionals.
 */
public final class RowOperations {

  private RowOperations() {}

  /** Returns the flag {@code left < right}, even if their difference overflows. */
  public static long isLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }

  /** Returns the flag {@code left != right}. */
  public static long isDifferent(long left, long right) {
    long bits = left ^ right;
    return (bits | -bits) >>> 63;
  }

  /** Returns the flag {@code value < low || value > high}. Neither difference may overflow. */
  public static long isOutside(long value, long low, long high) {
    return ((value - low) | (high - value)) >>> 63;
  }

  public static long invertFlag(long flag) {
    return flag ^ 1;
  }

  public static long selectValue(long flag, long ifSet, long ifClear) {
    return ifClear ^ ((ifSet ^ ifClear) & -flag);
  }

  /**
   * Multiplies the low 32 bits of the operands. That is one SIMD instruction, whereas AVX2 emulates
   * a product of longs.
   */
  static long multiplyUnsignedInts(long left, long right) {
    return (left & 0xFFFF_FFFFL) * (right & 0xFFFF_FFFFL);
  }

  /** See {@link BoundedDivision}. {@code reciprocalBits} are those of a double. */
  static long truncateQuotient(long dividend, long reciprocalBits) {
    return (long) (((double) dividend + 0.5) * Double.longBitsToDouble(reciprocalBits));
  }
}
