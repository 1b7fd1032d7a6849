package dev.cohash.storage.staging;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How many deltas a file has of each partition. An outage keeps a file per batch, so the usual
 * count of 1 takes only a bit. Not thread-safe.
 */
final class DeltaCounts {
  /** Bit 0 is that of the replicated tables. */
  private final BitSet presentBits = new BitSet();

  private final Map<Integer, Integer> countsAboveOne = new HashMap<>();

  int getCount(int partitionIndex) {
    return presentBits.get(partitionIndex - REPLICATED_PARTITION_INDEX)
        ? countsAboveOne.getOrDefault(partitionIndex, 1)
        : 0;
  }

  void setCount(int partitionIndex, int count) {
    presentBits.set(partitionIndex - REPLICATED_PARTITION_INDEX, count > 0);
    countsAboveOne.compute(partitionIndex, (_, _) -> count > 1 ? count : null);
  }

  IntStream streamPartitionIndexes() {
    return presentBits.stream().map(bitIndex -> bitIndex + REPLICATED_PARTITION_INDEX);
  }
}
