package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.metadata.state.Command;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import dev.cohash.rpc.replication.PendingDelta;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine nodes in three zones; node i is in zone i % 3. */
class ZoneOutageTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int NODE_COUNT = 9;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, new SimulatedCluster.Settings(NODE_COUNT, 18, 2, Duration.ofSeconds(20), 1, 3));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  @BeforeEach
  void loadFirstBatch() {
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
  }

  @Test
  void batchesOfAnOutageSurviveTheDestructionOfAnotherZone() {
    listNodes(0).forEach(cluster::stopNode);
    loader.loadBatches(5);

    cluster.simulation.runFor(Duration.ofMinutes(1));
    destroyDisks(1);
    listNodes(0).forEach(cluster::startNode);
    listNodes(1).forEach(cluster::startNode);

    cluster.runUntil(cluster::isConverged, TIMEOUT);
  }

  @Test
  void holderThatFailsBeforeTheAcknowledgementIsReplacedInAnotherZone() {
    loader.sendFullBatch();
    assertThat(cluster.simulation.runUntil(() -> cluster.getState().getLoadVersion() == 2, TIMEOUT))
        .isTrue();
    listNodes(0).forEach(cluster::stopNode);

    cluster.runUntil(() -> loader.getAcknowledgedCount() == 2, TIMEOUT);

    assertThat(cluster.getState().staging().pendingDeltas())
        .hasSizeGreaterThan(12)
        .allSatisfy(
            (index, deltas) -> assertThat(countZones(index, deltas.getLast())).isEqualTo(2));
  }

  /** Unlike a stopped node, a paused one lets each request time out. */
  @Test
  void batchDoesNotWaitForEachNodeOfAPausedZone() {
    SimulatedCluster large =
        new SimulatedCluster(
            1, new SimulatedCluster.Settings(36, 360, 2, Duration.ofDays(1), 1, 3));
    SimulatedLoader largeLoader = new SimulatedLoader(large);
    largeLoader.sendFullBatch();
    assertThat(large.simulation.runUntil(() -> large.getState().getLoadVersion() == 1, TIMEOUT))
        .isTrue();

    Maps.filterKeys(large.nodes, id -> id % 3 == 0)
        .values()
        .forEach(SimulatedTransport::pauseProcess);

    large.runUntil(() -> largeLoader.getAcknowledgedCount() == 1, Duration.ofSeconds(10));
  }

  @ParameterizedTest(name = "isDecommissioned={0}")
  @ValueSource(booleans = {false, true})
  void partitionMovesBackToItsOnlyCopyWhileItsReplicasAreDown(boolean isDecommissioned) {
    SimulatedCluster small =
        new SimulatedCluster(1, new SimulatedCluster.Settings(12, 12, 2, Duration.ofDays(1), 1, 3));
    new SimulatedLoader(small).loadBatches(1);
    small.runUntil(small::isConverged, TIMEOUT);
    Placement placement = small.getState().placement();
    int formerId = placement.getReplicaNodeIds(0).getFirst();
    int keptId = placement.getReplicaNodeIds(0).getLast();
    int thirdZoneId = 3 - formerId % 3 - keptId % 3;
    List<Integer> downIds = List.of(keptId, thirdZoneId);
    downIds.forEach(small::stopNode);
    small.checker.recordDiskLoss();

    small.log.appendCommand(
        new Command.ChangePlacement(
            placement.version(),
            placement.cells(),
            Map.of(0, new PartitionPlacement(downIds, List.of())),
            null));
    if (isDecommissioned) {
      small.decommissionNode(formerId);
    }

    small.runUntil(
        () -> small.getState().placement().getReplicaNodeIds(0).contains(formerId),
        Duration.ofSeconds(20));
  }

  private long countZones(int partitionIndex, PendingDelta delta) {
    return cluster.nodes.keySet().stream()
        .filter(id -> cluster.disks.get(id).getDeltaCount(delta.stagingId(), partitionIndex) > 0)
        .map(cluster::getLocation)
        .distinct()
        .count();
  }

  private void destroyDisks(int zoneIndex) {
    cluster.checker.recordDiskLoss();
    for (int nodeId : listNodes(zoneIndex)) {
      cluster.stopNode(nodeId);
      cluster.disks.put(nodeId, new MemoryReplicaStorage());
    }
  }

  private static List<Integer> listNodes(int zoneIndex) {
    return IntStream.range(0, NODE_COUNT).filter(id -> id % 3 == zoneIndex).boxed().toList();
  }
}
