package dev.cohash.storage.table;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;

/**
 * Divides a block of rows into chunks of a bounded byte count. Reading copies text into the heap,
 * and a block of the longest values has 4 GiB.
 */
public final class RowChunks {
  /** A chunk has at most this many bytes of text and wide numerics, or one row. */
  public static final int MAX_BYTE_COUNT = 2 << 20;

  public interface ChunkConsumer {
    /** {@code columns} hold {@code rowCount} rows, from position {@code start} of the block. */
    void acceptChunk(List<Vector> columns, int start, int rowCount);
  }

  private RowChunks() {}

  /** Returns how many of {@code rowCount} rows of up to {@code rowByteCount} bytes form a chunk. */
  public static int limitRowCount(int rowCount, long rowByteCount) {
    return (int) Math.min(rowCount, Math.max(1, MAX_BYTE_COUNT / Math.max(1, rowByteCount)));
  }

  /** Reads the rows at the first {@code count} {@code ordinals}, a chunk at a time. */
  public static void gatherChunks(
      TableSnapshot table,
      List<ColumnReader> readers,
      int[] ordinals,
      int count,
      ChunkConsumer consumer) {
    long rowByteCount = 0;
    for (ColumnReader reader : readers) {
      rowByteCount += reader.getMaxValueByteCount(table, ordinals, count);
    }
    int maxRowCount = limitRowCount(count, rowByteCount);
    for (int start = 0; start < count; start += maxRowCount) {
      int rowCount = Math.min(maxRowCount, count - start);
      int[] chunk = start == 0 ? ordinals : Arrays.copyOfRange(ordinals, start, start + rowCount);
      consumer.acceptChunk(
          readers.stream().map(reader -> reader.gatherRows(table, chunk, rowCount)).toList(),
          start,
          rowCount);
    }
  }

  /**
   * Reads {@code columnIndexes} of all live rows, a chunk at a time.
   *
   * @param columnTypes the types of all columns of {@code table}
   * @param consumer receives each chunk, and the mapping of its row indexes to ordinals
   */
  public static void scanLiveRows(
      TableSnapshot table,
      List<DataType> columnTypes,
      List<Integer> columnIndexes,
      BiConsumer<Batch, IntUnaryOperator> consumer) {
    List<DataType> types = columnIndexes.stream().map(columnTypes::get).toList();
    List<ColumnReader> readers =
        columnIndexes.stream()
            .map(index -> new ColumnReader(index, columnTypes.get(index)))
            .toList();
    int[] ordinals = new int[Math.min(table.getOrdinalCount(), TableSnapshot.BLOCK_ROW_COUNT)];
    for (int start = 0, length; start < table.getOrdinalCount(); start += length) {
      length = Math.min(ordinals.length, table.getOrdinalCount() - start);
      int liveCount = table.selectLiveRows(start, length, ordinals);
      if (liveCount > 0) {
        gatherChunks(
            table,
            readers,
            ordinals,
            liveCount,
            (columns, offset, rowCount) ->
                consumer.accept(
                    new Batch(types, columns, rowCount), index -> ordinals[offset + index]));
      }
    }
  }
}
