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
   * again, so keys are repacked rarely. It drops the codes that are not in use. Moving keeps it
   * small for the ordinals of successive morsels.
   */
  KeyRange includeBounds(LongVector stored, LongVector added) {
    long usedMin = Math.min(stored.min(), added.min());
    long usedMax = Math.max(stored.max(), added.max());
    boolean isMoving =
        getBitCount() >= MIN_MOVING_BIT_COUNT
            && Long.compareUnsigned(usedMax - usedMin, (max - min) >>> 1) <= 0;
    long oldSpan = isEmpty() ? 0 : max - min;
    long neededSpan = usedMin == usedMax ? 0 : -1L >>> Long.numberOfLeadingZeros(usedMax - usedMin);
    long span = isMoving ? oldSpan : neededSpan | (isEmpty() ? 0 : oldSpan << 1 | 1);
    long slack = span - (usedMax - usedMin);
    long lowSlack = !isEmpty() && added.min() < min ? slack : 0;
    if (usedMin >= 0 && usedMin <= slack) {
      lowSlack = usedMin;
    }
    lowSlack = minUnsigned(lowSlack, usedMin - Long.MIN_VALUE);
    long highSlack = minUnsigned(slack - lowSlack, Long.MAX_VALUE - usedMax);
    return new KeyRange(usedMin - (slack - highSlack), usedMax + highSlack, isNullable);
  }

  private static long minUnsigned(long left, long right) {
    return Long.compareUnsigned(left, right) < 0 ? left : right;
  }
}
