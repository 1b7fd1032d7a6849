package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.type.DataType;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.TableLayout;
import java.util.Arrays;
import java.util.List;

/** Numbers distinct keys from 0, in order of first appearance. Not thread-safe. */
public final class KeySet {
  public static final int ABSENT = -1;
  public static final int NULL_KEY = -2;

  private final KeyBlock block;
  private long[] highs = new long[8];
  private long[] lows = new long[8];
  private long[] leadingValues = new long[8];

  /** By column and id; no columns if the key consists of plain longs. */
  private final long[][] valueHashes;

  /** An open-addressing table of each id plus one, at most half full. */
  private int[] slots = new int[16];

  private int keyCount;

  public KeySet(List<DataType> types) {
    this.block = new KeyBlock(types);
    this.valueHashes =
        new long[types.stream().allMatch(TableLayout::isPlainLong) ? 0 : types.size()][8];
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the array of each key's {@link KeyBlock#getLeadingValue}, by id. */
  long[] getLeadingValues() {
    return leadingValues;
  }

  /** Returns the hashes of some columns of the keys, which must not all be plain longs. */
  SortedHashes hashColumns(List<Integer> positions) {
    long[] hashes = new long[keyCount];
    for (int position : positions) {
      Arrays.setAll(hashes, id -> KeyHasher.extendHash(hashes[id], valueHashes[position][id]));
    }
    return new SortedHashes(hashes);
  }

  /**
   * Adds the keys of rows {@code [start, start + count)}, and stores the id of each, or {@link
   * #NULL_KEY}, from {@code ids[offset]}.
   */
  public void addKeys(List<ColumnSource> columns, int start, int count, int[] ids, int offset) {
    for (int first = 0, length; first < count; first += length) {
      length = Math.min(BLOCK_ROW_COUNT, count - first);
      for (ColumnSource column : columns) {
        length = column.getChunkRowCount(start + first, length);
      }
      block.encodeKeys(columns, start + first, length);
      for (int index = 0; index < length; index++) {
        ids[offset + first + index] = block.isNull(index) ? NULL_KEY : addKey(index);
      }
    }
  }

  /** Returns the id of a key of {@code keys}, {@link #ABSENT} or {@link #NULL_KEY}. */
  public int findKey(KeyBlock keys, int index) {
    return keys.isNull(index)
        ? NULL_KEY
        : slots[findSlot(keys.getHigh(index), keys.getLow(index))] - 1;
  }

  private int addKey(int index) {
    if (keyCount == highs.length) {
      growTable();
    }
    int slot = findSlot(block.getHigh(index), block.getLow(index));
    if (slots[slot] == 0) {
      highs[keyCount] = block.getHigh(index);
      lows[keyCount] = block.getLow(index);
      leadingValues[keyCount] = block.getLeadingValue(index);
      for (int position = 0; position < valueHashes.length; position++) {
        valueHashes[position][keyCount] = block.hashValue(position, index);
      }
      slots[slot] = ++keyCount;
    }
    return slots[slot] - 1;
  }

  private int findSlot(long high, long low) {
    long hash = (high ^ high >>> 29 ^ low * 0xc2b2ae3d27d4eb4fL) * 0x9e3779b97f4a7c15L;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
    while (slots[slot] != 0 && (highs[slots[slot] - 1] != high || lows[slots[slot] - 1] != low)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void growTable() {
    highs = Arrays.copyOf(highs, 2 * keyCount);
    lows = Arrays.copyOf(lows, 2 * keyCount);
    leadingValues = Arrays.copyOf(leadingValues, 2 * keyCount);
    Arrays.setAll(valueHashes, position -> Arrays.copyOf(valueHashes[position], 2 * keyCount));
    slots = new int[4 * keyCount];
    for (int id = 0; id < keyCount; id++) {
      slots[findSlot(highs[id], lows[id])] = id + 1;
    }
  }
}
