package dev.cohash.rpc.query;

import dev.cohash.common.vector.Batch;

/**
 * The result of a fragment over {@code partitions}, each counted once. It cannot be split.
 *
 * @param rows an encoded batch
 */
public record PartialResult(PartitionSet partitions, byte[] rows) {
  /** Returns the memory that the rows need once they are decoded. */
  public long getByteCount() {
    return Batch.getDecodedByteCount(rows);
  }
}
