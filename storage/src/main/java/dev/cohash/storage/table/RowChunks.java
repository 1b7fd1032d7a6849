package dev.cohash.storage.table;

import dev.cohash.common.vector.Vector;
import java.util.Arrays;
import java.util.List;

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
}
