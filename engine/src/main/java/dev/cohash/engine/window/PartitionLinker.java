package dev.cohash.engine.window;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import com.google.common.math.LongMath;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.window.KeyDigits.Digit;
import java.util.Arrays;
import java.util.List;

/**
 * Links each row to the previous one with the same key. A table holds the last row of each slot, so
 * a row costs one load and one store, without a branch. If the slots are hashes, the links that
 * lead to another key are then followed further, in batches. See journal/windows.md.
 */
final class PartitionLinker {
  /** The arrays of this many rows stay in the L1 cache. */
  static final int BLOCK_ROW_COUNT = 1024;

  private static final int MAX_SLOT_BIT_COUNT = 30;

  /** Keys that differ only in this many low bits share a cache line of the table. */
  private static final int ADJACENT_BIT_COUNT = 4;

  private static final int PAGE_BIT_COUNT = 8;
  private static final int PAGE_SIZE = 1 << PAGE_BIT_COUNT;
  private static final int HASH_MULTIPLIER = 0x9E37_79B1;
  private static final int MIX_MULTIPLIER = 0x85EB_CA6B;

  private final ExecutionLimits limits;
  private final int[] slots = new int[BLOCK_ROW_COUNT];
  private final int[] digitValues = new int[BLOCK_ROW_COUNT];
  private final int[] rows = new int[BLOCK_ROW_COUNT];
  private final int[] candidates = new int[BLOCK_ROW_COUNT];
  private final int[] differences = new int[BLOCK_ROW_COUNT];
  private int[] lastRowsBySlot = {};
  private int[] firstSlotsByPage = {};
  private int[] previousRows = {};

  PartitionLinker(ExecutionLimits limits) {
    this.limits = limits;
  }

