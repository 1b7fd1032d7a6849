package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Joins the rows of a delta to primary keys, a bounded number of keys at a time. */
public final class KeyJoin {
  /** A table to search, and the translation of its ordinals into results. */
  public record Target(TableSnapshot table, IntUnaryOperator translation) {}

  private static final int MAX_KEY_COUNT = (1 << 17) - BLOCK_ROW_COUNT;
  private static final int MAX_ROW_COUNT = 1 << 19;

  private KeyJoin() {}

  /**
   * Returns, for each row of {@code source}, the translated ordinal of the live target row whose
   * primary key equals its {@code keyColumns} without their padding; else {@link KeySet#ABSENT} or
   * {@link KeySet#NULL_KEY}.
   */
  public static IntArray findOrdinals(
      TableSnapshot source, List<Integer> keyColumns, List<Target> targets, Scratch scratch) {
    List<DataType> types = source.readLayout().types();
    List<ColumnSource> columns = new ArrayList<>();
    keyColumns.forEach(
        index -> columns.add(ColumnSources.scanColumn(source, index, types.get(index))));
    for (int position : findPadding(source, keyColumns, targets).positions()) {
      columns.set(position, trimColumn(columns.get(position)));
    }
    int rowCount = source.getOrdinalCount();
    IntArray results = scratch.allocateInts(rowCount);
    int[] ids = new int[Math.min(rowCount, MAX_ROW_COUNT)];
    for (int start = 0; start < rowCount; ) {
      KeySet keys = new KeySet(keyColumns.stream().map(types::get).toList());
      int count = 0;
      while (count < Math.min(ids.length, rowCount - start) && keys.getKeyCount() < MAX_KEY_COUNT) {
        int length = Math.min(BLOCK_ROW_COUNT, rowCount - start - count);
        keys.addKeys(columns, start + count, length, ids, count);
        count += length;
      }
      int[] ordinals = searchTargets(keys, targets);
      for (int index = 0; index < count; index++) {
        results.setValue(start + index, ids[index] < 0 ? ids[index] : ordinals[ids[index]]);
      }
      start += count;
    }
    return results;
  }

  /** Returns whether any row of {@code source} differs by padding from the key it references. */
  public static boolean hasPaddedValues(
      TableSnapshot source, List<Integer> keyColumns, List<Target> targets) {
    for (int position : findPadding(source, keyColumns, targets).positions()) {
      int columnIndex = keyColumns.get(position);
      ColumnSource column =
          ColumnSources.scanColumn(
              source, columnIndex, source.readLayout().types().get(columnIndex));
      for (int start = 0, count; start < source.getOrdinalCount(); start += count) {
        count =
            column.getChunkRowCount(
                start, Math.min(BLOCK_ROW_COUNT, source.getOrdinalCount() - start));
        if (KeyPadding.hasTrailingSpaces(column.readRows(start, count), count)) {
          return true;
        }
      }
    }
    return false;
  }

  private static KeyPadding findPadding(
      TableSnapshot source, List<Integer> keyColumns, List<Target> targets) {
    return targets.stream()
        .filter(target -> target.table.getOrdinalCount() > 0)
        .findFirst()
        .map(target -> source.readLayout().findPadding(keyColumns, target.table.readLayout()))
        .orElse(KeyPadding.NONE);
  }

  private static ColumnSource trimColumn(ColumnSource column) {
    return new ColumnSource() {
      @Override
      public Vector readRows(int start, int count) {
        return KeyPadding.trimValues(column.readRows(start, count), count);
      }

      @Override
      public int getChunkRowCount(int start, int count) {
        return column.getChunkRowCount(start, count);
      }
    };
  }

  private static int[] searchTargets(KeySet keys, List<Target> targets) {
    int[] ordinals = new int[keys.getKeyCount()];
    Arrays.fill(ordinals, KeySet.ABSENT);
    KeyScanner scanner = new KeyScanner(keys);
    for (Target target : targets) {
      if (target.table.getOrdinalCount() > 0
          && Arrays.stream(ordinals).anyMatch(ordinal -> ordinal == KeySet.ABSENT)) {
        scanner.scanTable(
            target.table,
            target.table.readLayout().primaryKey(),
            KeyPadding.NONE,
            (keyId, ordinal) -> ordinals[keyId] = target.translation.applyAsInt(ordinal));
      }
    }
    return ordinals;
  }
}
