package dev.cohash.estimation.bounds.value;

/** A closed interval of values in the encoding of {@link ValueEncoding}; ends may be infinite. */
public record Range(double low, double high) {
  public static final Range UNBOUNDED =
      new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
  public static final Range EMPTY = new Range(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);
  public static final Range ZERO = new Range(0, 0);

  /** An end that is NaN, such as the difference of two infinities, is unbounded. */
  public Range {
    low = Double.isNaN(low) ? Double.NEGATIVE_INFINITY : low;
    high = Double.isNaN(high) ? Double.POSITIVE_INFINITY : high;
  }

  public boolean isEmpty() {
    return low > high;
  }

  public double getMagnitude() {
    return isEmpty() ? 0 : Math.max(-low, high);
  }

  /** Returns the smallest range that contains both. */
  public Range spanRange(Range other) {
    return new Range(Math.min(low, other.low), Math.max(high, other.high));
  }

  public Range spanValue(double value) {
    return spanRange(new Range(value, value));
  }

  public Range intersectRange(Range other) {
    return new Range(Math.max(low, other.low), Math.min(high, other.high));
  }

  public Range addRange(Range other) {
    return new Range(low + other.low, high + other.high);
  }

  public Range addOffset(double offset) {
    return new Range(low + offset, high + offset);
  }

  /** As {@link #addOffset}, but a huge {@code offset} does not round the width away. */
  public Range addOffsetOutward(double offset) {
    Range sum = addOffset(offset);
    return low < high && sum.low == sum.high
        ? new Range(Math.nextDown(sum.low), Math.nextUp(sum.high))
        : sum;
  }

  /** Returns the range of {@code factor} times a value; zero times infinity is zero. */
  public Range scaleRange(double factor) {
    double first = low == 0 || factor == 0 ? 0 : low * factor;
    double second = high == 0 || factor == 0 ? 0 : high * factor;
    // One allocation site lets escape analysis remove it from the loops over groups.
    return new Range(factor > 0 ? first : second, factor > 0 ? second : first);
  }
}
