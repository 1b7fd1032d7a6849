package dev.cohash.storage.table;

import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.PageChecksums;
import java.lang.foreign.MemorySegment;

/**
 * A stored set of deleted ordinals of one table, in the shorter of two encodings. A read verifies
 * only the pages that it uses. See journal/deletion-sets.md. Immutable and thread-safe.
 *
 * <pre>
 * dense  = word:i64*
 * sparse = (wordIndex:i32 word:i64)* 0:u8
 * </pre>
 *
 * <p>Word {@code i} has the bits of the ordinals from {@code 64 * i}. The sparse encoding, which
 * format version 6 introduced, lists the words that are not 0 in ascending order. Its last byte
 * makes its length odd, which identifies it.
 */
public final class DeletionSet {
  private static final int SPARSE_ENTRY_SIZE = Integer.BYTES + Long.BYTES;
  private static final int GROUP_ENTRY_COUNT = 32;

  private final MemorySegment memory;
  private final PageChecksums pages;
  private final boolean isSparse;
  private final int entrySize;
  private final int entryCount;

  /** The first word index of each group of entries, and the one after the last entry. */
  private final int[] groupStarts;

  /** The number of set bits before each group, and in all. */
  private final int[] groupRanks;

  /** The number of words without a clear bit before each group, and in all. */
  private final int[] fullWordRanks;

  /** Reads all of {@code memory}, whose checksum the caller verifies afterward. */
  public DeletionSet(MemorySegment memory, PageChecksums pages) {
    this.memory = memory;
    this.pages = pages;
    isSparse = memory.byteSize() % 2 == 1;
    entrySize = isSparse ? SPARSE_ENTRY_SIZE : Long.BYTES;
    entryCount = (int) (memory.byteSize() / entrySize);
    int groupCount = Math.ceilDiv(entryCount, GROUP_ENTRY_COUNT);
    groupStarts = new int[groupCount + 1];
    groupRanks = new int[groupCount + 1];
    fullWordRanks = new int[groupCount + 1];
    int rank = 0;
    int fullWordCount = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      if (entry % GROUP_ENTRY_COUNT == 0) {
        groupStarts[entry / GROUP_ENTRY_COUNT] = readWordIndex(entry);
        groupRanks[entry / GROUP_ENTRY_COUNT] = rank;
        fullWordRanks[entry / GROUP_ENTRY_COUNT] = fullWordCount;
      }
      rank += Long.bitCount(readWord(entry));
      fullWordCount += readWord(entry) == -1L ? 1 : 0;
    }
    groupStarts[groupCount] = readWordIndex(entryCount - 1) + 1;
    groupRanks[groupCount] = rank;
    fullWordRanks[groupCount] = fullWordCount;
  }

  /** Returns the bytes that {@link #writeSet} writes. */
  public static long measureBytes(Bitmap ordinals) {
    long[] byteCounts = {1, 0};
    ordinals.forEachWord(
        (wordIndex, _) -> {
          byteCounts[0] += SPARSE_ENTRY_SIZE;
          byteCounts[1] = (wordIndex + 1L) * Long.BYTES;
        });
    return Math.min(byteCounts[0], byteCounts[1]);
  }

  /** Writes {@code ordinals}, which must not be empty. */
  public static void writeSet(Bitmap ordinals, ByteOutput output) {
    if (measureBytes(ordinals) % 2 == 1) {
      ordinals.forEachWord((wordIndex, word) -> output.writeInt(wordIndex).writeLong(word));
      output.writeByte(0);
      return;
    }
    long start = output.getPosition();
    ordinals.forEachWord(
        (wordIndex, word) -> {
          while (output.getPosition() - start < (long) wordIndex * Long.BYTES) {
            output.writeLong(0);
          }
          output.writeLong(word);
        });
  }

  public void forEachWord(Bitmap.WordConsumer consumer) {
    pages.verifyRange(0, memory.byteSize());
    for (int entry = 0; entry < entryCount; entry++) {
      consumer.acceptWord(readWordIndex(entry), readWord(entry));
    }
  }

  /** Returns the number of ordinals in this set that are at least {@code ordinal}. */
  public int countFrom(int ordinal) {
    int wordIndex = ordinal >>> 6;
    int totalCount = groupRanks[groupRanks.length - 1];
    if (!mayOverlap(wordIndex, wordIndex)) {
      return wordIndex < groupStarts[0] ? totalCount : 0;
    }
    int group = TableSnapshot.findRange(groupStarts, wordIndex);
    int end = verifyGroups(group, group);
    int rank = groupRanks[group];
    for (int entry = group * GROUP_ENTRY_COUNT;
        entry < end && readWordIndex(entry) <= wordIndex;
        entry++) {
      long mask = readWordIndex(entry) < wordIndex ? -1L : ~(-1L << ordinal);
      rank += Long.bitCount(readWord(entry) & mask);
    }
    return totalCount - rank;
  }

  /** Returns about how many ordinals below {@code ordinal} are in words without a clear bit. */
  int estimateClusteredBefore(int ordinal) {
    int wordIndex = ordinal >>> 6;
    int lastGroup = groupStarts.length - 1;
    return Long.SIZE
        * fullWordRanks[
            wordIndex >= groupStarts[lastGroup] - 1
                ? lastGroup
                : TableSnapshot.findRange(groupStarts, wordIndex)];
  }

  /** Passes the words from {@code firstWordIndex} to {@code lastWordIndex} to {@code range}. */
  void addWords(int firstWordIndex, int lastWordIndex, DeletedRows.RangeMask range) {
    if (!mayOverlap(firstWordIndex, lastWordIndex)) {
      return;
    }
    int firstGroup = TableSnapshot.findRange(groupStarts, firstWordIndex);
    int lastGroup = firstGroup;
    while (lastGroup + 2 < groupStarts.length && groupStarts[lastGroup + 1] <= lastWordIndex) {
      lastGroup++;
    }
    int end = verifyGroups(firstGroup, lastGroup);
    int entry = firstGroup * GROUP_ENTRY_COUNT;
    for (int step = GROUP_ENTRY_COUNT / 2; step > 0; step /= 2) {
      entry += entry + step < end && readWordIndex(entry + step) <= firstWordIndex ? step : 0;
    }
    entry += readWordIndex(entry) < firstWordIndex ? 1 : 0;
    for (; entry < end && readWordIndex(entry) <= lastWordIndex; entry++) {
      range.acceptWord(readWordIndex(entry), readWord(entry));
    }
  }

  private boolean mayOverlap(int firstWordIndex, int lastWordIndex) {
    return lastWordIndex >= groupStarts[0] && firstWordIndex < groupStarts[groupStarts.length - 1];
  }

  /** Returns the entry after {@code lastGroup}. */
  private int verifyGroups(int firstGroup, int lastGroup) {
    int end = Math.min(entryCount, (lastGroup + 1) * GROUP_ENTRY_COUNT);
    pages.verifyRange((long) firstGroup * GROUP_ENTRY_COUNT * entrySize, (long) end * entrySize);
    return end;
  }

  private int readWordIndex(int entry) {
    return isSparse ? memory.get(Bytes.INT, (long) entry * SPARSE_ENTRY_SIZE) : entry;
  }

  private long readWord(int entry) {
    return memory.get(Bytes.LONG, (entry + 1L) * entrySize - Long.BYTES);
  }
}