  /** Returns the previous row of each row's key, or {@code NO_ROW}; valid until the next call. */
  int[] linkRows(List<Digit> digits, int rowCount) {
    long keyCount = 1;
    for (Digit digit : digits) {
      keyCount = LongMath.saturatedMultiply(keyCount, digit.max() + 1L);
    }
    int bitCount =
        Math.min(MAX_SLOT_BIT_COUNT, Long.SIZE - Long.numberOfLeadingZeros(3L * rowCount / 2));
    boolean isHashed = keyCount > 1 << bitCount;
    int slotCount = isHashed ? 1 << bitCount : (int) keyCount;
    lastRowsBySlot = limits.growArray(lastRowsBySlot, slotCount);
    previousRows = limits.growArray(previousRows, rowCount);
    if (isHashed && digits.size() == 1 && linkPages(digits.getFirst(), slotCount, rowCount)) {
      return previousRows;
    }
    Arrays.fill(lastRowsBySlot, 0, slotCount, NO_ROW);
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      checkCancellation(limits, start);
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      computeSlots(digits, start, count, isHashed ? bitCount : 0);
      linkSlots(slots, start, count, lastRowsBySlot, previousRows);
    }
    // From the end, since a row follows the links of the slots through earlier rows only.
    for (int start = (rowCount - 1) & -BLOCK_ROW_COUNT;
        isHashed && start >= 0;
        start -= BLOCK_ROW_COUNT) {
      checkCancellation(limits, start);
      skipCollisions(digits, start, Math.min(BLOCK_ROW_COUNT, rowCount - start));
    }
    return previousRows;
  }

  /** Replaces links by the number of each row's key, in order of appearance; returns the count. */
  static int numberKeys(int[] previousRows, int rowCount) {
    int keyCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int previous = previousRows[row];
      int firstRowMask = previous >> 31;
      previousRows[row] =
          (previousRows[previous & ~firstRowMask] & ~firstRowMask) | (keyCount & firstRowMask);
      keyCount -= firstRowMask;
    }
    return keyCount;
  }

  /** Checks once per chunk, given the first row of each block. */
  static void checkCancellation(ExecutionLimits limits, int blockStart) {
    if (blockStart % Chunks.CHUNK_SIZE == 0) {
      limits.checkCancellation();
    }
  }

  /**
   * Links keys that lie in a few dense ranges, as the ordinals of a bucket do, without hashing: a
   * page of keys gets its slots when it first occurs. Returns false if the slots do not suffice.
   */
  private boolean linkPages(Digit digit, int slotCount, int rowCount) {
    int pageCount = (digit.max() >>> PAGE_BIT_COUNT) + 1;
    if (pageCount > slotCount) {
      return false;
    }
    int[] firstSlots = limits.growArray(firstSlotsByPage, pageCount);
    firstSlotsByPage = firstSlots;
    Arrays.fill(firstSlots, 0, pageCount, -1);
    int[] keys = digit.values();
    int[] lastRows = lastRowsBySlot;
    int[] links = previousRows;
    for (int start = 0, usedCount = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      checkCancellation(limits, start);
      int end = start + Math.min(BLOCK_ROW_COUNT, rowCount - start);
      for (int row = linkKnownPages(keys, start, end, firstSlots, lastRows, links);
          row < end;
          row = linkKnownPages(keys, row, end, firstSlots, lastRows, links)) {
        if (usedCount > slotCount - PAGE_SIZE) {
          return false;
        }
        firstSlots[keys[row] >>> PAGE_BIT_COUNT] = usedCount;
        Arrays.fill(lastRows, usedCount, usedCount + PAGE_SIZE, NO_ROW);
        usedCount += PAGE_SIZE;
      }
    }
    return true;
  }

  /** Returns the first row whose page has no slots, or {@code end}. */
  private static int linkKnownPages(
      int[] keys, int start, int end, int[] firstSlots, int[] lastRows, int[] links) {
    for (int row = start; row < end; row++) {
      int firstSlot = firstSlots[keys[row] >>> PAGE_BIT_COUNT];
      if (firstSlot < 0) {
        return row;
      }
      int slot = firstSlot + (keys[row] & (PAGE_SIZE - 1));
      links[row] = lastRows[slot];
      lastRows[slot] = row;
    }
    return end;
  }

  /** The slots are hashes of {@code hashBitCount} bits, or the keys themselves if that is 0. */
  private void computeSlots(List<Digit> digits, int start, int count, int hashBitCount) {
    Arrays.fill(slots, 0, count, 0);
    for (int index = 0; index < digits.size(); index++) {
      Digit digit = digits.get(index);
      System.arraycopy(digit.values(), start, digitValues, 0, count);
      if (hashBitCount == 0) {
        appendDigit(digitValues, digit.max() + 1, count, slots);
      } else if (index < digits.size() - 1) {
        hashDigit(digitValues, count, slots);
      } else {
        hashLastDigit(digitValues, hashBitCount, count, slots);
      }
    }
  }

  private static void appendDigit(int[] values, int radix, int count, int[] slots) {
    for (int row = 0; row < count; row++) {
      slots[row] = slots[row] * radix + values[row];
    }
  }

  private static void hashDigit(int[] values, int count, int[] hashes) {
    for (int row = 0; row < count; row++) {
      int hash = (hashes[row] + values[row]) * MIX_MULTIPLIER;
      hashes[row] = hash ^ hash >>> 15;
    }
  }

  private static void hashLastDigit(int[] values, int bitCount, int count, int[] hashes) {
    int mask = (1 << bitCount) - 1;
    int shift = Integer.SIZE - bitCount;
    for (int row = 0; row < count; row++) {
      int value = values[row];
      int hash = (hashes[row] + (value >>> ADJACENT_BIT_COUNT)) * HASH_MULTIPLIER;
      hashes[row] = ((hash >>> shift) + (value & ((1 << ADJACENT_BIT_COUNT) - 1))) & mask;
    }
  }

  private static void linkSlots(int[] slots, int start, int count, int[] lastRows, int[] links) {
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      links[start + index] = lastRows[slot];
      lastRows[slot] = start + index;
    }
  }

  /** Advances each link of a block through its slot, until it has the row's key or ends. */
  private void skipCollisions(List<Digit> digits, int start, int blockRowCount) {
    int[] links = previousRows;
    int[] results = slots;
    System.arraycopy(links, start, results, 0, blockRowCount);
    System.arraycopy(links, start, candidates, 0, blockRowCount);
    int count = Kernels.getCurrent().compactMatches(candidates, blockRowCount, rows);
    for (int roundCount = 1; count > 0; roundCount++) {
      checkCancellation(limits, roundCount);
      Arrays.fill(differences, 0, count, 0);
      for (Digit digit : digits) {
        addDifferences(digit.values(), start, count);
      }
      count = selectCollisions(count);
      count = advanceCandidates(links, count, results);
    }
    System.arraycopy(results, 0, links, start, blockRowCount);
  }

  private void addDifferences(int[] values, int start, int count) {
    for (int index = 0; index < count; index++) {
      differences[index] |= values[start + rows[index]] ^ values[candidates[index]];
    }
  }

  private int selectCollisions(int count) {
    int collisionCount = 0;
    for (int index = 0; index < count; index++) {
      rows[collisionCount] = rows[index];
      candidates[collisionCount] = candidates[index];
      collisionCount += -differences[index] >>> 31;
    }
    return collisionCount;
  }

  /** Keeps the rows whose slot has a further candidate, and returns their count. */
  private int advanceCandidates(int[] links, int count, int[] results) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int candidate = links[candidates[index]];
      results[row] = candidate;
      rows[remainingCount] = row;
      candidates[remainingCount] = candidate;
      remainingCount += ~candidate >>> 31;
    }
    return remainingCount;
  }
}
