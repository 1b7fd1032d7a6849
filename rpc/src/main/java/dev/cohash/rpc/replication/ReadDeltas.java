package dev.cohash.rpc.replication;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;

/**
 * Reads staged deltas of one batch. The source skips partitions of which it has none.
 *
 * @param firstDeltaIndex where to resume within the first partition
 */
public record ReadDeltas(long stagingId, List<Integer> partitionIndexes, int firstDeltaIndex)
    implements Request<ReadDeltas.Page>, Bulk {

  public record Delta(int partitionIndex, byte[] bytes) {}

  /** {@code remainder} reads the next page; it has no partitions after the last one. */
  public record Page(List<Delta> deltas, ReadDeltas remainder) {}
}
