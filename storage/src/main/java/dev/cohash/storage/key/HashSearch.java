package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Finds a small superset of the live rows that have one of some keys, by the hashes of the keys: in
 * a key index, else below the parents that the keys name, else by a scan. Thread-safe.
 */
final class HashSearch {
  private final KeySet keys;
  private final Map<List<Integer>, SortedHashes> hashesByPositions = new ConcurrentHashMap<>();

  HashSearch(KeySet keys) {
    this.keys = keys;
  }

  /** Returns whether this is faster than a search by the block bounds of the first key column. */
  static boolean isPreferred(TableLayout layout, List<Integer> keyColumns) {
    return !TableLayout.isPlainLong(layout.types().get(keyColumns.getFirst()))
        || (layout.hasKeyIndex() && keyColumns.equals(layout.primaryKey()));
  }

  void findCandidates(TableSnapshot table, List<Integer> keyColumns, IntConsumer ordinalConsumer) {
    findCandidates(
        table, keyColumns, IntStream.range(0, keyColumns.size()).boxed().toList(), ordinalConsumer);
  }

  /** Compares {@code keyColumns} of the table with the columns at {@code positions} of the keys. */
  private void findCandidates(
      TableSnapshot table,
      List<Integer> keyColumns,
      List<Integer> positions,
      IntConsumer ordinalConsumer) {
    TableLayout layout = table.readLayout();
    SortedHashes hashes = hashesByPositions.computeIfAbsent(positions, keys::hashColumns);
    Bitmap parents = null;
    if (!(layout.hasKeyIndex() && keyColumns.equals(layout.primaryKey()))
        && table.getParent().getOrdinalCount() > 0
        && keyColumns.containsAll(layout.parentKey())) {
      parents = Bitmap.allocateInHeap(table.getParent().getOrdinalCount());
      findCandidates(
          table.getParent(),
          table.getParent().readLayout().primaryKey(),
          layout.parentKey().stream()
              .map(column -> positions.get(keyColumns.indexOf(column)))
              .toList(),
          parents::setBit);
    }
    KeyHasher hasher = new KeyHasher(layout, keyColumns);
    ParentReader parentReader = new ParentReader();
    int[] ordinals = new int[Math.min(BLOCK_ROW_COUNT, table.getOrdinalCount())];
    for (int segmentIndex = 0; segmentIndex < table.getSegmentCount(); segmentIndex++) {
      int first = table.getSegmentStart(segmentIndex);
      int end = table.getSegmentStart(segmentIndex + 1);
      PackedLongs index =
          keyColumns.equals(layout.primaryKey())
              ? table.getSegment(segmentIndex).findKeyIndex()
              : null;
      if (index != null) {
        KeyHashIndex.findRows(
            index,
            end - first,
            hashes,
            rowIndex -> {
              if (!table.isDeleted(first + rowIndex)) {
                ordinalConsumer.accept(first + rowIndex);
              }
            });
        continue;
      }
      for (int start = first; start < end; start += BLOCK_ROW_COUNT) {
        int length = Math.min(BLOCK_ROW_COUNT, end - start);
        int count =
            parents == null
                ? table.selectLiveRows(start, length, ordinals)
                : parentReader.selectChildren(table, parents, start, length, ordinals);
        long[] rowHashes = count == 0 ? new long[0] : hasher.hashRows(table, ordinals, count);
        for (int position = 0; position < count; position++) {
          if (hashes.findCeiling(rowHashes[position]) == rowHashes[position]) {
            ordinalConsumer.accept(ordinals[position]);
          }
        }
      }
    }
  }
}
