package dev.cohash.coordinator.dispatch;

import dev.cohash.rpc.query.PartitionSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A prefix of a random permutation of the partitions, shared by the rounds of one query. It is
 * drawn before execution, so unlike the partitions that finish first it is independent of the data.
 */
final class PlannedSample {
  private final int[] permutation;
  private final int targetCount;
  private final RandomGenerator random;
  private final BitSet selected = new BitSet();
  private final BitSet replaced = new BitSet();
  private int prefixLength;
  private PartitionSet partitions;

  PlannedSample(int partitionCount, int targetCount, RandomGenerator random) {
    this.targetCount = targetCount;
    this.random = random;
    permutation = IntStream.range(0, partitionCount).toArray();
    if (targetCount == partitionCount) {
      prefixLength = partitionCount;
    }
    partitions = extendPrefix(_ -> true);
  }

  int getTargetCount() {
    return targetCount;
  }

  /** Returns the partitions to request. The instance changes only when the set does. */
  PartitionSet getPartitions() {
    return partitions;
  }

  /** Returns the partitions that were drawn, but replaced because they were unavailable. */
  PartitionSet getReplaced() {
    return PartitionSet.fromBits(replaced);
  }

  /** Replaces {@code missing} with the next partitions that satisfy {@code isReachable}. */
  void replacePartitions(PartitionSet missing, IntPredicate isReachable) {
    if (prefixLength < permutation.length && partitions.intersects(missing)) {
      BitSet bits = missing.intersectWith(partitions).toBits();
      selected.andNot(bits);
      replaced.or(bits);
      partitions = extendPrefix(isReachable);
    }
  }

  /** Continues a Fisher-Yates shuffle. */
  private PartitionSet extendPrefix(IntPredicate isReachable) {
    int selectedCount = selected.cardinality();
    while (selectedCount < targetCount && prefixLength < permutation.length) {
      int position = random.nextInt(prefixLength, permutation.length);
      int partitionIndex = permutation[position];
      permutation[position] = permutation[prefixLength++];
      if (isReachable.test(partitionIndex)) {
        selected.set(partitionIndex);
        selectedCount++;
      } else {
        replaced.set(partitionIndex);
      }
    }
    // If too few are reachable, request all: the health view may be out of date.
    return selectedCount < targetCount
        ? PartitionSet.createRange(permutation.length)
        : PartitionSet.fromBits(selected);
  }
}
