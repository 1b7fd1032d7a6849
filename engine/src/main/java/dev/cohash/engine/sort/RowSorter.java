package dev.cohash.engine.sort;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * A stable sort without boxing. The keys are reduced to the bits that vary. As many of the most
 * significant ones as fit beside a row position in one long are sorted, and then each run of ties
 * by the next ones.
 */
public final class RowSorter {
  /** A run of at most this many ties is sorted by comparing its keys. */
  private static final int MAX_COMPARED_ROW_COUNT = 8;

  /** The bits of one key that vary: its NULL flag, or its offset from the first value. */
  private record Field(SortColumn column, LongVector codes, boolean isNullFlag, int bitCount) {
    long getBits(int row) {
      boolean isNull = codes.isNull(row);
      if (isNullFlag) {
        return isNull == column.nullsFirst() ? 0 : 1;
      }
      long code = codes.values()[row];
      return isNull ? 0 : column.descending() ? codes.max() - code : code - codes.min();
    }
  }

  private final ExecutionLimits limits;
  private final LongSorter longSorter;
  private final List<Field> fields = new ArrayList<>();
  private int[] order = {};
  private int[] previousOrder = {};
  private long[] entries = {};

  public RowSorter(ExecutionLimits limits) {
    this.limits = limits;
    longSorter = new LongSorter(limits);
  }

  /** Returns the row indexes in sorted order, valid until the next call. */
  public int[] sortRows(List<SortColumn> columns, int rowCount) {
    order = limits.growArray(order, rowCount);
    previousOrder = limits.growArray(previousOrder, rowCount);
    entries = limits.growArray(entries, rowCount);
    for (int row = 0; row < rowCount; row++) {
      order[row] = row;
    }
    fields.clear();
    for (SortColumn column : columns) {
      LongVector codes = OrderCodes.encodeValues(column.values(), rowCount);
      if (codes.nulls() != null) {
        fields.add(new Field(column, codes, true, 1));
      }
      if (codes.min() < codes.max()) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(codes.max() - codes.min());
        fields.add(new Field(column, codes, false, bitCount));
      }
    }
    sortRange(0, rowCount, 0, 0);
    return order;
  }

  /** The rows agree before field {@code fieldIndex}, and in its top {@code sortedBitCount} bits. */
  private void sortRange(int start, int end, int fieldIndex, int sortedBitCount) {
    if (end - start <= MAX_COMPARED_ROW_COUNT) {
      insertRows(start, end, fieldIndex);
      return;
    }
    int positionBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(end - start);
    for (int position = start; position < end; position++) {
      entries[position] = (long) position - start;
    }
    int nextField = fieldIndex;
    int usedBitCount = sortedBitCount;
    for (int shift = Long.SIZE - 1; shift > positionBitCount && nextField < fields.size(); ) {
      Field field = fields.get(nextField);
      int bitCount = Math.min(field.bitCount() - usedBitCount, shift - positionBitCount);
      shift -= bitCount;
      usedBitCount += bitCount;
      addBits(start, end, field, field.bitCount() - usedBitCount, bitCount, shift);
      if (usedBitCount == field.bitCount()) {
        nextField++;
        usedBitCount = 0;
      }
    }
    longSorter.sortValues(entries, start, end);
    System.arraycopy(order, start, previousOrder, start, end - start);
    long positionMask = (1L << positionBitCount) - 1;
    for (int position = start; position < end; position++) {
      order[position] = previousOrder[start + (int) (entries[position] & positionMask)];
    }
    for (int position = start + 1; nextField < fields.size() && position < end; position++) {
      if ((entries[position] ^ entries[position - 1]) <= positionMask) {
        int runStart = position - 1;
        while (position < end && (entries[position] ^ entries[runStart]) <= positionMask) {
          position++;
        }
        sortRange(runStart, position, nextField, usedBitCount);
      }
    }
  }

  private void addBits(int start, int end, Field field, int lowBit, int bitCount, int shift) {
    long mask = (1L << bitCount) - 1;
    for (int position = start; position < end; position++) {
      entries[position] |= (field.getBits(order[position]) >>> lowBit & mask) << shift;
    }
  }

  private void insertRows(int start, int end, int fieldIndex) {
    for (int position = start + 1; position < end; position++) {
      int row = order[position];
      int target = position;
      for (; target > start && precedesRow(row, order[target - 1], fieldIndex); target--) {
        order[target] = order[target - 1];
      }
      order[target] = row;
    }
  }

  private boolean precedesRow(int row, int otherRow, int fieldIndex) {
    int comparison = 0;
    for (int index = fieldIndex; comparison == 0 && index < fields.size(); index++) {
      Field field = fields.get(index);
      comparison = Long.compareUnsigned(field.getBits(row), field.getBits(otherRow));
    }
    return comparison < 0;
  }
}
