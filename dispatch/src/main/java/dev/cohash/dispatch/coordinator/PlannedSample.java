package dev.cohash.dispatch.coordinator;

import com.google.common.primitives.Ints;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Partitions from a random permutation, shared by the rounds of one query. Each is drawn before its
 * execution, so unlike the partitions that finish first the sample is independent of the data.
 */
final class PlannedSample {

  private final int[] permutation;
  private final BitSet selected = new BitSet();
  private final BitSet replaced = new BitSet();

  /** The partitions before this position in the permutation have been selected at some time. */
  private int prefixLength;

  private PartitionSet partitions;

  private PlannedSample(int[] permutation, int targetCount) {
    this.permutation = permutation;

    while (prefixLength < targetCount) {
      selected.set(permutation[prefixLength++]);
    }
    partitions = PartitionSet.fromBits(selected);
  }

  /** Draws a simple random sample. */
  static PlannedSample drawUniformly(int partitionCount, int targetCount, RandomGenerator random) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, partitionCount).boxed().toList());
    if (targetCount < partitionCount) {
      Collections.shuffle(order, random);
    }
    return new PlannedSample(Ints.toArray(order), targetCount);
  }

  /**
   * Draws random blocks of partitions from random nodes in turn, so that a small sample pays the
   * fixed cost of a fragment on few nodes. Placement is independent of the data, so the sample is
   * too. The partitions of {@code prefix}, an earlier sample, come first.
   */
  static PlannedSample drawByNode(
      Placement placement,
      int targetCount,
      int minNodeCount,
      PartitionSet prefix,
      RandomGenerator random) {
    int[] permutation = IntStream.range(0, placement.partitions().size()).toArray();
    int blockSize = Math.ceilDiv(targetCount, minNodeCount);
    orderByNode(Ints.asList(permutation), placement, blockSize, random);
    if (!prefix.isEmpty()) {
      Ints.asList(permutation).sort(Comparator.comparing(index -> !prefix.contains(index)));
    }
    return new PlannedSample(permutation, targetCount);
  }

  private static void orderByNode(
      List<Integer> partitionIndexes, Placement placement, int blockSize, RandomGenerator random) {
    Map<Integer, List<Integer>> partitionsByNode = new LinkedHashMap<>();
    for (int partitionIndex : partitionIndexes) {
      partitionsByNode
          .computeIfAbsent(
              placement.getReplicaNodeIds(partitionIndex).getFirst(), _ -> new ArrayList<>())
          .add(partitionIndex);
    }
    List<List<Integer>> nodes = new ArrayList<>(partitionsByNode.values());
    Collections.shuffle(nodes, random);
    nodes.forEach(partitions -> Collections.shuffle(partitions, random));
    int position = 0;
    for (int start = 0; position < partitionIndexes.size(); start += blockSize) {
      for (List<Integer> partitions : nodes) {
        for (int index = start; index < Math.min(start + blockSize, partitions.size()); index++) {
          partitionIndexes.set(position++, partitions.get(index));
        }
      }
    }
  }

  int getSize() {
    return partitions.getCount();
  }

  PartitionSet getPartitions() {
    return partitions;
  }

  /** Returns the partitions that were selected, then replaced. */
  PartitionSet getReplaced() {
    return PartitionSet.fromBits(replaced);
  }

  /** Makes {@code required} replace the last drawn partitions. Precedes every other change. */
  void requirePartitions(BitSet required) {
    Ints.asList(permutation).sort(Comparator.comparing(index -> !required.get(index)));
    selected.clear();
    Arrays.stream(permutation, 0, prefixLength).forEach(selected::set);
    partitions = PartitionSet.fromBits(selected);
  }

  /** Replaces {@code missing} with the next partitions that satisfy {@code isEligible}, if any. */
  void replacePartitions(PartitionSet missing, IntPredicate isEligible) {
    if (prefixLength == permutation.length || !partitions.intersects(missing)) {
      return;
    }
    int[] missingIndexes = missing.intersectWith(partitions).toIndexes();
    int addedCount = addPartitions(missingIndexes.length, isEligible);
    for (int index = 0; index < addedCount; index++) {
      selected.clear(missingIndexes[index]);
      replaced.set(missingIndexes[index]);
    }
    partitions = PartitionSet.fromBits(selected);
  }

  /**
   * Adds the next {@code maxCount} partitions that satisfy {@code isEligible}; returns the count.
   */
  int addPartitions(int maxCount, IntPredicate isEligible) {
    int addedCount = 0;
    for (int position = prefixLength;
        position < permutation.length && addedCount < maxCount;
        position++) {
      if (isEligible.test(permutation[position])) {
        selected.set(permutation[position]);
        swapPositions(prefixLength++, position);
        addedCount++;
      }
    }
    partitions = PartitionSet.fromBits(selected);
    return addedCount;
  }

  /** Makes further partitions come from random nodes in turn, {@code blockSize} from each. */
  void reorderRemainder(Placement placement, int blockSize, RandomGenerator random) {
    orderByNode(getRemainder(), placement, blockSize, random);
  }

  /** Makes further partitions satisfy {@code isDeferred} only after all others were selected. */
  void deferPartitions(IntPredicate isDeferred) {
    getRemainder().sort(Comparator.comparing(isDeferred::test));
  }

  private List<Integer> getRemainder() {
    return Ints.asList(permutation).subList(prefixLength, permutation.length);
  }

  private void swapPositions(int first, int second) {
    int partitionIndex = permutation[first];
    permutation[first] = permutation[second];
    permutation[second] = partitionIndex;
  }
}
