package dev.cohash.dispatch.coordinator;

import com.google.common.primitives.Ints;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Small sets of nodes that have a replica of every partition. Where a node's fixed cost exceeds its
 * scan, a query that asks one of them does the same work on fewer nodes. Immutable.
 */
final class NodeCovers {
  private static final int COVER_COUNT = 8;

  /** Scanning this many rows costs about as much as starting a fragment. */
  private static final long MAX_NODE_ROW_COUNT = 100_000;

  /** With more, nearly all nodes share a partition with each other, so a cover omits few. */
  private static final int MAX_NODE_PARTITION_COUNT = 8;

  /** By cover and partition, the member indexes of the replicas, that of the cover first. */
  private final int[][][] replicaIndexes = new int[COVER_COUNT][][];

  NodeCovers(List<Cell> cells, int[][] placedIndexes) {
    for (int coverIndex = 0; coverIndex < COVER_COUNT; coverIndex++) {
      replicaIndexes[coverIndex] = placedIndexes.clone();
    }
    for (Cell cell : cells) {
      int[] useCounts = new int[cell.members().size()];
      for (int[][] cover : replicaIndexes) {
        coverCell(cell, cover, useCounts);
      }
    }
  }

  /** Returns whether the nodes of {@code state} have few partitions and few rows. */
  static boolean isWorthwhile(ClusterState state) {
    ManifestTotals totals = ManifestTotals.getTotals(state.manifest());
    long rowCount =
        state.catalog().tables().stream()
            .filter(table -> !table.isReplicated())
            .mapToLong(table -> totals.getRowCount(table.id()))
            .sum();
    int nodeCount = state.placement().cells().stream().mapToInt(List::size).sum();
    return rowCount > 0
        && rowCount <= MAX_NODE_ROW_COUNT * nodeCount
        && state.catalog().partitionCount() <= MAX_NODE_PARTITION_COUNT * nodeCount;
  }

  /** Returns the replicas of a partition in the order in which all rounds of a query ask them. */
  int[] getReplicaIndexes(long queryId, int partitionIndex) {
    return replicaIndexes[Math.floorMod(queryId, COVER_COUNT)][partitionIndex];
  }

  /** Greedily picks the member with most uncovered partitions, and of those the least used. */
  private static void coverCell(Cell cell, int[][] cover, int[] useCounts) {
    List<Integer> uncovered = new ArrayList<>(Ints.asList(cell.partitions().toIndexes()));
    while (!uncovered.isEmpty()) {
      int[] uncoveredCounts = new int[useCounts.length];
      for (int partitionIndex : uncovered) {
        for (int memberIndex : cover[partitionIndex]) {
          uncoveredCounts[memberIndex]++;
        }
      }
      int bestIndex =
          IntStream.range(0, useCounts.length)
              .boxed()
              .max(
                  Comparator.<Integer>comparingInt(index -> uncoveredCounts[index])
                      .thenComparingInt(index -> -useCounts[index]))
              .orElseThrow();
      useCounts[bestIndex]++;
      for (int partitionIndex : uncovered) {
        int position = Ints.indexOf(cover[partitionIndex], bestIndex);
        if (position > 0) {
          cover[partitionIndex] = cover[partitionIndex].clone();
          Ints.rotate(cover[partitionIndex], -position);
        }
      }
      uncovered.removeIf(partitionIndex -> cover[partitionIndex][0] == bestIndex);
    }
  }
}
