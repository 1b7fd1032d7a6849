package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;

/** Reads the {@link PartitionHash#hashKeys} of some columns of stored rows. Not thread-safe. */
public final class KeyHashReader {
  public interface HashConsumer {
    void acceptHash(int ordinal, long keyHash);
  }

  private final TableSnapshot table;
  private final List<DataType> types;
  private final List<ColumnReader> readers;

  /** {@code columnTypes} are the types of all columns of {@code table}. */
  public KeyHashReader(
      TableSnapshot table, List<DataType> columnTypes, List<Integer> columnIndexes) {
    this.table = table;
    this.types = columnIndexes.stream().map(columnTypes::get).toList();
    this.readers =
        columnIndexes.stream()
            .map(index -> new ColumnReader(index, columnTypes.get(index)))
            .toList();
  }

  /** Reports the hash of {@code columnIndexes} of each live row of {@code table}. */
  public static void scanLiveRows(
      TableSnapshot table, List<Integer> columnIndexes, HashConsumer consumer) {
    int rowCount = table.getOrdinalCount();
    if (rowCount == 0) {
      return;
    }
    KeyHashReader reader = new KeyHashReader(table, table.readLayout().types(), columnIndexes);
    int[] ordinals = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count =
          table.selectLiveRows(start, Math.min(BLOCK_ROW_COUNT, rowCount - start), ordinals);
      long[] hashes = reader.readHashes(ordinals, count);
      for (int index = 0; index < count; index++) {
        consumer.acceptHash(ordinals[index], hashes[index]);
      }
    }
  }

  public long[] readHashes(int[] ordinals, int count) {
    return count == 0 ? new long[0] : PartitionHash.hashKeys(readKeys(ordinals, count));
  }

  /** Returns hashes that do not change when a column, which is NULL in these rows, is added. */
  public long[] readHashesOfNonNullValues(int[] ordinals, int count) {
    long[] hashes = new long[count];
    Batch rows = readKeys(ordinals, count);
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      long[] valueHashes = RowHash.hashRows(rows.selectColumns(List.of(columnIndex)), columnIndex);
      for (int index = 0; index < count; index++) {
        hashes[index] += rows.columns().get(columnIndex).isNull(index) ? 0 : valueHashes[index];
      }
    }
    return hashes;
  }

  private Batch readKeys(int[] ordinals, int count) {
    return new Batch(
        types,
        readers.stream().map(reader -> reader.gatherRows(table, ordinals, count)).toList(),
        count);
  }
}
