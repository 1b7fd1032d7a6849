package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.util.stream.Collectors.toSet;

import dev.cohash.common.catalog.KeyPadding;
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

  void findCandidates(
      TableSnapshot table,
      List<Integer> keyColumns,
      KeyPadding padding,
      IntConsumer ordinalConsumer) {
    findCandidates(
        table,
        keyColumns,
        padding,
        IntStream.range(0, keyColumns.size()).boxed().toList(),
        ordinalConsumer);
  }

  /** Returns whether the searched keys have the parent key columns as the parent stores them. */
  private static boolean hasValuesOfParent(
      TableSnapshot table, List<Integer> keyColumns, KeyPadding padding) {
    TableLayout layout = table.readLayout();
    return padding.positions().stream()
        .map(keyColumns::get)
        .filter(layout.parentKey()::contains)
        .collect(toSet())
        .equals(
            layout
                .findPadding(layout.parentKey(), table.getParent().readLayout())
                .positions()
                .stream()
                .map(layout.parentKey()::get)
                .collect(toSet()));
  }

  /** Compares {@code keyColumns} of the table with the columns at {@code positions} of the keys. */
  private void findCandidates(
      TableSnapshot table,
      List<Integer> keyColumns,
      KeyPadding padding,
      List<Integer> positions,
      IntConsumer ordinalConsumer) {
    TableLayout layout = table.readLayout();
    SortedHashes hashes = hashesByPositions.computeIfAbsent(positions, keys::hashColumns);
    boolean isPrimaryKey = keyColumns.equals(layout.primaryKey()) && padding.isEmpty();
    Bitmap parents = null;
    if (!(layout.hasKeyIndex() && isPrimaryKey)
        && table.getParent().getOrdinalCount() > 0
        && keyColumns.containsAll(layout.parentKey())
        && hasValuesOfParent(table, keyColumns, padding)) {
      parents = new Bitmap();
      findCandidates(
          table.getParent(),
          table.getParent().readLayout().primaryKey(),
          KeyPadding.NONE,
          layout.parentKey().stream()
              .map(column -> positions.get(keyColumns.indexOf(column)))
              .toList(),
          parents::setBit);
    }
    KeyHasher hasher = new KeyHasher(layout, keyColumns, padding);
    ParentReader parentReader = new ParentReader();
    int[] ordinals = new int[Math.min(BLOCK_ROW_COUNT, table.getOrdinalCount())];
    for (int segmentIndex = 0; segmentIndex < table.getSegmentCount(); segmentIndex++) {
      int first = table.getSegmentStart(segmentIndex);
      int end = table.getSegmentStart(segmentIndex + 1);
      PackedLongs index = isPrimaryKey ? table.getSegment(segmentIndex).findKeyIndex() : null;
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
