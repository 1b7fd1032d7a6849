package dev.cohash.coordinator.dispatch;

import dev.cohash.rpc.query.PartitionSet;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A fixed number of partitions from a random permutation, shared by the rounds of one query. It is
 * drawn before execution, so unlike the partitions that finish first it is independent of the data.
 */
final class PlannedSample {
  private final int[] permutation;
  private final int targetCount;
  private final BitSet selected = new BitSet();
  private final BitSet replaced = new BitSet();

  /** The partitions before this position in the permutation have been selected at some time. */
  private int prefixLength;

  private PartitionSet partitions;

  PlannedSample(int partitionCount, int targetCount, RandomGenerator random) {
    this.targetCount = targetCount;
    permutation = IntStream.range(0, partitionCount).toArray();
    for (int position = 0; targetCount < partitionCount && position < partitionCount; position++) {
      swapPositions(position, random.nextInt(position, partitionCount));
    }
    while (prefixLength < targetCount) {
      selected.set(permutation[prefixLength++]);
    }
    partitions = PartitionSet.fromBits(selected);
  }

  int getTargetCount() {
    return targetCount;
  }

  /** Returns the partitions to request, of which there are always {@link #getTargetCount}. */
  PartitionSet getPartitions() {
    return partitions;
  }

  /** Returns the partitions that were selected, then replaced. */
  PartitionSet getReplaced() {
    return PartitionSet.fromBits(replaced);
  }

  /** Replaces {@code missing} with the next partitions that satisfy {@code isReachable}, if any. */
  void replacePartitions(PartitionSet missing, IntPredicate isReachable) {
    if (prefixLength == permutation.length || !partitions.intersects(missing)) {
      return;
    }
    int[] missingIndexes = missing.intersectWith(partitions).toIndexes();
    int replacedCount = 0;
    for (int position = prefixLength;
        position < permutation.length && replacedCount < missingIndexes.length;
        position++) {
      if (isReachable.test(permutation[position])) {
        selected.clear(missingIndexes[replacedCount]);
        replaced.set(missingIndexes[replacedCount++]);
        selected.set(permutation[position]);
        swapPositions(prefixLength++, position);
      }
    }
    partitions = PartitionSet.fromBits(selected);
  }

  private void swapPositions(int first, int second) {
    int partitionIndex = permutation[first];
    permutation[first] = permutation[second];
    permutation[second] = partitionIndex;
  }
}
