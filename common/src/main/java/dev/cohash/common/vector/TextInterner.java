package dev.cohash.common.vector;

import dev.cohash.common.memory.ArrayAllocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Assigns consecutive ids to distinct strings. Concurrent lookups are safe between inserts. */
public final class TextInterner {
  /** Up to this many strings survive {@link #trimEntries}, so that ids stay valid and cached. */
  private static final int MAX_RETAINED_ENTRY_COUNT = 4096;

  /** Long strings would otherwise accumulate in a buffer that is cleared to bound its memory. */
  private static final int MAX_RETAINED_BYTES = 2 << 20;

  private static final int MIN_SLOT_COUNT = 16;

  /**
   * With more slots, a lookup misses the L2 cache three times in a row unless they are prefetched.
   */
  private static final int MAX_CACHED_SLOT_COUNT = 1 << 15;

  private static final int PREFETCH_BATCH_SIZE = 256;

  private final ArrayAllocator allocator;
  private byte[] bytes = {};
  private int[] offsets = {0};
  private int entryCount;
  private int indexedCount;
  private int generation;
  private @Nullable TextDictionary dictionary;

  /** Open addressing; a slot holds the hash in its high half and the id plus one in its low. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  private int slotMask = MIN_SLOT_COUNT - 1;

  public TextInterner(ArrayAllocator allocator) {
    this.allocator = allocator;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public int getByteCount() {
    return offsets[entryCount];
  }

  /** Returns a number that changes whenever earlier ids become invalid. */
  public int getGeneration() {
    return generation;
  }

  /** Returns the strings by id. The identity changes only when the entries do. */
  public TextDictionary getDictionary() {
    if (dictionary == null) {
      dictionary = new TextDictionary(bytes, offsets, entryCount);
    }
    return dictionary;
  }

  /**
   * Returns the strings by id, canonical unless some are unindexed, in arrays of {@link
   * #countCopiedBytes} bytes.
   */
  public TextDictionary copyDictionary() {
    return new TextDictionary(
        Arrays.copyOf(bytes, getByteCount()),
        Arrays.copyOf(offsets, entryCount + 1),
        entryCount,
        indexedCount == entryCount);
  }

  public long countCopiedBytes() {
    return getByteCount() + (entryCount + 1L) * Integer.BYTES;
  }

  /** Declares that no id is in use, and drops the entries if there are many or long ones. */
  public void trimEntries() {
    if (entryCount > MAX_RETAINED_ENTRY_COUNT || getByteCount() > MAX_RETAINED_BYTES) {
      Arrays.fill(slots, 0, slotMask + 1, 0);
      slotMask = MIN_SLOT_COUNT - 1;
      entryCount = 0;
      indexedCount = 0;
      dictionary = null;
      generation++;
    }
  }

  /** Returns the id of an entry of {@code source}. If absent, it is added or -1 is returned. */
  public int resolveId(TextDictionary source, int code, boolean insertsAbsent) {
    return resolveId(source.getBytes(), source.getStart(code), source.getEnd(code), insertsAbsent);
  }

  /**
   * Returns the id of {@code sourceBytes[start, end)}. If absent, it is added or -1 is returned.
   */
  public int resolveId(byte[] sourceBytes, int start, int end, boolean insertsAbsent) {
    return resolveHashedId(
        sourceBytes,
        start,
        end,
        (int) (TextDictionary.hashBytes(sourceBytes, start, end) >>> 32),
        insertsAbsent);
  }

  /** Like {@link #resolveId} for each of {@code codes}, in order, and faster for many strings. */
  public void resolveIds(
      TextDictionary source, int[] codes, int count, boolean insertsAbsent, int[] ids) {
    int[] hashes = new int[Math.min(count, PREFETCH_BATCH_SIZE)];
    int[] positions = new int[hashes.length];
    for (int start = 0; start < count; start += PREFETCH_BATCH_SIZE) {
      int batchSize = Math.min(count - start, PREFETCH_BATCH_SIZE);
      for (int index = 0; index < batchSize; index++) {
        hashes[index] = (int) (source.hashEntry(codes[start + index]) >>> 32);
      }
      if (slotMask >= MAX_CACHED_SLOT_COUNT && bytes.length > 0) {
        prefetchEntries(hashes, batchSize, positions);
      }
      for (int index = 0; index < batchSize; index++) {
        int code = codes[start + index];
        ids[start + index] =
            resolveHashedId(
                source.getBytes(),
                source.getStart(code),
                source.getEnd(code),
                hashes[index],
                insertsAbsent);
      }
    }
  }

  /** Loads the entry in the home slot of each hash, in loops whose cache misses overlap. */
  private void prefetchEntries(int[] hashes, int count, int[] positions) {
    for (int index = 0; index < count; index++) {
      positions[index] = (int) slots[hashes[index] & slotMask];
    }
    for (int index = 0; index < count; index++) {
      positions[index] = offsets[positions[index]];
    }
    for (int index = 0; index < count; index++) {
      positions[index] = bytes[positions[index] - Integer.signum(positions[index])];
    }
  }

  private int resolveHashedId(
      byte[] sourceBytes, int start, int end, int hash, boolean insertsAbsent) {
    int slot = hash & slotMask;
    for (; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int id = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> 32) == hash
          && Arrays.equals(bytes, offsets[id], offsets[id + 1], sourceBytes, start, end)) {
        return id;
      }
    }
    if (!insertsAbsent) {
      return -1;
    }
    int id = appendBytes(sourceBytes, start, end);
    slots[slot] = ((long) hash << 32) | entryCount;
    if (++indexedCount > slotMask / 2) {
      doubleSlots();
    }
    return id;
  }

  /** Adds an entry of {@code source} under a new id, which {@link #resolveId} never returns. */
  public int appendUnindexed(TextDictionary source, int code) {
    return appendBytes(source.getBytes(), source.getStart(code), source.getEnd(code));
  }

  private int appendBytes(byte[] sourceBytes, int start, int end) {
    int offset = offsets[entryCount];
    bytes = allocator.growArray(bytes, (long) offset + end - start);
    offsets = allocator.growArray(offsets, entryCount + 2L);
    System.arraycopy(sourceBytes, start, bytes, offset, end - start);
    offsets[++entryCount] = offset + end - start;
    dictionary = null;
    return entryCount - 1;
  }

  private void doubleSlots() {
    long[] entries = Arrays.copyOf(slots, slotMask + 1);
    slots = allocator.growArray(slots, 2L * entries.length);
    Arrays.fill(slots, 0, entries.length, 0);
    slotMask = 2 * entries.length - 1;
    for (long entry : entries) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & slotMask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & slotMask;
        }
        slots[slot] = entry;
      }
    }
  }
}
