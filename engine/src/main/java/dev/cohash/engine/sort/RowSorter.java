package dev.cohash.engine.sort;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A stable sort without boxing. The keys are reduced to the bits that vary. As many of the most
 * significant ones as fit beside a row position in one long are sorted, and then each run of ties
 * by the next ones.
 */
public final class RowSorter {
  /** A run of at most this many ties is sorted by comparing its keys. */
  private static final int MAX_COMPARED_ROW_COUNT = 8;

  /** The entries of this many rows stay in the L1 cache while each key is appended. */
  private static final int PACKED_BLOCK_ROW_COUNT = 2048;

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

    /** Shifts the top {@code count} bits of the rows {@code [start, end)} into {@code entries}. */
    void appendTopBits(int count, int start, int end, long[] entries) {
      int lowBit = bitCount - count;
      if (codes.nulls() != null) {
        for (int row = start; row < end; row++) {
          entries[row] = entries[row] << count | getBits(row) >>> lowBit;
        }
        return;
      }
      long[] values = codes.values();
      long complement = column.descending() ? -1 : 0;
      long first = (column.descending() ? codes.max() : codes.min()) ^ complement;
      for (int row = start; row < end; row++) {
        entries[row] = entries[row] << count | ((values[row] ^ complement) - first) >>> lowBit;
      }
    }
  }

  /** The bit of the keys that follows the top {@code usedBitCount} bits of a field. */
  private record FieldPosition(int fieldIndex, int usedBitCount) {
    FieldPosition skipBits(int bitCount, Field field) {
      return usedBitCount + bitCount == field.bitCount
          ? new FieldPosition(fieldIndex + 1, 0)
          : new FieldPosition(fieldIndex, usedBitCount + bitCount);
    }
  }

  private final ExecutionLimits limits;
  private final LongSorter longSorter;
  private final List<Field> fields = new ArrayList<>();
  private int[] order = {};
  private int[] previousOrder = {};
  private long[] entries = {};
  private long[] ungroupedEntries = {};

  public RowSorter(ExecutionLimits limits) {
    this.limits = limits;
    longSorter = new LongSorter(limits);
  }

  /** Returns the row indexes in sorted order, valid until the next call. */
  public int[] sortRows(List<SortColumn> columns, int rowCount) {
    FieldPosition next = packRows(columns, rowCount);
    longSorter.sortValues(entries, 0, rowCount);
    unpackRows(rowCount);
    sortTies(0, rowCount, getPositionMask(rowCount), next);
    return order;
  }

  /**
   * Like {@link #sortRows}, but sorts by group first, with one pass of a counting sort.
   *
   * @param starts receives the first position of each group, and then {@code rowCount}; it has an
   *     element more than there are groups, and is all zeros
   */
  public int[] sortGroups(int[] groups, int[] starts, List<SortColumn> columns, int rowCount) {
    FieldPosition next = packRows(columns, rowCount);
    boolean isSorted = LongSorter.isAscending(entries, 0, rowCount);
    distributeEntries(groups, starts, rowCount);
    int groupCount = starts.length - 1;
    if (!isSorted) {
      sortEachGroup(groups, starts, rowCount);
    }
    unpackRows(rowCount);
    for (int group = 0; next.fieldIndex < fields.size() && group < groupCount; group++) {
      sortTies(starts[group], starts[group + 1], getPositionMask(rowCount), next);
    }
    return order;
  }

  /** Sorts only the groups with a descent, since a loop per group would mispredict its end. */
  private void sortEachGroup(int[] groups, int[] starts, int rowCount) {
    long[] values = entries;
    int[] continuesGroup = order;
    Arrays.fill(continuesGroup, 0, rowCount, -1);
    for (int group = 0; group < starts.length && starts[group] < rowCount; group++) {
      continuesGroup[starts[group]] = 0;
    }
    int mask = (int) getPositionMask(rowCount);
    for (int position = findDescent(values, continuesGroup, 1, rowCount); position < rowCount; ) {
      int group = groups[(int) values[position] & mask];
      longSorter.sortValues(values, starts[group], starts[group + 1]);
      position = findDescent(values, continuesGroup, starts[group + 1], rowCount);
    }
  }

  private static int findDescent(long[] values, int[] masks, int start, int end) {
    int position = start;
    while (position < end && ((values[position] - values[position - 1]) & masks[position]) >= 0) {
      position++;
    }
    return position;
  }

  private void distributeEntries(int[] groups, int[] starts, int rowCount) {
    long[] input = entries;
    long[] output = limits.growArray(ungroupedEntries, rowCount);
    for (int row = 0; row < rowCount; row++) {
      starts[groups[row]]++;
    }
    for (int group = 0, end = 0; group < starts.length; group++) {
      end += starts[group];
      starts[group] = end;
    }
    for (int row = rowCount - 1; row >= 0; row--) {
      output[--starts[groups[row]]] = input[row];
    }
    entries = output;
    ungroupedEntries = input;
  }

  /** Gives each row an entry: as many leading bits of its keys as fit, and then its index. */
  private FieldPosition packRows(List<SortColumn> columns, int rowCount) {
    findFields(columns, rowCount);
    order = limits.growArray(order, rowCount);
    entries = limits.growArray(entries, rowCount);
    int positionBitCount = Long.bitCount(getPositionMask(rowCount));
    FieldPosition next;
    int start = 0;
    do {
      int end = start + Math.min(PACKED_BLOCK_ROW_COUNT, rowCount - start);
      next = packBlock(start, end, positionBitCount);
      start = end;
    } while (start < rowCount);
    return next;
  }

  private FieldPosition packBlock(int start, int end, int positionBitCount) {
    long[] output = entries;
    Arrays.fill(output, start, end, 0);
    FieldPosition next = new FieldPosition(0, 0);
    for (int freeBitCount = Long.SIZE - 1 - positionBitCount;
        freeBitCount > 0 && next.fieldIndex < fields.size(); ) {
      Field field = fields.get(next.fieldIndex);
      int bitCount = Math.min(field.bitCount, freeBitCount);
      field.appendTopBits(bitCount, start, end, output);
      freeBitCount -= bitCount;
      next = next.skipBits(bitCount, field);
    }
    for (int row = start; row < end; row++) {
      output[row] = output[row] << positionBitCount | row;
    }
    return next;
  }

  private void unpackRows(int rowCount) {
    long[] input = entries;
    int[] output = order;
    int mask = (int) getPositionMask(rowCount);
    for (int position = 0; position < rowCount; position++) {
      output[position] = (int) input[position] & mask;
    }
  }

  private static long getPositionMask(int rowCount) {
    return (1L << (Integer.SIZE - Integer.numberOfLeadingZeros(rowCount))) - 1;
  }

  private void findFields(List<SortColumn> columns, int rowCount) {
    fields.clear();
    boolean usesDeclaredBounds = fitsOneEntry(columns, rowCount);
    for (SortColumn column : columns) {
      LongVector codes =
          usesDeclaredBounds
              ? (LongVector) column.values()
              : OrderCodes.encodeValues(column.values(), rowCount);
      if (codes.nulls() != null) {
        fields.add(new Field(column, codes, true, 1));
      }
      if (codes.min() < codes.max()) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(codes.max() - codes.min());
        fields.add(new Field(column, codes, false, bitCount));
      }
    }
  }

  /** Returns whether the keys are longs whose declared bounds leave room for a row's index. */
  private static boolean fitsOneEntry(List<SortColumn> columns, int rowCount) {
    int bitCount = Long.bitCount(getPositionMask(rowCount));
    for (SortColumn column : columns) {
      if (!(column.values() instanceof LongVector longs)) {
        return false;
      }
      bitCount +=
          Long.SIZE
              - Long.numberOfLeadingZeros(longs.max() - longs.min())
              + (longs.nulls() == null ? 0 : 1);
    }
    return bitCount < Long.SIZE;
  }

  /** The rows agree in all bits before {@code first}. */
  private void sortRange(int start, int end, FieldPosition first) {
    if (end - start <= MAX_COMPARED_ROW_COUNT) {
      insertRows(start, end, first.fieldIndex);
      return;
    }
    long positionMask = getPositionMask(end - start);
    int positionBitCount = Long.bitCount(positionMask);
    for (int position = start; position < end; position++) {
      entries[position] = (long) position - start;
    }
    FieldPosition next = first;
    for (int shift = Long.SIZE - 1; shift > positionBitCount && next.fieldIndex < fields.size(); ) {
      Field field = fields.get(next.fieldIndex);
      int remainingBitCount = field.bitCount - next.usedBitCount;
      int bitCount = Math.min(remainingBitCount, shift - positionBitCount);
      shift -= bitCount;
      addBits(start, end, field, remainingBitCount - bitCount, bitCount, shift);
      next = next.skipBits(bitCount, field);
    }
    longSorter.sortValues(entries, start, end);
    previousOrder = limits.growArray(previousOrder, end - start);
    System.arraycopy(order, start, previousOrder, 0, end - start);
    for (int position = start; position < end; position++) {
      order[position] = previousOrder[(int) (entries[position] & positionMask)];
    }
    sortTies(start, end, positionMask, next);
  }

  /**
   * Sorts each run of entries that differ only in their positions by the bits from {@code next} on.
   */
  private void sortTies(int start, int end, long positionMask, FieldPosition next) {
    for (int position = start + 1; next.fieldIndex < fields.size() && position < end; position++) {
      if ((entries[position] ^ entries[position - 1]) <= positionMask) {
        int runStart = position - 1;
        while (position < end && (entries[position] ^ entries[runStart]) <= positionMask) {
          position++;
        }
        sortRange(runStart, position, next);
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
