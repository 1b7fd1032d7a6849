package dev.cohash.storage;

import dev.cohash.common.vector.Batch;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds rows by primary key. Build one instance for a set of keys, and use it for any number of
 * partitions. Thread-safe.
 */
public final class KeyLookup {
  private final KeyScanner scanner;

  /** By key id, the last row of the keys that has it. */
  private final int[] lastRows;

  /** By row of the keys, the previous row that has an equal key, or -1. */
  private final int[] previousRows;

  /** The columns of {@code keys} follow the primary key; a key with a NULL matches nothing. */
  public KeyLookup(Batch keys) {
    KeySet keySet = new KeySet(keys.types());
    int[] ids = new int[keys.rowCount()];
    keySet.addKeys(
        keys.columns().stream().map(ColumnSources::wrapVector).toList(), 0, ids.length, ids, 0);
    scanner = new KeyScanner(keySet);
    lastRows = new int[keySet.getKeyCount()];
    previousRows = new int[ids.length];
    Arrays.fill(lastRows, -1);
    for (int rowIndex = 0; rowIndex < ids.length; rowIndex++) {
      if (ids[rowIndex] >= 0) {
        previousRows[rowIndex] = lastRows[ids[rowIndex]];
        lastRows[ids[rowIndex]] = rowIndex;
      }
    }
  }

  /** Returns the row indexes of {@code keys} that a live row of {@code table} has as its key. */
  public static BitSet findKeys(TableSnapshot table, Batch keys) {
    BitSet found = new BitSet();
    new KeyLookup(keys).findRows(table, (keyRowIndex, _) -> found.set(keyRowIndex));
    return found;
  }

  /** Receives a row index of the keys, and the ordinal of the live row that has that key. */
  public interface RowConsumer {
    void acceptRow(int keyRowIndex, int ordinal);
  }

  /** Reports each key that {@code table} holds, in no particular order. */
  public void findRows(TableSnapshot table, RowConsumer consumer) {
    scanner.scanTable(
        table,
        (keyId, ordinal) -> {
          for (int rowIndex = lastRows[keyId]; rowIndex >= 0; rowIndex = previousRows[rowIndex]) {
            consumer.acceptRow(rowIndex, ordinal);
          }
        });
  }
}
