package dev.cohash.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import java.lang.foreign.MemorySegment;

/** A stable least-significant-digit radix sort in scratch memory. */
final class RadixSorter {
  private static final int MAX_DIGIT_WIDTH = 11;

  private RadixSorter() {}

  /**
   * Returns the indexes of the longs in {@code keys}, which it overwrites, in key order. A key and
   * its index share 64 bits, so keys that span more than 33 bits may be ordered by their leading
   * bits alone.
   */
  static IntArray sortIndexes(MemorySegment keys, Scratch scratch) {
    int count = (int) (keys.byteSize() / Long.BYTES);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean isSorted = true;
    for (int index = 0; index < count; index++) {
      long key = keys.getAtIndex(JAVA_LONG, index);
      isSorted &= key >= max;
      min = Math.min(min, key);
      max = Math.max(max, key);
    }
    int indexWidth = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int spanWidth = isSorted ? 0 : Long.SIZE - Long.numberOfLeadingZeros(max - min);
    int keyWidth = Math.min(spanWidth, Long.SIZE - indexWidth);
    for (int index = 0; index < count; index++) {
      long key = (keys.getAtIndex(JAVA_LONG, index) - min) >>> (spanWidth - keyWidth);
      keys.setAtIndex(JAVA_LONG, index, key << indexWidth | index);
    }
    MemorySegment source = keys;
    MemorySegment target = isSorted ? keys : scratch.allocateBytes(keys.byteSize());
    int digitWidth = Math.clamp(indexWidth, 4, MAX_DIGIT_WIDTH);
    for (int shift = indexWidth; shift < indexWidth + keyWidth; shift += digitWidth) {
      distributeByDigit(source, target, count, shift, digitWidth);
      MemorySegment previousSource = source;
      source = target;
      target = previousSource;
    }
    IntArray indexes = scratch.allocateInts(count);
    for (int index = 0; index < count; index++) {
      indexes.setValue(index, (int) (source.getAtIndex(JAVA_LONG, index) & ~(-1L << indexWidth)));
    }
    return indexes;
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
