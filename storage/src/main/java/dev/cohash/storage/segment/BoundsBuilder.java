package dev.cohash.storage.segment;

/**
 * Accumulates the bounds of long values. While there is no value, the minimum exceeds the maximum.
 */
public final class BoundsBuilder {
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private boolean hasNulls;

  public void clearBounds() {
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
    hasNulls = false;
  }

  /** Adds a range, unless it is empty. */
  public void addRange(long rangeMin, long rangeMax) {
    if (rangeMin <= rangeMax) {
      min = Math.min(min, rangeMin);
      max = Math.max(max, rangeMax);
    }
  }

  public void addNull() {
    hasNulls = true;
  }

  public long getMin() {
    return min;
  }

  public long getMax() {
    return max;
  }

  public boolean hasNulls() {
    return hasNulls;
  }
}
