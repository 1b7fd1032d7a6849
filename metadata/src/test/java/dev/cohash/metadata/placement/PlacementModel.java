package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Runs the production placement classes on nodes whose moves each finish in the next step. */
final class PlacementModel {
  static final int PARTITION_COUNT = 4_000;

  final Map<Integer, NodeInfo> nodes = new LinkedHashMap<>();
  final Set<Integer> lostIds = new HashSet<>();
  final Set<Integer> decommissionedIds = new HashSet<>();
  Placement placement;
  long rowCount;

  /** The replicas that the last {@link #runSteps} copied. */
  int copiedCount;

  /** Holds for the targets of every move. */
  Predicate<List<Integer>> moveInvariant = _ -> true;

  void addNodes(int count, IntFunction<NodeInfo> createNode) {
    for (int index = 0; index < count; index++) {
      nodes.put(nodes.size(), createNode.apply(nodes.size()));
    }
  }

  void placePartitions(int replicationFactor) {
    placement =
        InitialPlacement.computePlacement(nodes.values(), PARTITION_COUNT, replicationFactor);
  }

  Placement planStep() {
    ClusterCondition condition =
        new ClusterCondition(
            nodes,
            getLiveIds(),
            lostIds,
            Set.of(),
            lostIds,
            decommissionedIds,
            (id, _) -> !lostIds.contains(id),
            _ -> false,
            _ -> rowCount);
    return Rebalancer.planStep(placement, condition, true);
  }

  /** Runs the rebalancer until it changes nothing. */
  void runSteps() {
    copiedCount = 0;
    for (int stepCount = 0; ; stepCount++) {
      assertThat(stepCount).isLessThan(200);
      Placement next = planStep();
      if (next.equals(placement)) {
        return;
      }
      placement = next;
      for (PartitionPlacement partition : next.partitions()) {
        if (partition.isMoving()) {
          copiedCount += partition.getAssignedNodeIds().size() - partition.nodeIds().size();
          assertThat(moveInvariant).accepts(partition.targetNodeIds());
        }
      }
    }
  }

  Set<Integer> getLiveIds() {
    Set<Integer> liveIds = new LinkedHashSet<>(nodes.keySet());
    liveIds.removeAll(lostIds);
    liveIds.removeAll(decommissionedIds);
    return liveIds;
  }

  long countDomains(List<Integer> nodeIds, Function<Location, ?> getDomain) {
    return nodeIds.stream().map(id -> nodes.get(id).location()).map(getDomain).distinct().count();
  }

  IntSummaryStatistics summarizeReplicaCounts() {
    return summarizeCounts(Integer.MAX_VALUE);
  }

  IntSummaryStatistics summarizeScanCounts() {
    return summarizeCounts(1);
  }

  /** Counts, for each live node, the partitions that have it among their first replicas. */
  private IntSummaryStatistics summarizeCounts(int replicaCount) {
    Multiset<Integer> nodeIds = HashMultiset.create();
    placement
        .partitions()
        .forEach(
            partition -> partition.nodeIds().stream().limit(replicaCount).forEach(nodeIds::add));
    return getLiveIds().stream().mapToInt(nodeIds::count).summaryStatistics();
  }
}
