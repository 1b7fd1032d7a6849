package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.sort.RadixSorter;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * The index of a segment's primary keys. Each row has one entry, and the hashes ascend. See
 * journal/key-index.md.
 *
 * <pre>
 * entry = the key's {@link KeyHasher hash} as u32, then the row index in as many bits as the row count has
 * </pre>
 */
public final class KeyHashIndex {
  private KeyHashIndex() {}

  /**
   * Returns the entries for the rows {@code ordinals} of {@code source}, which the segment stores
   * at {@code rowIndexes}.
   */
  public static ColumnSource buildIndex(
      TableLayout layout,
      TableSnapshot source,
      IntArray ordinals,
      IntUnaryOperator rowIndexes,
      Scratch scratch) {
    int rowCount = ordinals.getLength();
    IntArray hashes = scratch.allocateInts(rowCount);
    IntArray order = scratch.allocateInts(rowCount);
    try (Scratch sortScratch = scratch.openNested()) {
      MemorySegment sortKeys = sortScratch.allocateBytes((long) rowCount * Long.BYTES);
      KeyHasher hasher = new KeyHasher(layout, layout.primaryKey(), KeyPadding.NONE);
      int[] block = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
      for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
        int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
        ordinals.copyTo(start, count, block);
        long[] blockHashes = hasher.hashRows(source, block, count);
        for (int index = 0; index < count; index++) {
          hashes.setValue(start + index, (int) blockHashes[index]);
          sortKeys.setAtIndex(JAVA_LONG, start + index, blockHashes[index]);
        }
      }
      RadixSorter.sortIndexes(sortKeys, null, order, sortScratch);
    }
    long[] entries = new long[Math.min(rowCount, BLOCK_ROW_COUNT)];
    int rowWidth = getRowWidth(rowCount);
    return (start, count) -> {
      for (int index = 0; index < count; index++) {
        int position = order.getValue(start + index);
        entries[index] =
            Integer.toUnsignedLong(hashes.getValue(position)) << rowWidth
                | rowIndexes.applyAsInt(ordinals.getValue(position));
      }
      return new LongVector(entries, null);
    };
  }

  /** Reports the index of each row that has one of {@code hashes}, skipping ahead in both. */
  static void findRows(
      PackedLongs entries, int rowCount, SortedHashes hashes, IntConsumer rowConsumer) {
    int rowWidth = getRowWidth(rowCount);
    for (int position = 0; position < rowCount; ) {
      long entry = entries.readValue(position++);
      long hash = hashes.findCeiling(entry >>> rowWidth);
      if (hash == SortedHashes.END) {
        return;
      }
      if (hash == entry >>> rowWidth) {
        rowConsumer.accept((int) (entry & ~(-1L << rowWidth)));
      } else {
        position = findCeiling(entries, position, rowCount, hash << rowWidth);
      }
    }
  }

  /** Returns the first position in {@code [start, end]} with an entry of at least {@code bound}. */
  private static int findCeiling(PackedLongs entries, int start, int end, long bound) {
    int low = start;
    int high = start;
    for (long step = 1; high < end && entries.readValue(high) < bound; step *= 2) {
      low = high + 1;
      high = (int) Math.min(end, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.readValue(middle) < bound) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int getRowWidth(int rowCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
  }
}
