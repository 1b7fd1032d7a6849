package dev.cohash.common.type;

import java.math.BigInteger;

/** A PostgreSQL interval. The ordering, unlike equals, treats a month as 30 days of 24 hours. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
  public static final long MICROS_PER_DAY = 86_400_000_000L;
  public static final int DAYS_PER_MONTH = 30;

  /** Returns the interval between two timestamps that are {@code micros} apart. */
  public static Interval fromDuration(long micros) {
    return new Interval(0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
  }

  /** Returns the length by which intervals are compared and grouped. */
  public BigInteger getComparisonMicros() {
    return BigInteger.valueOf((long) months * DAYS_PER_MONTH + days)
        .multiply(BigInteger.valueOf(MICROS_PER_DAY))
        .add(BigInteger.valueOf(micros));
  }

  @Override
  public int compareTo(Interval other) {
    return getComparisonMicros().compareTo(other.getComparisonMicros());
  }
}
