package dev.cohash.engine.group;

import dev.cohash.common.vector.LongVector;

/** The codes that a bit field can hold: none if {@code min > max}, and otherwise a power of two. */
record KeyRange(long min, long max, boolean isNullable) {
  static final KeyRange EMPTY = new KeyRange(Long.MAX_VALUE, Long.MIN_VALUE, false);

  /** A range of this many bits moves, rather than grows, if the codes in use fill half of it. */
  private static final int MIN_MOVING_BIT_COUNT = 10;

  boolean isEmpty() {
    return min > max;
  }

  int getBitCount() {
    return isEmpty() ? 0 : Long.SIZE - Long.numberOfLeadingZeros(max - min);
  }

  boolean containsBounds(LongVector codes) {
    return codes.min() >= min && codes.max() <= max;
  }

  /**
   * Returns a range with the tight bounds of {@code stored}, which this range contains, and those
   * of {@code added}, which it does not. The range either doubles or has room for as many codes
   * again, so keys are repacked rarely. Moving keeps it small for the ordinals of successive
   * morsels.
   */
  KeyRange includeBounds(LongVector stored, LongVector added) {
    long usedMin = Math.min(stored.min(), added.min());
    long usedMax = Math.max(stored.max(), added.max());
    boolean isMoving =
        getBitCount() >= MIN_MOVING_BIT_COUNT
            && Long.compareUnsigned(usedMax - usedMin, (max - min) >>> 1) <= 0;
    long newMin = isMoving ? usedMin : Math.min(min, usedMin);
    long newMax = isMoving ? usedMax : Math.max(max, usedMax);
    long span = newMin == newMax ? 0 : -1L >>> Long.numberOfLeadingZeros(newMax - newMin);
    long slack = (isMoving ? max - min : span) - (newMax - newMin);
    long lowSlack = !isEmpty() && added.min() < min ? slack : 0;
    if (newMin >= 0 && newMin <= slack) {
      lowSlack = newMin;
    }
    lowSlack = minUnsigned(lowSlack, newMin - Long.MIN_VALUE);
    long highSlack = minUnsigned(slack - lowSlack, Long.MAX_VALUE - newMax);
    return new KeyRange(newMin - (slack - highSlack), newMax + highSlack, isNullable);
  }

  private static long minUnsigned(long left, long right) {
    return Long.compareUnsigned(left, right) < 0 ? left : right;
  }
}
