package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.RowChunks;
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
    long[] hashes = new long[count];
    RowChunks.gatherChunks(
        table,
        readers,
        ordinals,
        count,
        (columns, start, rowCount) ->
            System.arraycopy(
                PartitionHash.hashKeys(new Batch(types, columns, rowCount)),
                0,
                hashes,
                start,
                rowCount));
    return hashes;
  }

  /** Returns hashes that do not change when a column, which is NULL in these rows, is added. */
  public long[] readHashesOfNonNullValues(int[] ordinals, int count) {
    long[] hashes = new long[count];
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      addValueHashes(columnIndex, ordinals, hashes);
    }
    return hashes;
  }

  private void addValueHashes(int columnIndex, int[] ordinals, long[] hashes) {
    RowChunks.gatherChunks(
        table,
        List.of(readers.get(columnIndex)),
        ordinals,
        hashes.length,
        (columns, start, rowCount) -> {
          Batch values = new Batch(List.of(types.get(columnIndex)), columns, rowCount);
          long[] valueHashes = RowHash.hashRows(values, columnIndex);
          for (int index = 0; index < rowCount; index++) {
            hashes[start + index] += columns.getFirst().isNull(index) ? 0 : valueHashes[index];
          }
        });
  }
}
