package dev.cohash.rpc.replication;

import java.util.BitSet;

/**
 * A node's record that a batch committed, and changed at least some partitions.
 *
 * @param partitionWords their indexes, as {@link BitSet#toLongArray} returns them
 */
public record BacklogEntry(long loadVersion, long stagingId, long[] partitionWords) {
  public BitSet getPartitionIndexes() {
    return BitSet.valueOf(partitionWords);
  }

  public boolean hasPartition(int partitionIndex) {
    int wordIndex = partitionIndex / Long.SIZE;
    return wordIndex < partitionWords.length
        && (partitionWords[wordIndex] & (1L << partitionIndex)) != 0;
  }
}
