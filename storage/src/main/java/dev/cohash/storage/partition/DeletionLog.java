package dev.cohash.storage.partition;

import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.DataFileWriter;
import dev.cohash.storage.file.Extent;
import dev.cohash.storage.table.DeletionSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The deletion sets of one table, oldest first, and the writing of their successors. A batch
 * appends a set, and compaction merges them so that their sizes decrease geometrically.
 *
 * @param sets the content of each of {@code extents}
 */
public record DeletionLog(List<Extent> extents, List<DeletionSet> sets) {
  /** A batch absorbs the last set if that is smaller, which bounds the bytes that it writes. */
  private static final long SMALL_SET_SIZE = 4 << 10;

  /** A set is merged with all later ones once they have this fraction of its size. */
  private static final double MERGE_RATIO = 1.0 / 8;

  /** Returns the extents after the deletion of {@code liveRows}, which is not empty. */
  public List<Extent> appendRows(Bitmap liveRows, DataFileWriter file) {
    boolean absorbsLastSet = !extents.isEmpty() && extents.getLast().length() < SMALL_SET_SIZE;
    return mergeSets(extents.size() - (absorbsLastSet ? 1 : 0), liveRows, file);
  }

  public boolean needsMerge() {
    return findFirstSetToMerge() < extents.size();
  }

  /** Returns the extents after the merge that is due, if any. */
  public List<Extent> mergeSets(DataFileWriter file) {
    return mergeSets(findFirstSetToMerge(), new Bitmap(), file);
  }

  /**
   * Returns the extents after a renumbering of the ordinals from {@code firstOrdinal}.
   *
   * @param translation gives each of those its new value, or a negative one if the row is removed
   */
  public List<Extent> translateOrdinals(
      int firstOrdinal, IntUnaryOperator translation, DataFileWriter file) {
    int firstSetIndex = findFirstSetToMerge();
    List<Extent> newExtents = new ArrayList<>();
    Bitmap rows = new Bitmap();
    for (int index = 0; index < sets.size(); index++) {
      if (index < firstSetIndex && sets.get(index).countFrom(firstOrdinal) == 0) {
        writeSet(rows, file, newExtents);
        rows = new Bitmap();
        newExtents.add(extents.get(index));
      } else {
        translateSet(sets.get(index), firstOrdinal, translation, rows);
      }
    }
    writeSet(rows, file, newExtents);
    return newExtents;
  }

  private static void translateSet(
      DeletionSet set, int firstOrdinal, IntUnaryOperator translation, Bitmap rows) {
    set.forEachWord(
        (wordIndex, word) -> {
          if (wordIndex < firstOrdinal >>> 6) {
            rows.setBits(wordIndex, word);
            return;
          }
          for (long bits = word; bits != 0; bits &= bits - 1) {
            int ordinal = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
            int newOrdinal = ordinal < firstOrdinal ? ordinal : translation.applyAsInt(ordinal);
            if (newOrdinal >= 0) {
              rows.setBit(newOrdinal);
            }
          }
        });
  }

  /** Returns the set count if no merge is due. Batches are still extending a small last set. */
  private int findFirstSetToMerge() {
    int firstSetIndex = extents.size();
    long laterByteCount = 0;
    for (int index = extents.size() - 1; index >= 0; index--) {
      long byteCount = extents.get(index).length();
      if (laterByteCount >= Math.max(SMALL_SET_SIZE, MERGE_RATIO * byteCount)
          || (laterByteCount > 0 && byteCount < SMALL_SET_SIZE)) {
        firstSetIndex = index;
      }
      laterByteCount += byteCount;
    }
    return firstSetIndex;
  }

  private List<Extent> mergeSets(int firstSetIndex, Bitmap addedRows, DataFileWriter file) {
    Bitmap rows = firstSetIndex == sets.size() ? addedRows : Bitmap.createUnion(addedRows);
    sets.subList(firstSetIndex, sets.size()).forEach(set -> set.forEachWord(rows::setBits));
    List<Extent> newExtents = new ArrayList<>(extents.subList(0, firstSetIndex));
    writeSet(rows, file, newExtents);
    return newExtents;
  }

  private static void writeSet(Bitmap rows, DataFileWriter file, List<Extent> extents) {
    if (!rows.isEmpty()) {
      extents.add(file.writeFrame(output -> DeletionSet.writeSet(rows, output)));
    }
  }
}
