package dev.cohash.engine.partition;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.vector.Batch;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/**
 * Divides keys into consecutive ranges of a sort order. The range index of a key is the number of
 * boundaries that precede it.
 */
public final class RangePartitioner implements Partitioner {
  private final KeyOrder order;
  private final Batch boundaries;

  /** Padded with at least one {@code Long.MAX_VALUE} to a power of two. */
  private final long[] abbreviatedBoundaries;

  /** Creates a partitioner from sorted {@code boundaries}, which have a column per sort key. */
  public RangePartitioner(List<SortKey> sortKeys, Batch boundaries) {
    this.boundaries = boundaries;
    order = new KeyOrder(List.copyOf(sortKeys));
    int count = boundaries.rowCount();
    for (int row = 1; row < count; row++) {
      checkArgument(
          order.compareRows(boundaries, row - 1, boundaries, row) <= 0,
          "boundaries are not sorted at index %s",
          row);
    }
    abbreviatedBoundaries =
        Arrays.copyOf(order.abbreviateKeys(boundaries), IntMath.ceilingPowerOfTwo(count + 1));
    Arrays.fill(abbreviatedBoundaries, count, abbreviatedBoundaries.length, Long.MAX_VALUE);
  }

  /** Returns the {@code rangeCount - 1} quantiles of {@code sample}, or none if it is empty. */
  public static Batch selectBoundaries(List<SortKey> sortKeys, Batch sample, int rangeCount) {
    KeyOrder order = new KeyOrder(sortKeys);
    Comparator<Integer> comparator =
        (left, right) -> {
          Checkpoints.passCheckpoint();
          return order.compareRows(sample, left, sample, right);
        };
    List<Integer> sortedRows =
        IntStream.range(0, sample.rowCount()).boxed().sorted(comparator).toList();
    return sample.selectRows(
        IntStream.range(1, sortedRows.isEmpty() ? 1 : rangeCount)
            .map(index -> (int) (((long) index * sortedRows.size() - 1) / rangeCount))
            .map(sortedRows::get)
            .toArray());
  }

  @Override
  public int getRangeCount() {
    return boundaries.rowCount() + 1;
  }

  @Override
  public int[] findRanges(Batch keys) {
    long[] abbreviatedKeys = order.abbreviateKeys(keys);
    int[] ranges = new int[abbreviatedKeys.length];
    for (int step = abbreviatedBoundaries.length / 2; step > 0; step /= 2) {
      advanceSearches(abbreviatedBoundaries, abbreviatedKeys, step, ranges);
    }
    IntBinaryOperator comparator = order.bindBatches(boundaries, keys);
    for (int row = 0; row < ranges.length; row++) {
      if (abbreviatedBoundaries[ranges[row]] == abbreviatedKeys[row]) {
        ranges[row] = resolveTie(comparator, row, ranges[row]);
      }
    }
    return ranges;
  }

  /**
   * Returns {@code 2 * i + 1} for a key that equals the boundary at index {@code i}, and twice its
   * range index for any other. So a frequent key has a range of its own.
   */
  public int[] findRangesAndTies(Batch keys) {
    int[] ranges = findRanges(keys);
    IntBinaryOperator comparator = order.bindBatches(boundaries, keys);
    for (int row = 0; row < ranges.length; row++) {
      int range = ranges[row];
      boolean isTie = range < boundaries.rowCount() && comparator.applyAsInt(range, row) == 0;
      ranges[row] = 2 * range + (isTie ? 1 : 0);
    }
    return ranges;
  }

  /** Runs one step of the binary search of every row, so that their loads overlap. */
  private static void advanceSearches(long[] boundaries, long[] keys, int step, int[] ranges) {
    for (int row = 0; row < ranges.length; row++) {
      int range = ranges[row];
      ranges[row] = range + (boundaries[range + step - 1] < keys[row] ? step : 0);
    }
  }

  /** The boundary at {@code firstIndex} is the first with the abbreviated key of {@code row}. */
  private int resolveTie(IntBinaryOperator comparator, int row, int firstIndex) {
    int low = firstIndex;
    int high = boundaries.rowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (abbreviatedBoundaries[middle] == abbreviatedBoundaries[firstIndex]
          && comparator.applyAsInt(middle, row) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
