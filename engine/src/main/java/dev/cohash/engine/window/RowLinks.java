package dev.cohash.engine.window;

import static dev.cohash.engine.column.Chunks.NO_ROW;
import static dev.cohash.engine.window.PartitionLinker.BLOCK_ROW_COUNT;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.window.KeyDigits.Digit;
import java.util.Arrays;

/**
 * The partitions of a window as linked lists, whose rows stay in input order. Rows are usually
 * stored in the order of time, so only the neighbors in a list are compared, and the few that
 * descend are moved as in an insertion sort.
 */
final class RowLinks {
  /** A sort is faster than more than one exchange of neighbors per this many rows. */
  private static final int MIN_ROWS_PER_EXCHANGE = 8;

  private static final int MIN_EXCHANGE_LIMIT = 16;

  private final ExecutionLimits limits;
  private final boolean numbersRows;
  private final int[] rows = new int[BLOCK_ROW_COUNT];
  private final int[] neighbors = new int[BLOCK_ROW_COUNT];
  private final int[] differences = new int[BLOCK_ROW_COUNT];
  private final int[] selection = new int[BLOCK_ROW_COUNT];
  private int[] previousRows = {};

  /** Shifted by one element, so that a first row writes to element 0 instead of branching. */
  private int[] nextRows = {};

  private boolean hasNextRows;

  /** The position of each row in its partition, from 0. */
  private int[] positions = {};

  private int[] descents = {};
  private int descentCount;
  private int rowCount;

  /** {@link #getPositions} is available only if it {@code numbersRows}. */
  RowLinks(boolean numbersRows, ExecutionLimits limits) {
    this.numbersRows = numbersRows;
    this.limits = limits;
  }

  /**
   * Adopts the links of a {@link PartitionLinker}, and orders each list by {@code keys}; ties keep
   * their order. Returns false if too many rows would move, and then leaves the links undefined.
   */
  boolean sortLinks(int[] links, int linkCount, KeyDigits keys) {
    previousRows = links;
    rowCount = linkCount;
    hasNextRows = false;
    descentCount = 0;
    int exchangeLimit = MIN_EXCHANGE_LIMIT + rowCount / MIN_ROWS_PER_EXCHANGE;
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      PartitionLinker.checkCancellation(limits, start);
      findDescents(keys, start, Math.min(BLOCK_ROW_COUNT, rowCount - start));
      if (descentCount > exchangeLimit) {
        return false;
      }
    }
    if (numbersRows) {
      computePositions();
    }
    return descentCount == 0 || moveDescents(keys, exchangeLimit);
  }

  int[] getPositions() {
    return positions;
  }

  /**
   * Writes the row that follows each of {@code sourceRows} at {@code distance} in its partition, or
   * {@code NO_ROW}. A negative distance precedes.
   */
  void followLinks(int[] sourceRows, int count, int distance, int[] output) {
    if (distance > 0) {
      computeNextRows();
    }
    int[] links = distance > 0 ? nextRows : previousRows;
    int shift = distance > 0 ? 1 : 0;
    Chunks.addToInts(sourceRows, shift, count, output);
    if (distance != 0) {
      Chunks.gatherInts(links, output, count, output);
    }
    for (int step = 1; step < Math.abs(distance); step++) {
      for (int index = 0; index < count; index++) {
        int row = output[index];
        output[index] = links[Math.max(row, 0) + shift] | row >> 31;
      }
    }
  }

  /** Compares each row of a block with its predecessor; only ties read the next digit. */
  private void findDescents(KeyDigits keys, int start, int blockRowCount) {
    Kernels kernels = Kernels.getCurrent();
    System.arraycopy(previousRows, start, neighbors, 0, blockRowCount);
    int count = kernels.compactMatches(neighbors, blockRowCount, rows);
    Chunks.addToInts(rows, start, count, rows);
    for (Digit digit : keys.getDigits()) {
      if (count == 0) {
        return;
      }
      subtractNeighbors(digit.values(), digit.sign(), count);
      int addedCount = kernels.selectNegative(differences, count, selection);
      descents = limits.growArray(descents, (long) descentCount + addedCount);
      for (int index = 0; index < addedCount; index++) {
        descents[descentCount++] = rows[selection[index]];
      }
      count = retainTies(kernels, count);
    }
  }

  private void subtractNeighbors(int[] values, int sign, int count) {
    for (int index = 0; index < count; index++) {
      differences[index] = (values[rows[index]] - values[neighbors[index]]) * sign;
    }
  }

  private int retainTies(Kernels kernels, int count) {
    int[] values = differences;
    for (int index = 0; index < count; index++) {
      values[index] = ~(values[index] | -values[index]);
    }
    int tieCount = kernels.selectNegative(values, count, selection);
    kernels.gatherInts(rows, selection, tieCount, rows);
    kernels.gatherInts(neighbors, selection, tieCount, neighbors);
    return tieCount;
  }

  private void computePositions() {
    int[] output = limits.growArray(positions, rowCount);
    positions = output;
    int[] links = previousRows;
    for (int row = 0; row < rowCount; row++) {
      int previous = links[row];
      int linkMask = ~previous >> 31;
      output[row] = (output[previous & linkMask] + 1) & linkMask;
    }
  }

  private void computeNextRows() {
    if (hasNextRows) {
      return;
    }
    int[] output = limits.growArray(nextRows, rowCount + 1L);
    nextRows = output;
    Arrays.fill(output, 0, rowCount + 1, NO_ROW);
    int[] links = previousRows;
    for (int row = 0; row < rowCount; row++) {
      output[links[row] + 1] = row;
    }
    hasNextRows = true;
  }

  /** Returns false once more than {@code exchangeLimit} pairs of neighbors have been exchanged. */
  private boolean moveDescents(KeyDigits keys, int exchangeLimit) {
    computeNextRows();
    Arrays.sort(descents, 0, descentCount);
    int exchangeCount = 0;
    for (int index = 0; index < descentCount; index++) {
      // The rows before a descent are in order. Once it has moved, its successor may descend.
      for (int row = descents[index]; row != NO_ROW && precedesNeighbor(row, keys); ) {
        int successor = nextRows[row + 1];
        do {
          if (++exchangeCount > exchangeLimit) {
            return false;
          }
          PartitionLinker.checkCancellation(limits, exchangeCount);
          exchangeRows(previousRows[row], row);
        } while (precedesNeighbor(row, keys));
        row = successor;
      }
    }
    return true;
  }

  private boolean precedesNeighbor(int row, KeyDigits keys) {
    return previousRows[row] != NO_ROW && keys.precedesRow(row, previousRows[row]);
  }

  /** Moves {@code second} before {@code first}, which is its predecessor. */
  private void exchangeRows(int first, int second) {
    int before = previousRows[first];
    int after = nextRows[second + 1];
    nextRows[before + 1] = second;
    previousRows[second] = before;
    nextRows[second + 1] = first;
    previousRows[first] = second;
    nextRows[first + 1] = after;
    if (after != NO_ROW) {
      previousRows[after] = first;
    }
    if (numbersRows) {
      positions[first]++;
      positions[second]--;
    }
  }
}
