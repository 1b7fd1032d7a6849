package dev.cohash.engine.group;

import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** A bit per slot, for a set whose keys need no ids: an insert writes none, a lookup writes 0. */
final class BitmapIndex implements SlotIndex {
  private static final int ALWAYS_WORTHWHILE_SLOT_COUNT = 1 << 24;
  private static final int MAX_SLOTS_PER_ROW = 1024;

  private final PackedKeys keys;
  private final ExecutionLimits limits;
  private long[] bitmap = {};
  private int wordCount;

  BitmapIndex(PackedKeys keys, ExecutionLimits limits) {
    this.keys = keys;
    this.limits = limits;
  }

  @Override
  public long getMissingBytes(int slotCount) {
    return Math.max(0, slotCount / Long.SIZE + 1L - bitmap.length) * Long.BYTES;
  }

  @Override
  public boolean isWorthwhile(int slotCount, long insertedRowCount) {
    return slotCount
        <= Math.max(ALWAYS_WORTHWHILE_SLOT_COUNT, insertedRowCount * MAX_SLOTS_PER_ROW);
  }

  @Override
  public void buildIndex(int slotCount) {
    wordCount = slotCount / Long.SIZE + 1;
    bitmap = limits.growArray(bitmap, wordCount);
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      bitmap[(int) (storedKeys[id] >>> 6)] |= 1L << storedKeys[id];
    }
  }

  @Override
  public void releaseIndex() {
    limits.releaseBytes((long) bitmap.length * Long.BYTES);
    bitmap = new long[0];
  }

  @Override
  public void clearIndex() {
    if (keys.count > wordCount / 8) {
      Arrays.fill(bitmap, 0, wordCount, 0);
      return;
    }
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      bitmap[(int) (storedKeys[id] >>> 6)] = 0;
    }
  }

  @Override
  public void insertSlots(int[] slots, int rowCount, int[] ids) {
    long[] bits = bitmap;
    long[] storedKeys = keys.words[0];
    int count = keys.count;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      long word = bits[slot >>> 6];
      storedKeys[count] = slot;
      count += (int) (~word >>> slot) & 1;
      bits[slot >>> 6] = word | 1L << slot;
    }
    keys.count = count;
  }

  @Override
  public void findSlots(int[] slots, int rowCount, int[] ids) {
    long[] bits = bitmap;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      ids[row] = ((int) (bits[slot >>> 6] >>> slot) & 1) - 1;
    }
  }
}
