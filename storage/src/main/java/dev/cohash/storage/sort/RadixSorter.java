package dev.cohash.storage.sort;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.table.ValueBounds;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** A stable least-significant-digit radix sort in scratch memory. */
public final class RadixSorter {
  private static final int MAX_DIGIT_WIDTH = 11;

  private RadixSorter() {}

  /**
   * Stores in {@code indexes} the indexes of the longs in {@code keys}, which it overwrites,
   * ordered by their {@code buckets}, if any, and then by key. A key and its index share 64 bits,
   * so keys that span more than 33 bits may be ordered by their leading bits alone.
   */
  public static void sortIndexes(
      MemorySegment keys, @Nullable BucketAssignment buckets, IntArray indexes, Scratch scratch) {
    int count = indexes.getLength();
    ValueBounds bounds = findBounds(keys, count);
    int indexWidth = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int spanWidth = Long.SIZE - Long.numberOfLeadingZeros(bounds.max() - bounds.min());
    int keyWidth = Math.min(spanWidth, Long.SIZE - indexWidth);
    packItems(keys, count, bounds.min(), spanWidth - keyWidth, indexWidth);
    MemorySegment other = scratch.allocateBytes(keys.byteSize());
    if (buckets == null) {
      unpackIndexes(
          sortItems(keys, other, count, indexWidth, keyWidth), count, indexWidth, indexes, 0);
      return;
    }
    // Sorting one bucket at a time keeps the passes in the cache.
    distributeByBucket(keys, other, count, buckets);
    for (int bucketIndex = 0; bucketIndex < Buckets.COUNT; bucketIndex++) {
      int start = buckets.starts()[bucketIndex];
      int length = buckets.starts()[bucketIndex + 1] - start;
      MemorySegment items = other.asSlice((long) start * Long.BYTES);
      unpackIndexes(
          sortItems(items, keys, length, indexWidth, keyWidth), length, indexWidth, indexes, start);
    }
  }

  private static ValueBounds findBounds(MemorySegment keys, int count) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      long key = keys.getAtIndex(JAVA_LONG, index);
      min = Math.min(min, key);
      max = Math.max(max, key);
    }
    return new ValueBounds(min, max, false);
  }

  private static void packItems(
      MemorySegment keys, int count, long min, int droppedWidth, int indexWidth) {
    for (int index = 0; index < count; index++) {
      long key = (keys.getAtIndex(JAVA_LONG, index) - min) >>> droppedWidth;
      keys.setAtIndex(JAVA_LONG, index, key << indexWidth | index);
    }
  }

  private static void unpackIndexes(
      MemorySegment items, int count, int indexWidth, IntArray indexes, int offset) {
    for (int index = 0; index < count; index++) {
      indexes.setValue(
          offset + index, (int) (items.getAtIndex(JAVA_LONG, index) & ~(-1L << indexWidth)));
    }
  }

  private static void distributeByBucket(
      MemorySegment source, MemorySegment target, int count, BucketAssignment buckets) {
    int[] offsets = buckets.starts().clone();
    for (int index = 0; index < count; index++) {
      target.setAtIndex(
          JAVA_LONG,
          offsets[buckets.buckets().get(JAVA_BYTE, index)]++,
          source.getAtIndex(JAVA_LONG, index));
    }
  }

  /** Returns {@code items} or {@code buffer}, whichever holds the result. */
  private static MemorySegment sortItems(
      MemorySegment items, MemorySegment buffer, int count, int indexWidth, int keyWidth) {
    if (isSorted(items, count)) {
      return items;
    }
    MemorySegment source = items;
    MemorySegment target = buffer;
    int digitWidth =
        Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(count), 4, MAX_DIGIT_WIDTH);
    for (int shift = indexWidth; shift < indexWidth + keyWidth; shift += digitWidth) {
      distributeByDigit(source, target, count, shift, digitWidth);
      MemorySegment previousSource = source;
      source = target;
      target = previousSource;
    }
    return source;
  }

  private static boolean isSorted(MemorySegment items, int count) {
    for (int index = 1; index < count; index++) {
      if (Long.compareUnsigned(
              items.getAtIndex(JAVA_LONG, index - 1), items.getAtIndex(JAVA_LONG, index))
          > 0) {
        return false;
      }
    }
    return true;
  }

  private static void distributeByDigit(
      MemorySegment source, MemorySegment target, int count, int shift, int digitWidth) {
    int mask = (1 << digitWidth) - 1;
    int[] offsets = new int[mask + 2];
    for (int index = 0; index < count; index++) {
      offsets[((int) (source.getAtIndex(JAVA_LONG, index) >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int index = 0; index < count; index++) {
      long item = source.getAtIndex(JAVA_LONG, index);
      target.setAtIndex(JAVA_LONG, offsets[(int) (item >>> shift) & mask]++, item);
    }
  }
}
