package dev.cohash.metadata.placement;

import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Compares copysets with replicas that are scattered over their cell, under random failures. */
public final class ScatteredPlacementComparison {
  private static final int PARTITION_COUNT = 4_000;
  private static final int DRAW_COUNT = 20_000;

  private ScatteredPlacementComparison() {}

  public static void main(String[] arguments) {
    for (int[] scenario : new int[][] {{16, 2}, {200, 2}, {2_000, 20}, {2_000, 100}}) {
      List<NodeInfo> nodes =
          IntStream.range(0, scenario[0]).mapToObj(id -> new NodeInfo(id, "host" + id, 1)).toList();
      Placement paired = InitialPlacement.computePlacement(nodes, PARTITION_COUNT, 2);
      for (double slowFraction : new double[] {0, 0.002}) {
        printResult("paired", paired, scenario[1], slowFraction);
        printResult("scattered", scatterReplicas(paired), scenario[1], slowFraction);
        printResult(
            "triples",
            InitialPlacement.computePlacement(nodes, PARTITION_COUNT, 3),
            scenario[1],
            slowFraction);
      }
    }
  }

  /** Pairs each cell's nodes at random again and again, so that the loads stay equal. */
  private static Placement scatterReplicas(Placement paired) {
    Random random = new Random(1);
    List<PartitionPlacement> partitions = new ArrayList<>();
    while (partitions.size() < PARTITION_COUNT) {
      for (List<Integer> cell : paired.cells()) {
        List<Integer> nodeIds = new ArrayList<>(cell);
        Collections.shuffle(nodeIds, random);
        for (int index = 0; index < nodeIds.size(); index += 2) {
          partitions.add(new PartitionPlacement(nodeIds.subList(index, index + 2), List.of()));
        }
      }
    }
    return new Placement(1, 2, paired.cells(), partitions);
  }

  private static void printResult(
      String name, Placement placement, int downCount, double slowFraction) {
    Random random = new Random(2);
    int nodeCount = placement.getNodeIds().size();
    int affectedCount = 0;
    long totalMissingCount = 0;
    double totalMaxLoad = 0;
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      BitSet down = new BitSet();
      random.ints(0, nodeCount).distinct().limit(downCount).forEach(down::set);
      double[] loads = new double[nodeCount];
      int missingCount = 0;
      for (PartitionPlacement partition : placement.partitions()) {
        int liveCount = 0;
        boolean isMissing = true;
        for (int nodeId : partition.nodeIds()) {
          liveCount += down.get(nodeId) ? 0 : 1;
          isMissing = isMissing && (down.get(nodeId) || random.nextDouble() < slowFraction);
        }
        for (int nodeId : partition.nodeIds()) {
          loads[nodeId] += down.get(nodeId) ? 0 : 1.0 / liveCount;
        }
        missingCount += isMissing ? 1 : 0;
      }
      affectedCount += missingCount > 0 ? 1 : 0;
      totalMissingCount += missingCount;
      totalMaxLoad += Arrays.stream(loads).max().orElseThrow() * nodeCount / PARTITION_COUNT;
    }
    System.out.printf(
        "nodes=%d down=%d slow=%.3f %-9s affected=%.1f%% missing=%.2f busiest=%.2f%n",
        nodeCount,
        downCount,
        slowFraction,
        name,
        100.0 * affectedCount / DRAW_COUNT,
        (double) totalMissingCount / DRAW_COUNT,
        totalMaxLoad / DRAW_COUNT);
  }
}
