package dev.cohash.engine.slice;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import java.util.List;

/** Collects rows until each range has enough for a slice, and then encodes them by range. */
public final class SliceBuffer {
  private static final long BYTES_PER_RANGE = 8 << 10;

  /** A buffer of this size stays in the L2 cache. */
  private static final int MIN_CAPACITY_BYTES = 512 << 10;

  private static final int MAX_CAPACITY_BYTES = 4 << 20;
  private static final int MAX_HEADER_BYTES = 24;

  private final List<DataType> types;
  private final int rangeCount;
  private final long writerTag;
  private final int maxSliceBytes;
  private final int capacityBytes;
  private final ExecutionLimits limits;
  private final RowAppender rows;
  private final SliceOutput block;
  private final SliceOutput payload;
  private final ColumnEncoder encoder;
  private int[] rangesByRow = {};
  private int[] sortedRows = {};
  private long bufferedBytes;

  /** Only a slice of one row exceeds {@code maxSliceBytes}. */
  public SliceBuffer(
      List<DataType> types,
      int rangeCount,
      long writerTag,
      int maxSliceBytes,
      ExecutionLimits limits) {
    this.types = types;
    this.rangeCount = rangeCount;
    this.writerTag = writerTag;
    this.maxSliceBytes = maxSliceBytes;
    this.limits = limits;
    capacityBytes =
        Math.clamp(rangeCount * BYTES_PER_RANGE, MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
    rows = new RowAppender(types, limits);
    block = new SliceOutput(limits);
    payload = new SliceOutput(limits);
    encoder = new ColumnEncoder(payload, limits);
  }

  /** Copies {@code chunk}, whose row {@code i} belongs to the range {@code rangeIndexes[i]}. */
  public void appendRows(Batch chunk, int[] rangeIndexes) {
    int rowCount = chunk.rowCount();
    rangesByRow = limits.growArray(rangesByRow, (long) rows.getRowCount() + rowCount);
    System.arraycopy(rangeIndexes, 0, rangesByRow, rows.getRowCount(), rowCount);
    rows.appendRows(chunk.columns()::get, rowCount);
    bufferedBytes += chunk.countExpandedBytes() + 2L * Integer.BYTES * rowCount;
  }

  public boolean isFull() {
    return bufferedBytes >= capacityBytes;
  }

  /** Removes all rows, and returns them as a block that is ordered by range. */
  public byte[] drainBlock() {
    Batch batch = rows.getBatch();
    int[] ends = sortRows(batch.rowCount());
    int maxRowCount =
        Math.clamp(
            (long) maxSliceBytes * batch.rowCount() / Math.max(1, bufferedBytes),
            1,
            Chunks.CHUNK_SIZE);
    block.clearBytes();
    for (int rangeIndex = 0, start = 0; rangeIndex < rangeCount; rangeIndex++) {
      while (start < ends[rangeIndex]) {
        int rowCount = Math.min(maxRowCount, ends[rangeIndex] - start);
        encodeSlices(batch, rangeIndex, start, rowCount);
        start += rowCount;
      }
    }
    rows.clearRows();
    bufferedBytes = 0;
    return block.toBytes();
  }

  /** Fills {@link #sortedRows} by a counting sort, and returns the end of each range in it. */
  private int[] sortRows(int rowCount) {
    sortedRows = limits.growArray(sortedRows, rowCount);
    int[] ranges = rangesByRow;
    int[] sorted = sortedRows;
    int[] positions = new int[rangeCount + 1];
    for (int row = 0; row < rowCount; row++) {
      positions[ranges[row] + 1]++;
    }
    for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
      positions[rangeIndex + 1] += positions[rangeIndex];
    }
    for (int row = 0; row < rowCount; row++) {
      sorted[positions[ranges[row]]++] = row;
    }
    return positions;
  }

  private void encodeSlices(Batch batch, int rangeIndex, int start, int rowCount) {
    payload.clearBytes();
    for (int index = 0; index < types.size(); index++) {
      encoder.encodeColumn(
          types.get(index), batch.columns().get(index), sortedRows, start, rowCount);
    }
    if (payload.getByteCount() > maxSliceBytes - MAX_HEADER_BYTES && rowCount > 1) {
      encodeSlices(batch, rangeIndex, start, rowCount / 2);
      encodeSlices(batch, rangeIndex, start + rowCount / 2, rowCount - rowCount / 2);
      return;
    }
    block.writeVarint(rangeIndex);
    block.writeVarint(writerTag);
    block.writeVarint(rowCount);
    block.writeVarint(payload.getByteCount());
    payload.copyTo(block);
  }
}
