package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;

/**
 * Assigns consecutive ids to packed keys: through a {@link SlotIndex} while the key space is small
 * for the rows seen, and through a {@link HashIndex} otherwise. Concurrent lookups are safe between
 * inserts.
 */
final class PackedKeyIndex {
  private static final int MAX_SLOT_BIT_COUNT = 30;
  private static final int RUN_SAMPLE_SIZE = 32;

  private final ExecutionLimits limits;
  private final PackedKeys keys;
  private final SlotIndex slotIndex;
  private final HashIndex hashIndex;
  private final boolean assignsIds;
  private int[] runIndexes = {};
  private int[] runIds = {};
  private int bitCount;
  private long insertedRowCount;
  private boolean usesSlots = true;

  /**
   * Unless it {@code assignsIds}, an insert writes no meaningful id, and a lookup only its sign.
   */
  PackedKeyIndex(boolean assignsIds, ExecutionLimits limits) {
    this.assignsIds = assignsIds;
    this.limits = limits;
    keys = new PackedKeys(limits);
    slotIndex = assignsIds ? new DirectIndex(keys, limits) : new BitmapIndex(keys, limits);
    hashIndex = new HashIndex(keys, limits);
    slotIndex.buildIndex(1);
  }

  int getKeyCount() {
    return keys.count;
  }

  long[][] getKeyWords() {
    return keys.words;
  }

  /** Returns whether {@link #findSlots} applies. */
  boolean usesSlots() {
    return usesSlots;
  }

  /** Returns whether {@link #insertSlots} applies, and is the best way to insert. */
  boolean prefersSlots() {
    return usesSlots && slotIndex.isInsertCheap();
  }

  /** Returns the slot after those of all keys. */
  int getEmptySlot() {
    return 1 << bitCount;
  }

  /** Removes all keys, in time proportional to their count. */
  void clearKeys() {
    clearIndex();
    keys.count = 0;
  }

  /** Changes the key format. {@code repacker} rewrites the existing keys in their arrays. */
  void changeLayout(int newWordCount, int newBitCount, Runnable repacker) {
    clearIndex();
    keys.setWordCount(newWordCount);
    bitCount = newBitCount;
    repacker.run();
    buildIndex(0);
  }

  /** Writes the id of each row's key to {@code ids}, adding the absent keys in row order. */
  void insertKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    if (keys.wordCount > 1 || prefersSlots() || !hasRuns(words[0], rowCount)) {
      insertRows(words, rowCount, ids, buffers);
      return;
    }
    // A key that comes from a parent row is looked up once, not once per child.
    runIndexes = limits.growArray(runIndexes, CHUNK_SIZE);
    runIds = limits.growArray(runIds, CHUNK_SIZE);
    Kernels kernels = Kernels.getCurrent();
    int runCount = kernels.findRuns(words[0], rowCount, buffers.longs(), runIndexes);
    insertRows(new long[][] {buffers.longs()}, runCount, runIds, buffers);
    if (assignsIds) {
      kernels.gatherInts(runIds, runIndexes, rowCount, ids);
    }
  }

  /** Like {@link #insertKeys}, for keys that are already ints. */
  void insertSlots(int[] slots, int rowCount, int[] ids) {
    insertedRowCount += rowCount;
    keys.reserveKeys(rowCount);
    slotIndex.insertSlots(slots, rowCount, ids);
  }

  /** Writes the id of each row's key to {@code ids}, or -1 if it is absent. */
  void findKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    if (usesSlots) {
      findSlots(narrowKeys(words[0], rowCount, ids), rowCount, ids);
    } else {
      hashIndex.findKeys(words, rowCount, ids, buffers);
    }
  }

  /** Like {@link #findKeys}, for keys that are already ints. */
  void findSlots(int[] slots, int rowCount, int[] ids) {
    slotIndex.findSlots(slots, rowCount, ids);
  }

  private static boolean hasRuns(long[] words, int rowCount) {
    int sampleEnd = Math.min(rowCount, RUN_SAMPLE_SIZE);
    int repeatCount = 0;
    for (int row = 1; row < sampleEnd; row++) {
      repeatCount += words[row] == words[row - 1] ? 1 : 0;
    }
    return repeatCount > RUN_SAMPLE_SIZE / 4;
  }

  private void insertRows(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    if (!usesSlots && !hashIndex.hasRoom(rowCount)) {
      clearIndex();
      buildIndex(rowCount);
    }
    if (usesSlots) {
      insertSlots(narrowKeys(words[0], rowCount, buffers.slots()), rowCount, ids);
    } else {
      insertedRowCount += rowCount;
      keys.reserveKeys(rowCount);
      hashIndex.insertKeys(words, rowCount, ids, buffers);
    }
  }

  private int[] narrowKeys(long[] words, int rowCount, int[] slots) {
    int emptySlot = getEmptySlot();
    Kernels.getCurrent().computeOffsets(words, null, 0, emptySlot - 1L, emptySlot, rowCount, slots);
    return slots;
  }

  private void clearIndex() {
    if (usesSlots) {
      slotIndex.clearIndex();
    } else {
      hashIndex.clearIndex();
    }
  }

  private void buildIndex(int addedCount) {
    usesSlots = bitCount <= MAX_SLOT_BIT_COUNT && canAffordSlots(getEmptySlot());
    if (usesSlots) {
      slotIndex.buildIndex(getEmptySlot());
    } else {
      hashIndex.buildIndex(addedCount);
    }
  }

  private boolean canAffordSlots(int slotCount) {
    long missingBytes = slotIndex.getMissingBytes(slotCount);
    return missingBytes == 0
        || (slotIndex.isWorthwhile(slotCount, insertedRowCount)
            && missingBytes <= limits.getAvailableBytes() / 4);
  }
}
