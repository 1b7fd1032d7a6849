package dev.cohash.storage.key;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.common.vector.Vector;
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
    boolean isRange = count > 0 && ordinals[0] >= 0;
    for (int index = 1; isRange && index < count; index++) {
      isRange = ordinals[index] == ordinals[0] + index;
    }
    for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
      addColumnHashes(columnIndex, ordinals, isRange, hashes);
    }
    return hashes;
  }

  private void addColumnHashes(int columnIndex, int[] ordinals, boolean isRange, long[] hashes) {
    ColumnReader reader = readers.get(columnIndex);
    int count = hashes.length;
    if (isRange
        && RowChunks.limitRowCount(
                count, reader.getMaxValueByteCount(table, ordinals[0], ordinals[count - 1]))
            == count) {
      addValueHashes(columnIndex, reader.readRange(table, ordinals[0], count), 0, count, hashes);
      return;
    }
    RowChunks.gatherChunks(
        table,
        List.of(reader),
        ordinals,
        count,
        (columns, start, rowCount) ->
            addValueHashes(columnIndex, columns.getFirst(), start, rowCount, hashes));
  }

  private void addValueHashes(
      int columnIndex, Vector values, int start, int rowCount, long[] hashes) {
    long[] valueHashes =
        RowHash.hashRows(
            new Batch(List.of(types.get(columnIndex)), List.of(values), rowCount), columnIndex);
    boolean[] nulls = values.nulls();
    for (int index = 0; nulls != null && index < rowCount; index++) {
      valueHashes[index] &= (nulls[index] ? 1 : 0) - 1L;
    }
    for (int index = 0; index < rowCount; index++) {
      hashes[start + index] += valueHashes[index];
    }
  }
}
