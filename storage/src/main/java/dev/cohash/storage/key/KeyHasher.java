package dev.cohash.storage.key;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.RowChunks;
import dev.cohash.storage.table.TableSnapshot;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Computes the unsigned 32-bit hashes of stored keys. Equal keys hash alike in any encoding. The
 * function is part of the stored format, and must never change. Not thread-safe.
 */
final class KeyHasher {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final List<DataType> types;
  private final List<ColumnReader> readers;
  private final KeyPadding padding;

  KeyHasher(TableLayout layout, List<Integer> keyColumns, KeyPadding padding) {
    this.padding = padding;
    types = layout.getTypes(keyColumns);
    readers =
        keyColumns.stream()
            .map(index -> new ColumnReader(index, layout.types().get(index)))
            .toList();
  }

  /** The hash of a key with a NULL is arbitrary. */
  long[] hashRows(TableSnapshot table, int[] ordinals, int count) {
    long[] hashes = new long[count];
    RowChunks.gatherChunks(
        table,
        readers,
        ordinals,
        count,
        (storedColumns, start, rowCount) -> {
          List<Vector> columns = padding.trimColumns(storedColumns, rowCount);
          for (int position = 0; position < columns.size(); position++) {
            Vector vector = columns.get(position);
            DataType type = types.get(position);
            for (int index = 0; index < rowCount; index++) {
              long valueHash = vector.isNull(index) ? 0 : hashValue(type, vector, index);
              hashes[start + index] = extendHash(hashes[start + index], valueHash);
            }
          }
        });
    return hashes;
  }

  /** Returns the hash of a key's first columns, which is 0 for none, followed by one more value. */
  static long extendHash(long hash, long valueHash) {
    long product = (hash * MULTIPLIER + valueHash) * MULTIPLIER;
    return ((product ^ (product >>> Integer.SIZE)) * MULTIPLIER) >>> Integer.SIZE;
  }

  static long hashValue(DataType type, Vector vector, int rowIndex) {
    if (vector instanceof TextVector text) {
      TextDictionary dictionary = text.dictionary();
      int start = dictionary.getStart(text.codes()[rowIndex]);
      int length = dictionary.getEnd(text.codes()[rowIndex]) - start;
      return Hashing.farmHashFingerprint64()
          .hashBytes(dictionary.getBytes(), start, length)
          .asLong();
    }
    if (vector instanceof DoubleVector doubles) {
      // Adding 0 turns -0 into 0, and doubleToLongBits makes every NaN equal.
      return Double.doubleToLongBits(doubles.values()[rowIndex] + 0.0);
    }
    return TableLayout.isPlainLong(type)
        ? ((LongVector) vector).values()[rowIndex]
        : Hashing.farmHashFingerprint64().hashBytes(formatDecimal(type, vector, rowIndex)).asLong();
  }

  /** Returns digits that are equal for equal numbers of any scale. */
  static byte[] formatDecimal(DataType type, Vector vector, int rowIndex) {
    BigDecimal decimal = (BigDecimal) requireNonNull(vector.getValue(type, rowIndex));
    return decimal.stripTrailingZeros().toString().getBytes(StandardCharsets.US_ASCII);
  }
}
