package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import java.util.Arrays;

/**
 * The state of a value set in an array with a slot for every group and key: either a word of {@link
 * PackedValues}, or a count and two extremes. It accepts rows while the array is small for the rows
 * seen, since {@link #evictSlots} reads all of it. See journal/value-sets.md.
 */
final class DenseValues {
  /** Receives the used slots in chunks, as the columns group, key and each word of the state. */
  interface SlotConsumer {
    void consumeSlots(int[] groups, LongVector keys, long[][] states, int slotCount);
  }

  /** An extreme is stored as its distance from this or its negation, so that 0 is neutral. */
  private static final long VALUE_LIMIT = 1L << 61;

  private static final int FREE_WORD_COUNT = 1 << 14;
  private static final int MAX_WORDS_PER_ROW = 2;
  private static final int MAX_WORD_COUNT = 1 << 22;
  private static final int BIN_WORD_COUNT = 3;

  private final int slotWordCount;
  private final ExecutionLimits limits;
  private final int[] slots = new int[CHUNK_SIZE];
  private long[] words = {};
  private long minKey;

  /** The slots of each group, or 0 if no slot is in use. */
  private int keyCount;

  private int groupCount;
  private long seenRowCount;
  private long previousRowCount;

  DenseValues(boolean isPacked, ExecutionLimits limits) {
    slotWordCount = isPacked ? 1 : BIN_WORD_COUNT;
    this.limits = limits;
  }

  /** Sets the counter of each value; returns false, and adds nothing, if there are too many. */
  boolean addCounters(int[] groups, int totalGroupCount, Offsets values, int rowCount) {
    int shift = PackedValues.INDEX_BIT_COUNT;
    if (!reserveSlots(totalGroupCount, values.min() >> shift, values.max() >> shift, rowCount)) {
      return false;
    }
    int base = (int) (values.min() - (minKey << shift));
    computeSlots(groups, keyCount << shift, values.values(), base, rowCount, slots);
    setCounters(slots, rowCount, words);
    return true;
  }

  /** Like {@link #addCounters}, but counts each row for its key, with the extremes of the key. */
  boolean addBins(int[] groups, int totalGroupCount, Offsets keys, Offsets values, int rowCount) {
    if (values.min() <= -VALUE_LIMIT
        || values.max() >= VALUE_LIMIT
        || !reserveSlots(totalGroupCount, keys.min(), keys.max(), rowCount)) {
      return false;
    }
    computeSlots(groups, keyCount, keys.values(), (int) (keys.min() - minKey), rowCount, slots);
    updateBins(slots, values.values(), values.min(), rowCount, words);
    return true;
  }

  /** Passes the used slots to {@code consumer}, and clears them. */
  void evictSlots(SlotConsumer consumer) {
    int capacity = Math.min(CHUNK_SIZE, groupCount * keyCount);
    long[] keys = new long[capacity];
    long[][] states = new long[slotWordCount][capacity];
    LongVector keyVector = new LongVector(keys, null, minKey, minKey + keyCount - 1);
    int count = 0;
    for (int group = 0, index = 0; group < groupCount; group++) {
      for (int key = 0; key < keyCount; key++, index += slotWordCount) {
        if (words[index] != 0) {
          slots[count] = group;
          keys[count] = minKey + key;
          for (int word = 0; word < slotWordCount; word++) {
            states[word][count] = words[index + word];
          }
          if (++count == capacity) {
            limits.checkCancellation();
            consumer.consumeSlots(slots, keyVector, states, count);
            count = 0;
          }
        }
      }
    }
    if (count > 0) {
      consumer.consumeSlots(slots, keyVector, states, count);
    }
    clearSlots();
  }

  /** Returns the counters, minimums or maximums of evicted slots. Overwrites their states. */
  static LongVector decodeStates(ValueSetPlan.Column column, long[][] states, int slotCount) {
    if (column == ValueSetPlan.Column.COUNTERS) {
      return new LongVector(states[0], null);
    }
    boolean isMinimum = column == ValueSetPlan.Column.MIN;
    long[] values = states[isMinimum ? 1 : 2];
    for (int slot = 0; slot < slotCount; slot++) {
      values[slot] = isMinimum ? VALUE_LIMIT - values[slot] : values[slot] - VALUE_LIMIT;
    }
    return LongValues.tightenBounds(new LongVector(values, null), slotCount);
  }

