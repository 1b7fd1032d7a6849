package dev.cohash.storage.segment;

/** The bounds and the count of the values in an array range that are not -1. */
record ValueSpan(long min, long max, int count) {
  static ValueSpan findSpan(long[] values, int start, int end) {
    long min = Long.MAX_VALUE;
    long max = -1;
    int count = 0;
    for (int index = start; index < end; index++) {
      min = Math.min(min, values[index] & Long.MAX_VALUE);
      max = Math.max(max, values[index]);
      count += (int) (~values[index] >>> 63);
    }
    return new ValueSpan(min, max, count);
  }

  /** Returns whether there are values, at most {@code maxMeanDistance} apart on average. */
  boolean isDense(int maxMeanDistance) {
    return count > 0 && max - min <= (long) count * maxMeanDistance;
  }
}
