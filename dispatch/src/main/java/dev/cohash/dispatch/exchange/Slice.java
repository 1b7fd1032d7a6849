package dev.cohash.dispatch.exchange;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowPartitioner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows for one stream that fit in a block, or one larger row.
 *
 * @param byteCount their heap, with that of the objects around their arrays
 */
record Slice(Batch rows, long byteCount) {
  private static final long OVERHEAD_BYTES_PER_COLUMN = 72;

  /**
   * Returns the slices of each of {@code streamCount} streams. They share no array with {@code
   * rows}.
   */
  static List<List<Slice>> partitionRows(
      Batch rows, int[] streamIndexes, int streamCount, int blockBytes) {
    List<List<Slice>> slicesByStream = new ArrayList<>(streamCount);
    for (Batch streamRows : new RowPartitioner(streamIndexes, streamCount).partitionRows(rows)) {
      List<Slice> slices = new ArrayList<>();
      addSlices(streamRows, blockBytes, slices);
      slicesByStream.add(slices);
    }
    return slicesByStream;
  }

  static long getOverheadBytes(int columnCount) {
    return OVERHEAD_BYTES_PER_COLUMN * columnCount;
  }

  private static void addSlices(Batch rows, int blockBytes, List<Slice> slices) {
    int rowCount = rows.rowCount();
    long byteCount = rows.countExpandedBytes() + getOverheadBytes(rows.types().size());
    if (byteCount > blockBytes && rowCount > 1) {
      int[] rowIndexes = IntStream.range(0, rowCount).toArray();
      addSlices(rows.selectRows(rowIndexes, 0, rowCount / 2), blockBytes, slices);
      addSlices(rows.selectRows(rowIndexes, rowCount / 2, rowCount), blockBytes, slices);
    } else if (rowCount > 0) {
      slices.add(new Slice(rows, byteCount));
    }
  }
}
