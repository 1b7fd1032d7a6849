package dev.cohash.engine.group;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/**
 * Assigns consecutive ids to packed keys: through a {@link SlotIndex} while the key space is small
 * for the rows seen, and through a {@link HashIndex} otherwise. Concurrent lookups are safe between
 * inserts.
 */
final class PackedKeyIndex {
  private static final int MAX_SLOT_BIT_COUNT = 30;

  /**
   * A direct index of fewer slots fits the L2 cache, and takes fewer instructions than a bitmap.
   */
  private static final int MIN_FILTERED_SLOT_COUNT = 1 << 19;

  private static final int MAX_SPARSE_FILTER_SLOT_COUNT = 1 << 21;
  private static final int MAX_FILTER_SLOTS_PER_KEY = 128;

  private final ExecutionLimits limits;

  /** A direct index of keys this wide stays in the L2 cache. */
  private static final int MAX_CACHED_SLOT_BIT_COUNT = 16;

  private final PackedKeys keys;
  private final SlotIndex slotIndex;
  private final HashIndex hashIndex;

  /** The set of keys. If ids are assigned, it is built only for lookups. */
  private final BitmapIndex bitmap;

  private boolean hasFilter;
  private int bitCount;
  private long insertedRowCount;
  private boolean usesSlots = true;

  /**
   * Unless it {@code assignsIds}, an insert writes no meaningful id, and a lookup only its sign.
   */
  PackedKeyIndex(boolean assignsIds, boolean allowsLookups, ExecutionLimits limits) {
    this.limits = limits;
    keys = new PackedKeys(limits);
    bitmap = new BitmapIndex(keys, limits);
    slotIndex = assignsIds ? new DirectIndex(keys, !allowsLookups, limits) : bitmap;
    hashIndex = new HashIndex(keys, limits);
    slotIndex.buildIndex(1);
  }

  int getKeyCount() {
    return keys.count;
  }

  long[][] getKeyWords() {
    return keys.words;
  }

  /** Returns whether {@link #insertSlots} applies. */
  boolean usesSlots() {
    return usesSlots;
  }

  /** Returns the slot after those of all keys. */
  int getEmptySlot() {
    return 1 << bitCount;
  }

  /** Removes all keys, in time proportional to their count. */
  void clearKeys() {
    clearIndex();
    hashIndex.recordKeyCount();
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

  /** Writes the id of each row's key to {@code groups}, adding the absent keys in row order. */
  void insertKeys(long[][] words, int rowCount, GroupRuns groups, KeyBuffers buffers) {
    if (!usesSlots && !hashIndex.hasRoom(rowCount)) {
      clearIndex();
      buildIndex(rowCount);
    }
    if (usesSlots) {
      insertSlots(narrowKeys(words[0], rowCount, buffers.slots()), rowCount, groups);
      return;
    }
    reserveKeys(rowCount);
    if (keys.wordCount == 1
        && groups.findRuns(numberRuns(words[0], rowCount, buffers.slots()), rowCount, false)) {
      Kernels.getCurrent()
          .gatherLongs(words[0], groups.getRunStarts(), groups.getRunCount(), buffers.longs());
      hashIndex.insertKeys(
          new long[][] {buffers.longs()}, groups.getRunCount(), groups.getRunGroups(), buffers);
    } else {
      hashIndex.insertKeys(words, rowCount, groups.openRowGroups(), buffers);
    }
  }

  /** Like {@link #insertKeys}, for keys that are already ints. Overwrites {@code slots}. */
  void insertSlots(int[] slots, int rowCount, GroupRuns groups) {
    reserveKeys(rowCount);
    boolean isCached = bitCount <= MAX_CACHED_SLOT_BIT_COUNT;
    if (!(isCached && groups.expandsShortRuns()) && groups.findRuns(slots, rowCount, isCached)) {
      Chunks.gatherInts(slots, groups.getRunStarts(), groups.getRunCount(), slots);
      slotIndex.insertSlots(slots, groups.getRunCount(), groups.getRunGroups());
    } else {
      slotIndex.insertSlots(slots, rowCount, groups.openRowGroups());
    }
  }

  /** Adds a bitmap that rejects absent keys without a cache miss or a mispredicted branch. */
  void buildFilter() {
    hasFilter =
        usesSlots
            ? slotIndex instanceof DirectIndex && getEmptySlot() >= MIN_FILTERED_SLOT_COUNT
            : bitCount <= MAX_SLOT_BIT_COUNT
                && getEmptySlot()
                    <= Math.max(
                        MAX_SPARSE_FILTER_SLOT_COUNT, (long) keys.count * MAX_FILTER_SLOTS_PER_KEY);
    if (hasFilter) {
      bitmap.buildIndex(getEmptySlot());
    }
  }

  /** Returns whether {@link #selectSlots} applies. */
  boolean selectsSlots() {
    return usesSlots || hasFilter;
  }

  /** Writes the id of each row's key to {@code ids}, or -1 if it is absent. */
  void findKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    if (usesSlots) {
      slotIndex.findSlots(narrowKeys(words[0], rowCount, ids), rowCount, ids);
    } else {
      hashIndex.findKeys(words, rowCount, ids, buffers);
    }
  }

  /**
   * Selects the rows whose slot in {@code buffers} has a key, writes their ids, and returns their
   * count.
   */
  int selectSlots(
      KeyBuffers buffers, int rowCount, boolean expectsMisses, int[] selection, int[] ids) {
    int[] slots = buffers.slots();
    boolean usesFilter = hasFilter && (expectsMisses || !usesSlots);
    if (!usesFilter && slotIndex instanceof DirectIndex) {
      slotIndex.findSlots(slots, rowCount, ids);
      return Kernels.getCurrent().compactMatches(ids, rowCount, selection);
    }
    int selectedCount = bitmap.selectPresentSlots(buffers, rowCount, selection);
    if (!usesFilter) {
      Arrays.fill(ids, 0, selectedCount, 0);
    } else if (usesSlots) {
      slotIndex.findSlots(slots, selectedCount, ids);
    } else {
      Kernels.getCurrent().widenInts(slots, 0, selectedCount, buffers.longs());
      hashIndex.findKeys(new long[][] {buffers.longs()}, selectedCount, ids, buffers);
    }
    return selectedCount;
  }

  private void reserveKeys(int rowCount) {
    insertedRowCount += rowCount;
    keys.reserveKeys(rowCount);
  }

  /** Returns numbers that change from row to row exactly where {@code words} do. */
  private static int[] numberRuns(long[] words, int rowCount, int[] output) {
    int runIndex = 0;
    output[0] = 0;
    for (int row = 1; row < rowCount; row++) {
      long difference = words[row] ^ words[row - 1];
      runIndex += (int) ((difference | -difference) >>> 63);
      output[row] = runIndex;
    }
    return output;
  }

  private int[] narrowKeys(long[] words, int rowCount, int[] slots) {
    int emptySlot = getEmptySlot();
    Kernels.getCurrent().computeOffsets(words, null, 0, emptySlot - 1L, emptySlot, rowCount, slots);
    return slots;
  }

  private void clearIndex() {
    if (hasFilter) {
      bitmap.clearIndex();
      hasFilter = false;
    }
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
      slotIndex.releaseIndex();
      hashIndex.buildIndex(addedCount, bitCount);
    }
  }

  private boolean canAffordSlots(int slotCount) {
    long missingBytes = slotIndex.getMissingBytes(slotCount);
    return missingBytes == 0
        || (slotIndex.isWorthwhile(slotCount, insertedRowCount)
            && missingBytes <= limits.getAvailableBytes() / 4);
  }
}
