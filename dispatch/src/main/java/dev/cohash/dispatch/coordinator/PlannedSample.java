package dev.cohash.dispatch.coordinator;

import com.google.common.primitives.Ints;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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
   * Draws random blocks of partitions from random cells in turn, and within a cell from random
   * nodes in turn. A small sample thus pays the fixed cost of a fragment on few aggregators and few
   * nodes. Placement is independent of the data, so the sample is too. The partitions of {@code
   * prefix}, an earlier sample, come first.
   */
  static PlannedSample drawByNode(
      Topology topology,
      int targetCount,
      int minBlockCount,
      PartitionSet prefix,
      RandomGenerator random) {
    int blockSize = Math.ceilDiv(targetCount, minBlockCount);
    List<int[]> cells = new ArrayList<>();
    for (Topology.Cell cell : topology.getCells()) {
      cells.add(orderByNode(cell.partitionsByNode(), blockSize, random));
    }
    int[] permutation = interleaveGroups(cells, blockSize, random);
    if (!prefix.isEmpty()) {
      Ints.asList(permutation).sort(Comparator.comparing(index -> !prefix.contains(index)));
    }
    return new PlannedSample(permutation, targetCount);
  }

  private static int[] orderByNode(
      List<int[]> partitionsByNode, int blockSize, RandomGenerator random) {
    List<int[]> nodes = new ArrayList<>();
    for (int[] partitionIndexes : partitionsByNode) {
      nodes.add(partitionIndexes.clone());
      Collections.shuffle(Ints.asList(nodes.getLast()), random);
    }
    return interleaveGroups(nodes, blockSize, random);
  }

  /** Shuffles {@code groups}, and takes {@code blockSize} elements from each in turn. */
  private static int[] interleaveGroups(List<int[]> groups, int blockSize, RandomGenerator random) {
    Collections.shuffle(groups, random);
    int[] order = new int[groups.stream().mapToInt(group -> group.length).sum()];
    int position = 0;
    for (int start = 0; position < order.length; start += blockSize) {
      for (int[] group : groups) {
        for (int index = start; index < Math.min(start + blockSize, group.length); index++) {
          order[position++] = group[index];
        }
      }
    }
    return order;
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

  /** Returns whether a partition that was never selected satisfies {@code isEligible}. */
  boolean hasRemainder(IntPredicate isEligible) {
    return Arrays.stream(permutation, prefixLength, permutation.length).anyMatch(isEligible);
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
    int[] order =
        orderByNode(
            Topology.groupByNode(Ints.toArray(getRemainder()), placement), blockSize, random);
    System.arraycopy(order, 0, permutation, prefixLength, order.length);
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
