package dev.cohash.storage.key;

import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;

/**
 * Finds rows by key. Build one instance for a set of keys, and use it for any number of partitions.
 * Thread-safe.
 */
public final class KeyLookup {
  /** For each match, the row index of the key and the ordinal of the stored row. */
  public record Matches(int[] keyRowIndexes, int[] ordinals, boolean truncated) {}

  private final KeyScanner scanner;

  /** By key id, the last row of the keys that has it. */
  private final int[] lastRows;

  /** By row of the keys, the previous row that has an equal key, or -1. */
  private final int[] previousRows;

  /** A key with a NULL matches nothing. */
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

  /**
   * Returns the live rows of {@code table} whose {@code keyColumns} equal a key, in no particular
   * order, and at most {@code maxMatchCount} of them.
   */
  public Matches findRows(TableSnapshot table, List<Integer> keyColumns, int maxMatchCount) {
    return findRows(table, keyColumns, KeyPadding.NONE, maxMatchCount);
  }

  /** Likewise, but compares the stored values without their {@code padding}. */
  public Matches findRows(
      TableSnapshot table, List<Integer> keyColumns, KeyPadding padding, int maxMatchCount) {
    ImmutableIntArray.Builder keyRowIndexes = ImmutableIntArray.builder();
    ImmutableIntArray.Builder ordinals = ImmutableIntArray.builder();
    long[] matchCount = {0};
    scanner.scanTable(
        table,
        keyColumns,
        padding,
        (keyId, ordinal) -> {
          for (int rowIndex = lastRows[keyId]; rowIndex >= 0; rowIndex = previousRows[rowIndex]) {
            if (++matchCount[0] <= maxMatchCount) {
              keyRowIndexes.add(rowIndex);
              ordinals.add(ordinal);
            }
          }
        });
    return new Matches(
        keyRowIndexes.build().toArray(), ordinals.build().toArray(), matchCount[0] > maxMatchCount);
  }
}
