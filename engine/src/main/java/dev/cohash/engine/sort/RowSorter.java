package dev.cohash.engine.sort;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A stable sort without comparators. The keys are reduced to the bits that vary, and as many of
 * those as fit beside a row position in one long are sorted per pass, least significant first.
 */
public final class RowSorter {
  private static final int RADIX_BIT_COUNT = 11;
  private static final int MIN_RADIX_SORT_ROW_COUNT = 1024;

  private final ExecutionLimits limits;
  private int[] order = {};
  private int[] nextOrder = {};
  private long[] entries = {};
  private long[] nextEntries = {};
  private int rowCount;
  private int positionBitCount;
  private int usedBitCount;

  public RowSorter(ExecutionLimits limits) {
    this.limits = limits;
  }

  /** Returns the row indexes in sorted order, valid until the next call. */
  public int[] sortRows(List<SortColumn> columns, int rowCount) {
    this.rowCount = rowCount;
    order = limits.growArray(order, rowCount);
    nextOrder = limits.growArray(nextOrder, rowCount);
    entries = limits.growArray(entries, rowCount);
    positionBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
    for (int row = 0; row < rowCount; row++) {
      order[row] = row;
    }
    startPass();
    List<SortColumn> encoded = new ArrayList<>();
    for (SortColumn column : columns) {
      encoded.add(
          new SortColumn(
              OrderCodes.encodeValues(column.values(), rowCount),
              column.descending(),
              column.nullsFirst()));
    }
    // The sort is stable, so trailing keys by which the input is already sorted need no pass.
    int unsortedCount = 0;
    while (!isSorted(encoded.subList(unsortedCount, encoded.size()))) {
      unsortedCount++;
    }
    encoded.subList(0, unsortedCount).reversed().forEach(this::addColumn);
    finishPass();
    return order;
  }

  private boolean isSorted(List<SortColumn> columns) {
    for (int row = 1; row < rowCount; row++) {
      int comparison = 0;
      for (int index = 0; comparison == 0 && index < columns.size(); index++) {
        comparison = compareWithPrevious(columns.get(index), row);
      }
      if (comparison < 0) {
        return false;
      }
    }
    return true;
  }

  private static int compareWithPrevious(SortColumn column, int row) {
    LongVector codes = (LongVector) column.values();
    if (codes.isNull(row) || codes.isNull(row - 1)) {
      return Boolean.compare(
          codes.isNull(row) != column.nullsFirst(), codes.isNull(row - 1) != column.nullsFirst());
    }

    long complement = column.descending() ? -1 : 0;
    return Long.compare(codes.values()[row] ^ complement, codes.values()[row - 1] ^ complement);
  }

  private void addColumn(SortColumn column) {
    LongVector codes = (LongVector) column.values();
    if (codes.min() > codes.max()) {
      return;
    }
    long[] values = codes.values();
    boolean[] nulls = codes.nulls();
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(codes.max() - codes.min());
    for (int addedBitCount = 0; addedBitCount < bitCount; ) {
      int pieceBitCount = Math.min(bitCount - addedBitCount, reserveBits());
      long mask = (1L << pieceBitCount) - 1;
      for (int position = 0; position < rowCount; position++) {
        int row = order[position];
        long offset = column.descending() ? codes.max() - values[row] : values[row] - codes.min();
        if (nulls == null || !nulls[row]) {
          entries[position] |= (offset >>> addedBitCount & mask) << usedBitCount;
        }
      }
      usedBitCount += pieceBitCount;
      addedBitCount += pieceBitCount;
    }
    if (nulls != null) {
      reserveBits();
      for (int position = 0; position < rowCount; position++) {
        entries[position] |=
            (nulls[order[position]] == column.nullsFirst() ? 0L : 1L) << usedBitCount;
      }
      usedBitCount++;
    }
  }

  /** Returns the count of free bits in an entry, after starting a new pass if there is none. */
  private int reserveBits() {
    if (usedBitCount == Long.SIZE - 1) {
      finishPass();
      startPass();
    }
    return Long.SIZE - 1 - usedBitCount;
  }

  private void startPass() {
    for (int position = 0; position < rowCount; position++) {
      entries[position] = position;
    }
    usedBitCount = positionBitCount;
  }

  private void finishPass() {
    if (rowCount < MIN_RADIX_SORT_ROW_COUNT) {
      Arrays.sort(entries, 0, rowCount);
    } else {
      for (int shift = positionBitCount; shift < usedBitCount; shift += RADIX_BIT_COUNT) {
        limits.checkCancellation();
        sortByDigit(shift);
      }
    }
    long positionMask = (1L << positionBitCount) - 1;
    int[] sorted = nextOrder;
    for (int position = 0; position < rowCount; position++) {
      sorted[position] = order[(int) (entries[position] & positionMask)];
    }
    nextOrder = order;
    order = sorted;
  }

  private void sortByDigit(int shift) {
    int digitMask = (1 << RADIX_BIT_COUNT) - 1;
    int[] offsets = new int[digitMask + 2];
    long[] input = entries;
    long[] output = limits.growArray(nextEntries, rowCount);
    for (int position = 0; position < rowCount; position++) {
      offsets[((int) (input[position] >>> shift) & digitMask) + 1]++;
    }
    for (int digit = 0; digit <= digitMask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int position = 0; position < rowCount; position++) {
      output[offsets[(int) (input[position] >>> shift) & digitMask]++] = input[position];
    }
    entries = output;
    nextEntries = input;
  }
}
