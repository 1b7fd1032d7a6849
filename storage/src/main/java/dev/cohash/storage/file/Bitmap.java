package dev.cohash.storage.file;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of ordinals in the heap. Only pages that have both set and clear bits take memory, so a few
 * ordinals of a large table are cheap, and so are all of them. Not thread-safe while it changes.
 */
@SuppressWarnings("ReferenceEquality") // FULL_PAGE is a sentinel.
public final class Bitmap {
  /** Receives the bits of the ordinals from {@code 64 * wordIndex}. */
  public interface WordConsumer {
    void acceptWord(int wordIndex, long word);
  }

  private static final int PAGE_SHIFT = 9;
  private static final int PAGE_WORD_COUNT = 1 << PAGE_SHIFT;
  private static final long[] FULL_PAGE = new long[PAGE_WORD_COUNT];

  static {
    Arrays.fill(FULL_PAGE, -1L);
  }

  /** A null page has no set bit. */
  private long[] @Nullable [] pages = {};

  public static Bitmap createUnion(Bitmap... bitmaps) {
    Bitmap union = new Bitmap();
    for (Bitmap bitmap : bitmaps) {
      bitmap.forEachWord(union::setBits);
    }
    return union;
  }

  public boolean isEmpty() {
    return pages.length == 0;
  }

  public boolean isSet(int index) {
    return (getWord(index >>> 6) >>> index & 1) != 0;
  }

  public void setBit(int index) {
    setBits(index >>> 6, 1L << index);
  }

  /** Sets the bits of {@code word} in the word at {@code wordIndex}. */
  public void setBits(int wordIndex, long word) {
    if (word == 0) {
      return;
    }
    long[] page = findPage(wordIndex);
    if (page == null) {
      page = new long[PAGE_WORD_COUNT];
      setPage(wordIndex >>> PAGE_SHIFT, page);
    }
    if (page != FULL_PAGE) {
      page[wordIndex % PAGE_WORD_COUNT] |= word;
    }
  }

  public Bitmap computeDifference(Bitmap excluded) {
    Bitmap difference = new Bitmap();
    forEachWord(
        (wordIndex, word) -> difference.setBits(wordIndex, word & ~excluded.getWord(wordIndex)));
    return difference;
  }

  /** Returns the indexes below {@code bitCount} that are not in this set. */
  public Bitmap computeComplement(int bitCount) {
    Bitmap complement = new Bitmap();
    int wholeWordCount = bitCount / Long.SIZE;
    for (int wordIndex = 0; wordIndex < wholeWordCount; ) {
      if (wordIndex + PAGE_WORD_COUNT <= wholeWordCount && findPage(wordIndex) == null) {
        complement.setPage(wordIndex >>> PAGE_SHIFT, FULL_PAGE);
        wordIndex += PAGE_WORD_COUNT;
      } else {
        complement.setBits(wordIndex, ~getWord(wordIndex));
        wordIndex++;
      }
    }
    complement.setBits(wholeWordCount, ~getWord(wholeWordCount) & ~(-1L << bitCount));
    return complement;
  }

  /** Returns the first set bit in {@code [start, end)}, or -1. */
  public int findSetBit(int start, int end) {
    int endWordIndex = Math.min(getWordCount(), Math.ceilDiv(end, Long.SIZE));
    long mask = -1L << start;
    for (int wordIndex = start >>> 6; wordIndex < endWordIndex; wordIndex++, mask = -1L) {
      long[] page = findPage(wordIndex);
      if (page == null) {
        wordIndex |= PAGE_WORD_COUNT - 1;
        continue;
      }
      long word = page[wordIndex % PAGE_WORD_COUNT] & mask;
      if (word != 0) {
        int index = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
        return index < end ? index : -1;
      }
    }
    return -1;
  }

  /** Returns the first set bit from {@code start}, or -1. */
  public int findSetBit(int start) {
    return findSetBit(start, Integer.MAX_VALUE);
  }

  /** Returns the number of set bits in {@code [start, end)}. */
  public int countBits(int start, int end) {
    int[] count = {countLowBits(end) - countLowBits(start)};
    forEachWord(start >>> 6, end >>> 6, (_, word) -> count[0] += Long.bitCount(word));
    return count[0];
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

  /** Reports the words that have a set bit, in ascending order. */
  public void forEachWord(WordConsumer consumer) {
    forEachWord(0, getWordCount(), consumer);
  }

  /** Likewise, for the word indexes {@code [start, end)}. */
  public void forEachWord(int start, int end, WordConsumer consumer) {
    for (int wordIndex = start; wordIndex < Math.min(end, getWordCount()); wordIndex++) {
      long[] page = findPage(wordIndex);
      if (page == null) {
        wordIndex |= PAGE_WORD_COUNT - 1;
      } else if (page[wordIndex % PAGE_WORD_COUNT] != 0) {
        consumer.acceptWord(wordIndex, page[wordIndex % PAGE_WORD_COUNT]);
      }
    }
  }

  /** Counts the set bits below {@code index} in its word. */
  private int countLowBits(int index) {
    return Long.bitCount(getWord(index >>> 6) & ~(-1L << index));
  }

  private int getWordCount() {
    return pages.length * PAGE_WORD_COUNT;
  }

  private long getWord(int wordIndex) {
    long[] page = findPage(wordIndex);
    return page == null ? 0 : page[wordIndex % PAGE_WORD_COUNT];
  }

  private long @Nullable [] findPage(int wordIndex) {
    return wordIndex < getWordCount() ? pages[wordIndex >>> PAGE_SHIFT] : null;
  }

  private void setPage(int pageIndex, long[] page) {
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, Math.max(pageIndex + 1, 2 * pages.length));
    }
    pages[pageIndex] = page;
  }
}
