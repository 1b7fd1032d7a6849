package dev.cohash.engine.group;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/** A bit per slot, for a set whose keys need no ids: an insert writes none, a lookup writes 0. */
final class BitmapIndex implements SlotIndex {
  private static final int ALWAYS_WORTHWHILE_SLOT_COUNT = 1 << 24;
  private static final int MAX_SLOTS_PER_ROW = 1024;

  private final PackedKeys keys;
  private final ExecutionLimits limits;
  private int[] bitmap = {};
  private int wordCount;

  BitmapIndex(PackedKeys keys, ExecutionLimits limits) {
    this.keys = keys;
    this.limits = limits;
  }

  @Override
  public long getMissingBytes(int slotCount) {
    return Math.max(0, slotCount / Integer.SIZE + 1L - bitmap.length) * Integer.BYTES;
  }

  @Override
  public boolean isWorthwhile(int slotCount, long insertedRowCount) {
    return slotCount
        <= Math.max(ALWAYS_WORTHWHILE_SLOT_COUNT, insertedRowCount * MAX_SLOTS_PER_ROW);
  }

  @Override
  public void buildIndex(int slotCount) {
    wordCount = slotCount / Integer.SIZE + 1;
    bitmap = limits.growArray(bitmap, wordCount);
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      bitmap[(int) (storedKeys[id] >>> 5)] |= 1 << (int) storedKeys[id];
    }
  }

  @Override
  public void releaseIndex() {
    limits.releaseBytes((long) bitmap.length * Integer.BYTES);
    bitmap = new int[0];
  }

  @Override
  public void clearIndex() {
    if (keys.count > wordCount / 16) {
      Arrays.fill(bitmap, 0, wordCount, 0);
      return;
    }
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      bitmap[(int) (storedKeys[id] >>> 5)] = 0;
    }
  }

  @Override
  public void insertSlots(int[] slots, int rowCount, int[] ids) {
    int[] bits = bitmap;
    long[] storedKeys = keys.words[0];
    int count = keys.count;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      int word = bits[slot >>> 5];
      storedKeys[count] = slot;
      count += ~word >>> slot & 1;
      bits[slot >>> 5] = word | 1 << slot;
    }
    keys.count = count;
  }

  @Override
  public void findSlots(int[] slots, int rowCount, int[] ids) {
    int[] bits = bitmap;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      ids[row] = (bits[slot >>> 5] >>> slot & 1) - 1;
    }
  }

  /**
   * Selects the rows whose slot in {@code buffers} is present, moves those slots to the front, and
   * returns their count.
   */
  int selectPresentSlots(KeyBuffers buffers, int rowCount, int[] selection) {
    Kernels kernels = Kernels.getCurrent();
    var _ = kernels.flagSetBits(bitmap, buffers.slots(), rowCount, buffers.flags(), selection);
    return kernels.selectFlags(buffers.flags(), rowCount, selection);
  }
}
