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

  /** Products of two magnitudes in this range, and their errors, neither overflow nor underflow. */
  private static final long MIN_BITS = Double.doubleToRawLongBits(0x1p-400);

  private static final long MAX_BITS = Double.doubleToRawLongBits(0x1p400);

  private final ExactFloatSums sums;
  private final double[] firstTerms = new double[CHUNK_SIZE];
  private final double[] secondTerms = new double[CHUNK_SIZE];
  private final double[] sliceSums = new double[2];
  private GroupOrder order = new GroupOrder();

  SlicedFloatSums(ExactFloatSums sums) {
    this.sums = sums;
  }

  static boolean isWorthwhile(GroupedRows rows) {
    return rows.rowCount() >= GroupOrder.MIN_ROWS_PER_GROUP;
  }

  private boolean sortRows(GroupedRows rows) {
    order = rows.sums() == null ? order : rows.sums().getGroupOrder();
    return order.sortRows(rows);
  }

  /** Adds the rows that are not NULL, or returns false for many groups or an extreme magnitude. */
  boolean addValues(GroupedRows rows, double[] values, boolean @Nullable [] nulls) {
    if (!sortRows(rows) || !copyValues(values, nulls, rows.rowCount(), firstTerms)) {
      return false;
    }
    addTerms(firstTerms, computeExponentBound(firstTerms, rows.rowCount()));
    return true;
  }

  /** Like {@link #addValues}, for exact products. */
  boolean addProducts(GroupedRows rows, double[] left, double[] right, boolean @Nullable [] nulls) {
    int rowCount = rows.rowCount();
    double[] first = firstTerms;
    double[] second = secondTerms;
    if (!sortRows(rows)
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
    addTerms(first, exponent);
    addTerms(second, exponent - Double.PRECISION);
    return true;
  }

  /**
   * Copies the rows by group, NULL as 0, and returns whether all other magnitudes are in the
   * supported range.
   */
  private boolean copyValues(
      double[] values, boolean @Nullable [] nulls, int rowCount, double[] output) {
    order.gatherValues(values, nulls, output);
    Kernels.Bounds bits = Kernels.getCurrent().computeMagnitudeBounds(output, rowCount);
    return bits.min() >= MIN_BITS && bits.max() <= MAX_BITS;
  }

  /** Returns an exponent whose power of two exceeds every magnitude. */
  private static int computeExponentBound(double[] values, int rowCount) {
    long maxBits = Kernels.getCurrent().computeMagnitudeBounds(values, rowCount).max();
    return maxBits == 0 ? 0 : Math.getExponent(Double.longBitsToDouble(maxBits)) + 1;
  }

  private void addTerms(double[] terms, int exponent) {
    // Adding such a constant rounds a term to the last bit of the slice.
    double highRounder = Math.scalb(0x1.8p52, exponent - SLICE_BIT_COUNT);
    double lowRounder = Math.scalb(highRounder, -SLICE_BIT_COUNT);
    Kernels kernels = Kernels.getCurrent();
    for (int group = order.getFirstGroup(); group <= order.getLastGroup(); group++) {
      int start = order.getStart(group);
      int end = order.getStart(group + 1);
      Arrays.fill(sliceSums, 0);
      if (kernels.addSlices(terms, start, end, highRounder, lowRounder, sliceSums)) {
        for (int position = start; position < end; position++) {
          if (terms[position] != 0) {
            sums.addValue(group, terms[position]);
          }
        }
      }
      sums.addValue(group, sliceSums[0]);
      sums.addValue(group, sliceSums[1]);
    }
  }
}
