package dev.cohash.load.key;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import java.lang.foreign.Arena;
import java.util.Arrays;

/**
 * The distinct keys among some rows.
 *
 * @param firstRowIndexes the first row with each key, in ascending order
 * @param keyIndexes for each row, the position of its key in {@code firstRowIndexes}; ABSENT if a
 *     column of the key is NULL
 */
public record DistinctKeys(int[] firstRowIndexes, int[] keyIndexes) {
  /** Integers in a range of at most this many values per row are array indexes, not hashed. */
  private static final int MAX_DENSE_VALUES_PER_ROW = 8;

  public static DistinctKeys findKeys(Batch keys) {
    int[] firstRowIndexes = new int[keys.rowCount()];
    int[] keyIndexes = new int[keys.rowCount()];
    int keyCount =
        keys.columns().size() == 1
                && keys.columns().getFirst() instanceof LongVector column
                && Long.compareUnsigned(
                        column.max() - column.min(),
                        (long) MAX_DENSE_VALUES_PER_ROW * keys.rowCount())
                    < 0
            ? numberDenseKeys(column, firstRowIndexes, keyIndexes)
            : numberHashedKeys(keys, firstRowIndexes, keyIndexes);
    return new DistinctKeys(Arrays.copyOf(firstRowIndexes, keyCount), keyIndexes);
  }

  private static int numberDenseKeys(LongVector column, int[] firstRowIndexes, int[] keyIndexes) {
    int[] keyNumbers = new int[(int) (column.max() - column.min() + 1)];
    int keyCount = 0;
    for (int rowIndex = 0; rowIndex < keyIndexes.length; rowIndex++) {
      if (column.isNull(rowIndex)) {
        keyIndexes[rowIndex] = ABSENT;
        continue;
      }
      int slot = (int) (column.values()[rowIndex] - column.min());
      if (keyNumbers[slot] == 0) {
        firstRowIndexes[keyCount] = rowIndex;
        keyNumbers[slot] = ++keyCount;
      }
      keyIndexes[rowIndex] = keyNumbers[slot] - 1;
    }
    return keyCount;
  }

  private static int numberHashedKeys(Batch keys, int[] firstRowIndexes, int[] keyIndexes) {
    KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
    boolean[] hasNull = new boolean[keyIndexes.length];
    keys.columns().stream()
        .filter(column -> column.nulls() != null)
        .forEach(
            column -> {
              for (int rowIndex = 0; rowIndex < hasNull.length; rowIndex++) {
                hasNull[rowIndex] |= column.isNull(rowIndex);
              }
            });
    int keyCount = 0;
    try (Arena arena = Arena.ofConfined()) {
      KeyIndex index =
          new KeyIndex(keyIndexes.length, byteCount -> arena.allocate(byteCount, Long.BYTES));
      for (int rowIndex = 0; rowIndex < keyIndexes.length; rowIndex++) {
        keyIndexes[rowIndex] =
            hasNull[rowIndex] ? ABSENT : index.putIfAbsent(fingerprints, rowIndex, keyCount);
        if (keyIndexes[rowIndex] == ABSENT && !hasNull[rowIndex]) {
          firstRowIndexes[keyCount] = rowIndex;
          keyIndexes[rowIndex] = keyCount++;
        }
      }
    }
    return keyCount;
  }
}
