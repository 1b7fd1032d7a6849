package dev.cohash.engine.slice;

import dev.cohash.common.type.DataType;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import java.util.List;
import java.util.Set;

/**
 * Rows in blocks, which can be read any number of times.
 *
 * @param blocks may read from a disk
 * @param rejectedTags the writers whose slices are skipped
 * @param rowCount of all slices, including the skipped ones
 * @param byteCount of all blocks
 */
public record EncodedRows(
    List<DataType> types,
    Iterable<byte[]> blocks,
    Set<Long> rejectedTags,
    long rowCount,
    long byteCount) {
  /** Returns the rows in the order of their slices. The reader charges {@code limits}. */
  public ChunkReader openReader(ExecutionLimits limits) {
    return new SliceReader(this, limits);
  }

  /** Returns about the least memory that holds the decoded rows. */
  public long estimateDecodedBytes() {
    return Math.max(byteCount, rowCount * types.size() * Long.BYTES);
  }
}
