package dev.cohash.engine.group;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/** An array with the id of each key, and -1 in the other slots. */
final class DirectIndex implements SlotIndex {
  private static final int ALWAYS_WORTHWHILE_SLOT_COUNT = 1 << 18;
  private static final int MAX_SLOTS_PER_ROW = 64;

  /**
   * Past this size, the array must not be much larger than a hash table of the same keys. It holds
   * the root ordinals of a full-size partition, of which a bucket touches a few dense ranges.
   */
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 23;

  private static final int MAX_SLOTS_PER_KEY = 32;
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 17;

  /** A loop without a branch is faster if new keys are more frequent than this. */
  private static final int MAX_ROWS_PER_NEW_KEY = 16;

  private final PackedKeys keys;
  private final boolean defersSlots;
  private final ExecutionLimits limits;
  private final int[] missingRows = new int[Chunks.CHUNK_SIZE];
  private int[] table = {};
  private int slotCount;
  private boolean expectsNewKeys;

  /** Whether the stored keys ascend, and {@link #table} has none of them. */
  private boolean isDeferred;

  /** If it {@code defersSlots}, it allows no {@link #findSlots}. */
  DirectIndex(PackedKeys keys, boolean defersSlots, ExecutionLimits limits) {
    this.defersSlots = defersSlots;
    this.keys = keys;
    this.limits = limits;
  }

  @Override
  public long getMissingBytes(int slotCount) {
    return Math.max(0, slotCount + 1L - table.length) * Integer.BYTES;
  }

  @Override
  public boolean isWorthwhile(int slotCount, long insertedRowCount) {
    return slotCount <= Math.max(ALWAYS_WORTHWHILE_SLOT_COUNT, insertedRowCount * MAX_SLOTS_PER_ROW)
        && slotCount <= Math.max(MAX_SPARSE_SLOT_COUNT, (long) keys.count * MAX_SLOTS_PER_KEY);
  }

  @Override
  public void buildIndex(int slotCount) {
    this.slotCount = slotCount;
    int oldLength = table.length;
    table = limits.growArray(table, slotCount + 1L);
    Arrays.fill(table, oldLength, table.length, -1);
    indexStoredKeys();
  }

  private void indexStoredKeys() {
    isDeferred = false;
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      table[(int) storedKeys[id]] = id;
    }
  }

  @Override
  public void releaseIndex() {
    limits.releaseBytes((long) table.length * Integer.BYTES);
    table = new int[0];
  }

  @Override
  public void clearIndex() {
    if (isDeferred) {
      isDeferred = false;
      return;
    }
    if (keys.count > slotCount / 16) {
      Arrays.fill(table, 0, slotCount, -1);
      return;
    }
    long[] storedKeys = keys.words[0];
    for (int id = 0; id < keys.count; id++) {
      table[(int) storedKeys[id]] = -1;
    }
  }

  @Override
  public void insertSlots(int[] slots, int rowCount, int[] ids) {
    if ((isDeferred || (defersSlots && keys.count == 0))
        && appendAscendingSlots(slots, rowCount, ids)) {
      return;
    }
    if (isDeferred) {
      indexStoredKeys();
    }
    int previousCount = keys.count;
    // Even if it is repeated below, this pass pays: its cache misses overlap.
    if (!expectsNewKeys || slotCount > MAX_CACHED_SLOT_COUNT) {
      findSlots(slots, rowCount, ids);
    }
    if (expectsNewKeys) {
      insertWithoutBranch(slots, rowCount, ids);
    } else if (Kernels.getCurrent().combineBits(ids, rowCount) < 0) {
      insertMissingRows(slots, rowCount, ids);
    }
    expectsNewKeys = (keys.count - previousCount) * MAX_ROWS_PER_NEW_KEY > rowCount;
  }

  @Override
  public void findSlots(int[] slots, int rowCount, int[] ids) {
    Chunks.gatherInts(table, slots, rowCount, ids);
  }

  /**
   * Numbers slots that ascend, as the parents of stored children do, without the table. Returns
   * false if they do not.
   */
  private boolean appendAscendingSlots(int[] slots, int rowCount, int[] ids) {
    long[] storedKeys = keys.words[0];
    long lastKey = keys.count == 0 ? -1 : storedKeys[keys.count - 1];
    if (rowCount == 0 || slots[0] < lastKey || !Kernels.getCurrent().isAscending(slots, rowCount)) {
      return false;
    }
    int firstId = slots[0] == lastKey ? keys.count - 1 : keys.count;
    for (int row = 0; row < rowCount; row++) {
      storedKeys[firstId + row] = slots[row];
    }
    Chunks.fillSequence(firstId, rowCount, ids);
    keys.count = firstId + rowCount;
    isDeferred = true;
    return true;
  }

  private void insertMissingRows(int[] slots, int rowCount, int[] ids) {
    int missingCount = Chunks.selectUnmatchedRows(ids, rowCount, missingRows);
    for (int index = 0; index < missingCount; index++) {
      int slot = slots[missingRows[index]];
      if (table[slot] < 0) {
        keys.words[0][keys.count] = slot;
        table[slot] = keys.count++;
      }
      ids[missingRows[index]] = table[slot];
    }
  }

  private void insertWithoutBranch(int[] slots, int rowCount, int[] ids) {
    int[] entries = table;
    long[] storedKeys = keys.words[0];
    int count = keys.count;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      int entry = entries[slot];
      int newKeyMask = entry >> 31;
      storedKeys[count] = slot;
      entry &= count | ~newKeyMask;
      count -= newKeyMask;
      entries[slot] = entry;
      ids[row] = entry;
    }
    keys.count = count;
  }
}
