package dev.cohash.rpc.load;

import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.List;

/**
 * The result of one writer.
 *
 * @param writerId random
 * @param rowCount the rows that its fragment has produced
 * @param partitions one element for each of its partitions
 * @param keys covers the primary keys in the deltas, like {@code parentKeys} the parents of the
 *     written and deleted rows if deletions cascade from those
 */
public record WriteReceipt(
    int nodeId,
    long writerId,
    long rowCount,
    List<Partition> partitions,
    KeyRanges keys,
    KeyRanges parentKeys) {
  /**
   * The deltas of one partition.
   *
   * @param stagingId meaningless if {@code deltaCount} is 0
   * @param deletionCount the deleted keys in the deltas
   * @param holderNodeIds the nodes that have all the deltas on stable storage
   */
  public record Partition(
      int partitionIndex,
      long stagingId,
      int deltaCount,
      long byteCount,
      long deletionCount,
      PartitionStatistics statistics,
      List<Integer> holderNodeIds) {
    /** Returns the element of a partition for which the writer has staged nothing. */
    public static Partition createEmpty(int partitionIndex, PartitionStatistics statistics) {
      return new Partition(partitionIndex, 0, 0, 0, 0, statistics, List.of());
    }

    public Partition replaceHolders(List<Integer> nodeIds) {
      return new Partition(
          partitionIndex, stagingId, deltaCount, byteCount, deletionCount, statistics, nodeIds);
    }
  }

  /** Returns its partitions, except that of the replicated tables. */
  public PartitionSet collectPartitions() {
    return PartitionSet.fromIndexes(
        partitions.stream()
            .mapToInt(Partition::partitionIndex)
            .filter(index -> index >= 0)
            .toArray());
  }
}