  /** Starts another input, which is expected to have as many rows as the last. */
  void clearSlots() {
    Arrays.fill(words, 0, groupCount * keyCount * slotWordCount, 0);
    groupCount = 0;
    keyCount = 0;
    previousRowCount = seenRowCount == 0 ? previousRowCount : seenRowCount;
    seenRowCount = 0;
  }

  private boolean reserveSlots(int totalGroupCount, long min, long max, int rowCount) {
    seenRowCount += rowCount;
    long newMin = minKey;
    long newMax = minKey + keyCount - 1;
    if (keyCount == 0 || min < newMin || max > newMax) {
      newMin = keyCount == 0 ? min : Math.min(min, newMin);
      newMax = keyCount == 0 ? max : Math.max(max, newMax);
      if (!Offsets.canSpan(newMin, newMax)) {
        return false;
      }
      // Rounding to an eighth of the span makes it grow geometrically.
      long lowBits = Long.highestOneBit((newMax - newMin) >>> 3 | 1) - 1;
      newMin &= ~lowBits;
      newMax |= lowBits;
    } else if (totalGroupCount <= groupCount) {
      return true;
    }
    long newKeyCount = newMax - newMin + 1;
    if (newKeyCount > MAX_WORD_COUNT
        || !canAffordWords(totalGroupCount * newKeyCount * slotWordCount)) {
      return false;
    }
    words = limits.growArray(words, totalGroupCount * newKeyCount * slotWordCount);
    if (keyCount > 0 && newKeyCount > keyCount) {
      moveGroups((int) (minKey - newMin), (int) newKeyCount);
    }
    minKey = newMin;
    keyCount = (int) newKeyCount;
    groupCount = totalGroupCount;
    return true;
  }

  private boolean canAffordWords(long wordCount) {
    long rowCount = Math.max(seenRowCount, previousRowCount);
    return wordCount <= Math.min(MAX_WORD_COUNT, FREE_WORD_COUNT + MAX_WORDS_PER_ROW * rowCount)
        && (wordCount <= words.length || wordCount * Long.BYTES <= limits.getAvailableBytes() / 16);
  }

  /** Gives each group {@code newKeyCount} slots, of which its own start at {@code firstKey}. */
  private void moveGroups(int firstKey, int newKeyCount) {
    int length = keyCount * slotWordCount;
    int newLength = newKeyCount * slotWordCount;
    for (int group = groupCount - 1; group >= 0; group--) {
      int start = group * newLength + firstKey * slotWordCount;
      System.arraycopy(words, group * length, words, start, length);
      Arrays.fill(words, group * newLength, start, 0);
      Arrays.fill(words, start + length, (group + 1) * newLength, 0);
    }
  }

  private static void computeSlots(
      int[] groups, int stride, int[] offsets, int base, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = groups[row] * stride + offsets[row] + base;
    }
  }

  private static void setCounters(int[] counterIndexes, int rowCount, long[] words) {
    for (int row = 0; row < rowCount; row++) {
      int index = counterIndexes[row];
      words[index >>> PackedValues.INDEX_BIT_COUNT] |= 1L << (2 * index);
    }
  }

  private static void updateBins(
      int[] slots, int[] offsets, long base, int rowCount, long[] words) {
    long lowBase = VALUE_LIMIT - base;
    long highBase = VALUE_LIMIT + base;
    for (int row = 0; row < rowCount; row++) {
      int index = slots[row] * BIN_WORD_COUNT;
      words[index]++;
      long low = lowBase - offsets[row];
      long high = highBase + offsets[row];
      // A slot soon has its extremes, so this branch is cheaper than two more stores.
      if (((words[index + 1] - low) | (words[index + 2] - high)) < 0) {
        words[index + 1] = Math.max(words[index + 1], low);
        words[index + 2] = Math.max(words[index + 2], high);
      }
    }
  }
}
