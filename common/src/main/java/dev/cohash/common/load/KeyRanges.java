package dev.cohash.common.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.RowHash;
import java.util.Arrays;

/**
 * A superset of a set of primary keys. A key is represented by any {@code long} that is a function
 * of the key: an order-preserving one, such as its first integer column, causes fewer false
 * conflicts than a hash.
 *
 * @param bounds inclusive lower and upper bounds of disjoint ranges, in ascending order
 */
public record KeyRanges(long[] bounds) {
  public static final KeyRanges EMPTY = new KeyRanges(new long[0]);
  public static final KeyRanges ALL = new KeyRanges(new long[] {Long.MIN_VALUE, Long.MAX_VALUE});

  static final int MAX_RANGE_COUNT = 8192;

  private static final int RETAINED_BIT_COUNT = 4;

  /**
   * Returns the ranges by which later and concurrent batches know that {@code keys} are written.
   */
  public static KeyRanges coverKeys(Batch keys) {
    return coverValues(getRangeValues(keys));
  }

  /** Returns the value that represents each of {@code keys}. */
  public static long[] getRangeValues(Batch keys) {
    return keys.columns().getFirst() instanceof LongVector column
            && keys.types().getFirst().kind().isInteger()
        ? Arrays.copyOf(column.values(), keys.rowCount())
        : RowHash.hashRows(keys, 0);
  }

  /** Returns ranges that cover {@code values}, which may repeat and be in any order. */
  public static KeyRanges coverValues(long[] values) {
    long[] sortedValues = values.clone();
    Arrays.sort(sortedValues);
    return coverSortedRanges(sortedValues, sortedValues);
  }

  /** Returns ranges that cover these and {@code other}. */
  public KeyRanges computeUnion(KeyRanges other) {
    int rangeCount = (bounds.length + other.bounds.length) / 2;
    long[] lows = new long[rangeCount];
    long[] highs = new long[rangeCount];
    for (int index = 0; index < rangeCount; index++) {
      boolean isOwnRange = 2 * index < bounds.length;
      long[] source = isOwnRange ? bounds : other.bounds;
      int offset = isOwnRange ? 2 * index : 2 * index - bounds.length;
      lows[index] = source[offset];
      highs[index] = source[offset + 1];
    }
    // Sorting the ends separately leaves the union of the ranges unchanged.
    Arrays.sort(lows);
    Arrays.sort(highs);
    return coverSortedRanges(lows, highs);
  }

  /** Returns at most one range, which covers these. */
  public KeyRanges closeGaps() {
    return bounds.length == 0
        ? this
        : new KeyRanges(new long[] {bounds[0], bounds[bounds.length - 1]});
  }

  /**
   * Returns at most one range, which covers these and keeps only the leading bits of their ends.
   */
  public KeyRanges roundOutward() {
    if (bounds.length == 0) {
      return this;
    }
    long low = bounds[0];
    long high = bounds[bounds.length - 1];
    return new KeyRanges(new long[] {low & ~getRoundingMask(low), high | getRoundingMask(high)});
  }

  private static long getRoundingMask(long value) {
    long magnitude = value < 0 ? ~value : value;
    return Math.max(0, (Long.highestOneBit(magnitude) >> (RETAINED_BIT_COUNT - 1)) - 1);
  }

  public boolean containsValue(long value) {
    int position = Arrays.binarySearch(bounds, value);
    return position >= 0 || ~position % 2 == 1;
  }

  /** Returns whether a range contains one of {@code sortedValues}, which are in ascending order. */
  public boolean containsAnyValue(long[] sortedValues) {
    if (sortedValues.length < bounds.length / 2) {
      return Arrays.stream(sortedValues).anyMatch(this::containsValue);
    }
    for (int index = 0; index < bounds.length; index += 2) {
      int position = Arrays.binarySearch(sortedValues, bounds[index]);
      if (position >= 0
          || (~position < sortedValues.length && sortedValues[~position] <= bounds[index + 1])) {
        return true;
      }
    }
    return false;
  }

  public boolean overlapsWith(KeyRanges other) {
    int index = 0;
    int otherIndex = 0;
    while (index < bounds.length && otherIndex < other.bounds.length) {
      if (bounds[index + 1] < other.bounds[otherIndex]) {
        index += 2;
      } else if (other.bounds[otherIndex + 1] < bounds[index]) {
        otherIndex += 2;
      } else {
        return true;
      }
    }
    return false;
  }

  /** Keeps the widest gaps between consecutive ranges, and closes the others. */
  private static KeyRanges coverSortedRanges(long[] lows, long[] highs) {
    if (lows.length == 0) {
      return EMPTY;
    }
    double[] gaps = new double[lows.length - 1];
    for (int index = 0; index < gaps.length; index++) {
      boolean isDisjoint = lows[index + 1] > highs[index];
      long gap = lows[index + 1] - highs[index];
      gaps[index] = !isDisjoint ? 0 : gap < 0 ? Double.MAX_VALUE : (double) gap;
    }
    double maxClosedGap = 1;
    if (gaps.length >= MAX_RANGE_COUNT) {
      double[] sortedGaps = gaps.clone();
      Arrays.sort(sortedGaps);
      maxClosedGap = Math.max(1, sortedGaps[gaps.length - MAX_RANGE_COUNT]);
    }
    long[] bounds = new long[2 * Math.min(lows.length, MAX_RANGE_COUNT)];
    int boundCount = 0;
    bounds[boundCount++] = lows[0];
    for (int index = 0; index < gaps.length; index++) {
      if (gaps[index] > maxClosedGap) {
        bounds[boundCount++] = highs[index];
        bounds[boundCount++] = lows[index + 1];
      }
    }
    bounds[boundCount++] = highs[highs.length - 1];
    return new KeyRanges(Arrays.copyOf(bounds, boundCount));
  }
}
