package dev.cohash.storage.file;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An off-heap set of ordinals, as little-endian 64-bit words. Bits past its end are clear. */
public record Bitmap(MemorySegment memory, @Nullable PageChecksums pageChecksums) {
  public static final Bitmap EMPTY = new Bitmap(MemorySegment.NULL);

  public Bitmap(MemorySegment memory) {
    this(memory, null);
  }

  public static Bitmap allocateBitmap(Scratch scratch, int bitCount) {
    return new Bitmap(scratch.allocateBytes((long) Math.ceilDiv(bitCount, Long.SIZE) * Long.BYTES));
  }

  public static Bitmap allocateInHeap(int bitCount) {
    return new Bitmap(MemorySegment.ofArray(new long[Math.ceilDiv(bitCount, Long.SIZE)]));
  }

  public boolean isSet(int index) {
    return (getWord(index >>> 6) >>> index & 1) != 0;
  }

  /** Inverts the first {@code bitCount} bits. */
  public void flipBits(int bitCount) {
    for (int wordIndex = 0; wordIndex < Math.ceilDiv(bitCount, Long.SIZE); wordIndex++) {
      long mask = wordIndex < bitCount / Long.SIZE ? -1L : ~(-1L << bitCount);
      memory.setAtIndex(Bytes.LONG, wordIndex, getWord(wordIndex) ^ mask);
    }
  }

  public void setBit(int index) {
    memory.setAtIndex(Bytes.LONG, index >>> 6, getWord(index >>> 6) | 1L << index);
  }

  /** Sets the bits of {@code other}, which has none past the end of this bitmap. */
  public void setBits(Bitmap other) {
    for (int wordIndex = 0;
        wordIndex < Math.min(getWordCount(), other.getWordCount());
        wordIndex++) {
      memory.setAtIndex(Bytes.LONG, wordIndex, getWord(wordIndex) | other.getWord(wordIndex));
    }
  }

  /** Sets {@code flags[i]} to whether bit {@code start + i} is clear, and returns how many are. */
  public int flagClearBits(int start, int count, boolean[] flags) {
    Arrays.fill(flags, 0, count, true);
    int clearCount = count;
    for (int offset = -(start % Long.SIZE); offset < count; offset += Long.SIZE) {
      long word = getWord((start + offset) >>> 6);
      word &= -1L << Math.max(0, -offset) & -1L >>> Math.max(0, offset + Long.SIZE - count);
      clearCount -= Long.bitCount(word);
      for (; word != 0; word &= word - 1) {
        flags[offset + Long.numberOfTrailingZeros(word)] = false;
      }
    }
    return clearCount;
  }

  /** Returns the first set bit in {@code [start, end)}, or -1. */
  public int findSetBit(int start, int end) {
    int endWordIndex = Math.min(getWordCount(), Math.ceilDiv(end, Long.SIZE));
    long mask = -1L << start;
    for (int wordIndex = start >>> 6; wordIndex < endWordIndex; wordIndex++) {
      long word = getWord(wordIndex) & mask;
      if (word != 0) {
        int index = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        return index < end ? index : -1;
      }
      mask = -1L;
    }
    return -1;
  }

  /** Returns the first set bit from {@code start}, or -1. */
  public int findSetBit(int start) {
    return findSetBit(start, Integer.MAX_VALUE);
  }

  /** Returns the number of set bits in {@code [start, end)}. */
  public int countBits(int start, int end) {
    int count = countLowBits(end) - countLowBits(start);
    for (int wordIndex = start >>> 6;
        wordIndex < Math.min(getWordCount(), end >>> 6);
        wordIndex++) {
      count += Long.bitCount(getWord(wordIndex));
    }
    return count;
  }

  /** Returns the set bits in ascending order. */
  public IntArray listBits(Scratch scratch) {
    IntArray indexes = scratch.allocateInts(countBits(0, Integer.MAX_VALUE));
    int count = 0;
    for (int index = findSetBit(0); index >= 0; index = findSetBit(index + 1)) {
      indexes.setValue(count++, index);
    }
    return indexes;
  }

  /** Counts the set bits below {@code index} in its word. */
  private int countLowBits(int index) {
    return Long.bitCount(getWord(index >>> 6) & ~(-1L << index));
  }

  private int getWordCount() {
    return (int) (memory.byteSize() / Long.BYTES);
  }

  private long getWord(int wordIndex) {
    if (wordIndex >= getWordCount()) {
      return 0;
    }
    long offset = (long) wordIndex * Long.BYTES;
    if (pageChecksums != null) {
      pageChecksums.verifyRange(offset, offset + Long.BYTES);
    }
    return memory.get(Bytes.LONG, offset);
  }
}
