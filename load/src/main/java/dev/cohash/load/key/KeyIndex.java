package dev.cohash.load.key;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.function.LongFunction;

/**
 * A fixed-size, linearly probed map from keys to small integers. A slot holds 104 bits of a key's
 * fingerprint and a 24-bit value; among a billion keys, two collide with probability 2^-45. Reads
 * may be concurrent while nothing writes, and so may calls of {@link #tryPutNewKey}.
 */
public final class KeyIndex {
  public static final int ABSENT = -2;

  private static final int PREFETCH_COUNT = 256;
  private static final VarHandle ALIGNED_LONG = ValueLayout.JAVA_LONG.varHandle();
  private static final int SLOT_BYTES = 16;
  private static final long VALUE_MASK = (1 << 24) - 1;

  private final MemorySegment slots;
  private final long slotCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the prefetching loads.
  private long prefetchChecksum;

  /** {@code allocator} returns a zeroed, aligned segment of the given size. */
  public KeyIndex(long maxKeyCount, LongFunction<MemorySegment> allocator) {
    slotCount = maxKeyCount + maxKeyCount / 2 + 1;
    slots = allocator.apply(slotCount * SLOT_BYTES);
  }

  /** Returns the value of each key, which is at least -1, or {@link #ABSENT}. */
  public int[] getValues(KeyFingerprints keys) {
    int[] values = new int[keys.first().length];
    for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
      prefetchSlots(keys, rowIndex);
      values[rowIndex] =
          decodeValue(slots.get(JAVA_LONG_UNALIGNED, findSlot(keys, rowIndex) + Long.BYTES));
    }
    return values;
  }

  /** Returns the previous value of a key; if that is {@link #ABSENT}, stores {@code value}. */
  public int putIfAbsent(KeyFingerprints keys, int rowIndex, int value) {
    long offset = findSlot(keys, rowIndex);
    int previous = decodeValue(slots.get(JAVA_LONG_UNALIGNED, offset + Long.BYTES));
    if (previous == ABSENT) {
      slots.set(JAVA_LONG_UNALIGNED, offset, keys.first()[rowIndex]);
      setTail(offset, keys, rowIndex, value);
    }
    return previous;
  }

  /**
   * Stores {@code value} and returns true, unless the key may be present. After false, the caller
   * must {@link #clearKeys} and use {@link #putIfAbsent}, which compares whole fingerprints.
   */
  public boolean tryPutNewKey(KeyFingerprints keys, int rowIndex, int value) {
    long first = keys.first()[rowIndex];
    for (long slot = Math.unsignedMultiplyHigh(first, slotCount);
        ;
        slot = slot + 1 == slotCount ? 0 : slot + 1) {
      long previous = (long) ALIGNED_LONG.compareAndExchange(slots, slot * SLOT_BYTES, 0L, first);
      if (previous == first) {
        return false;
      }
      if (previous == 0) {
        setTail(slot * SLOT_BYTES, keys, rowIndex, value);
        return true;
      }
    }
  }

  /** Adds the entries of {@code other}, none of whose keys is present. */
  void putAll(KeyIndex other) {
    for (long offset = 0; offset < other.slotCount * SLOT_BYTES; offset += SLOT_BYTES) {
      long tail = other.slots.get(JAVA_LONG_UNALIGNED, offset + Long.BYTES);
      if (tail != 0) {
        long slotOffset = findSlot(other.slots.get(JAVA_LONG_UNALIGNED, offset), tail);
        MemorySegment.copy(other.slots, offset, slots, slotOffset, SLOT_BYTES);
      }
    }
  }

  public void clearKeys() {
    slots.fill((byte) 0);
  }

  /**
   * At every {@code start} that is a multiple of PREFETCH_COUNT, loads the slots of that many keys
   * into the cache. These loads overlap, whereas those of insertions wait for each other.
   */
  public void prefetchSlots(KeyFingerprints keys, int start) {
    if (start % PREFETCH_COUNT != 0) {
      return;
    }
    long checksum = 0;
    for (int rowIndex = start;
        rowIndex < Math.min(start + PREFETCH_COUNT, keys.first().length);
        rowIndex++) {
      checksum +=
          slots.get(
              JAVA_LONG_UNALIGNED,
              Math.unsignedMultiplyHigh(keys.first()[rowIndex], slotCount) * SLOT_BYTES);
    }
    prefetchChecksum += checksum;
  }

  private void setTail(long offset, KeyFingerprints keys, int rowIndex, int value) {
    slots.set(
        JAVA_LONG_UNALIGNED,
        offset + Long.BYTES,
        (keys.second()[rowIndex] & ~VALUE_MASK) | (value - ABSENT));
  }

  private long findSlot(KeyFingerprints keys, int rowIndex) {
    return findSlot(keys.first()[rowIndex], keys.second()[rowIndex]);
  }

  private long findSlot(long first, long second) {
    for (long slot = Math.unsignedMultiplyHigh(first, slotCount);
        ;
        slot = slot + 1 == slotCount ? 0 : slot + 1) {
      long tail = slots.get(JAVA_LONG_UNALIGNED, slot * SLOT_BYTES + Long.BYTES);
      if (tail == 0
          || (((tail ^ second) & ~VALUE_MASK) == 0
              && slots.get(JAVA_LONG_UNALIGNED, slot * SLOT_BYTES) == first)) {
        return slot * SLOT_BYTES;
      }
    }
  }

  private static int decodeValue(long tail) {
    return (int) (tail & VALUE_MASK) + ABSENT;
  }
}
