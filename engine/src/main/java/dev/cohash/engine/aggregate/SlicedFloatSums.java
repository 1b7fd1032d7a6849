package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Adds a chunk with few groups to {@link ExactFloatSums}. It cuts each double into two slices at
 * bit positions that are fixed for the chunk, so that plain additions of the slices are exact, and
 * passes on only their sums. See journal/operators.md.
 */
final class SlicedFloatSums {
  /** The sum of a chunk of such slices fits in the 53 bits of a double. */
  private static final int SLICE_BIT_COUNT = 51 - Integer.numberOfTrailingZeros(CHUNK_SIZE);

  /** Rows use the stripes of their group in turn, so that an addition need not wait for a store. */
  private static final int STRIPE_COUNT = 4;

  private static final int MIN_ROWS_PER_GROUP = 4 * STRIPE_COUNT;

  /** Products of two magnitudes in this range, and their errors, neither overflow nor underflow. */
  private static final long MIN_BITS = Double.doubleToRawLongBits(0x1p-400);

  private static final long MAX_BITS = Double.doubleToRawLongBits(0x1p400);

  private final ExactFloatSums sums;
  private final double[] firstTerms = new double[CHUNK_SIZE];
  private final double[] secondTerms = new double[CHUNK_SIZE];
  private final double[] sliceSums = new double[2 * STRIPE_COUNT * CHUNK_SIZE / MIN_ROWS_PER_GROUP];
  private int firstGroup;
  private int groupCount;

  SlicedFloatSums(ExactFloatSums sums) {
    this.sums = sums;
  }

  static boolean isWorthwhile(GroupedRows rows) {
    return rows.rowCount() >= MIN_ROWS_PER_GROUP;
  }

  /** Returns whether the chunk's groups lie in a short range, as those of successive days do. */
  private boolean findGroupRange(GroupedRows rows) {
    int maxGroupCount = rows.rowCount() / MIN_ROWS_PER_GROUP;
    int min = 0;
    int max = rows.groupCount() - 1;
    if (rows.groupCount() > maxGroupCount) {
      int[] groups = rows.getGroups();
      min = groups[0];
      max = min;
      for (int row = 0, rowCount = rows.rowCount(); row < rowCount; row++) {
        min = Math.min(min, groups[row]);
        max = Math.max(max, groups[row]);
      }
    }
    firstGroup = min;
    groupCount = max - min + 1;
    return groupCount <= maxGroupCount;
  }

  /** Adds the rows that are not NULL, or returns false for many groups or an extreme magnitude. */
  boolean addValues(GroupedRows rows, double[] values, boolean @Nullable [] nulls) {
    if (!findGroupRange(rows) || !copyValues(values, nulls, rows.rowCount(), firstTerms)) {
      return false;
    }
    addTerms(rows, firstTerms, computeExponentBound(firstTerms, rows.rowCount()));
    return true;
  }

  /** Like {@link #addValues}, for exact products. */
  boolean addProducts(GroupedRows rows, double[] left, double[] right, boolean @Nullable [] nulls) {
    int rowCount = rows.rowCount();
    double[] first = firstTerms;
    double[] second = secondTerms;
    if (!findGroupRange(rows)
        || !copyValues(left, nulls, rowCount, first)
        || !copyValues(right, nulls, rowCount, second)) {
      return false;
    }
    for (int row = 0; row < rowCount; row++) {
      double product = first[row] * second[row];
      second[row] = Math.fma(first[row], second[row], -product);
      first[row] = product;
    }
    int exponent = computeExponentBound(first, rowCount);
    addTerms(rows, first, exponent);
    addTerms(rows, second, exponent - Double.PRECISION);
    return true;
  }

  /** Copies NULL as 0, and returns whether all other magnitudes are in the supported range. */
  private static boolean copyValues(
      double[] values, boolean @Nullable [] nulls, int rowCount, double[] output) {
    System.arraycopy(values, 0, output, 0, rowCount);
    for (int row = 0; nulls != null && row < rowCount; row++) {
      output[row] =
          Double.longBitsToDouble(
              Double.doubleToRawLongBits(output[row]) & ((nulls[row] ? 1 : 0) - 1));
    }
    Kernels.Bounds bits = Kernels.getCurrent().computeMagnitudeBounds(output, rowCount);
    return bits.min() >= MIN_BITS && bits.max() <= MAX_BITS;
  }

  /** Returns an exponent whose power of two exceeds every magnitude. */
  private static int computeExponentBound(double[] values, int rowCount) {
    long maxBits = Kernels.getCurrent().computeMagnitudeBounds(values, rowCount).max();
    return maxBits == 0 ? 0 : Math.getExponent(Double.longBitsToDouble(maxBits)) + 1;
  }

  private void addTerms(GroupedRows rows, double[] terms, int exponent) {
    int[] groups = rows.getGroups();
    int sumCount = 2 * STRIPE_COUNT * groupCount;
    Arrays.fill(sliceSums, 0, sumCount, 0);
    if (addSlices(groups, firstGroup, terms, rows.rowCount(), exponent, sliceSums)) {
      for (int row = 0; row < rows.rowCount(); row++) {
        if (terms[row] != 0) {
          sums.addValue(groups[row], terms[row]);
        }
      }
    }
    for (int index = 0; index < sumCount; index++) {
      sums.addValue(firstGroup + index / (2 * STRIPE_COUNT), sliceSums[index]);
    }
  }

  /** Leaves in {@code terms} the bits below the slices, and returns whether there are any. */
  private static boolean addSlices(
      int[] groups, int firstGroup, double[] terms, int rowCount, int exponent, double[] output) {
    // Adding such a constant rounds a term to the last bit of the slice.
    double highRounder = Math.scalb(0x1.8p52, exponent - SLICE_BIT_COUNT);
    double lowRounder = Math.scalb(highRounder, -SLICE_BIT_COUNT);
    long restBits = 0;
    for (int row = 0; row < rowCount; row++) {
      double high = (terms[row] + highRounder) - highRounder;
      double rest = terms[row] - high;
      double low = (rest + lowRounder) - lowRounder;
      rest -= low;
      terms[row] = rest;
      restBits |= Double.doubleToRawLongBits(rest);
      int index = 2 * ((groups[row] - firstGroup) * STRIPE_COUNT + (row & (STRIPE_COUNT - 1)));
      output[index] += high;
      output[index + 1] += low;
    }
    return (restBits & Long.MAX_VALUE) != 0;
  }
}
