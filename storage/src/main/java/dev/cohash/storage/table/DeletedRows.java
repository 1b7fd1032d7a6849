package dev.cohash.storage.table;

import dev.cohash.storage.file.Bitmap;
import java.util.Arrays;
import java.util.List;

/**
 * The deleted ordinals of a table: the union of disjoint sets. Thread-safe.
 *
 * @param storedSets oldest first
 * @param unstoredRows those of a batch that is being applied; no longer modified
 */
public record DeletedRows(List<DeletionSet> storedSets, Bitmap unstoredRows) {
  public static final DeletedRows NONE = new DeletedRows(List.of(), new Bitmap());

  /** Collects aligned words as a mask whose bit 0 is the ordinal {@code start}. */
  record RangeMask(int start, int wordCount, long[] words) implements Bitmap.WordConsumer {
    @Override
    public void acceptWord(int wordIndex, long word) {
      int index = wordIndex - (start >>> 6);
      if (index < wordCount) {
        words[index] |= word >>> start;
      }
      if (index > 0) {
        // Two shifts give 0 for an aligned start, where a single one would be taken modulo 64.
        words[index - 1] |= word << 1 << ~start;
      }
    }
  }

  public boolean isEmpty() {
    return storedSets.isEmpty() && unstoredRows.isEmpty();
  }

  /** Also deletes {@code liveRows}. */
  public DeletedRows addRows(Bitmap liveRows) {
    return new DeletedRows(
        storedSets, unstoredRows.isEmpty() ? liveRows : Bitmap.createUnion(unstoredRows, liveRows));
  }

  /** Returns the number of deleted ordinals in {@code [start, end)}. */
  public int countRows(int start, int end) {
    int count = unstoredRows.countBits(start, end);
    for (DeletionSet set : storedSets) {
      count += set.countFrom(start) - set.countFrom(end);
    }
    return count;
  }

  /** Returns about how many stored deletions in a range belong to 64 consecutive ones. */
  public int estimateClusteredRows(int start, int end) {
    return storedSets.stream()
        .mapToInt(set -> set.estimateClusteredBefore(end) - set.estimateClusteredBefore(start))
        .sum();
  }

  public Bitmap copyToBitmap() {
    Bitmap rows = Bitmap.createUnion(unstoredRows);
    storedSets.forEach(set -> set.forEachWord(rows::setBits));
    return rows;
  }

  /** See {@link TableSnapshot#readDeletionMask}. */
  int readMask(int start, int count, long[] words) {
    int wordCount = Math.ceilDiv(count, Long.SIZE);
    Arrays.fill(words, 0, wordCount, 0);
    if (count == 0 || isEmpty()) {
      return 0;
    }
    RangeMask mask = new RangeMask(start, wordCount, words);
    int lastWordIndex = (start + count - 1) >>> 6;
    for (int index = 0; index < storedSets.size(); index++) {
      storedSets.get(index).addWords(start >>> 6, lastWordIndex, mask);
    }
    if (!unstoredRows.isEmpty()) {
      unstoredRows.forEachWord(start >>> 6, lastWordIndex + 1, mask);
    }
    words[wordCount - 1] &= -1L >>> -count;
    int deletedCount = 0;
    for (int index = 0; index < wordCount; index++) {
      deletedCount += Long.bitCount(words[index]);
    }
    return deletedCount;
  }
}
