package dev.cohash.metadata.simulation;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.metadata.MemoryReplicaStorage;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Machine failures at the size of the requirements: 4,000 partitions, ten nodes on 200 hosts. */
class LargeClusterTest {
  private static final int HOST_COUNT = 200;
  private static final int NODES_PER_HOST = 10;
  private static final int NODE_COUNT = HOST_COUNT * NODES_PER_HOST;
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, new SimulatedCluster.Settings(NODE_COUNT, 4_000, 2, GRACE_PERIOD, NODES_PER_HOST));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  @Test
  void massOutagesCopyNoPartition() {
    loadBatch();
    Placement before = cluster.getState().placement();
    for (int percent : List.of(50, 99)) {
      List<Integer> hostIndexes = new ArrayList<>(IntStream.range(0, HOST_COUNT).boxed().toList());
      Collections.shuffle(hostIndexes, cluster.random);
      Set<String> hosts =
          hostIndexes.stream()
              .limit(HOST_COUNT * percent / 100)
              .map(index -> "host" + index)
              .collect(toSet());
      cluster.simulation.setNetworkPartition(
          (sender, receiver) -> hosts.contains(sender.host()) || hosts.contains(receiver.host()));
      cluster.simulation.runFor(GRACE_PERIOD.multipliedBy(2));
      cluster.simulation.setNetworkPartition((_, _) -> false);
      cluster.simulation.runFor(Duration.ofSeconds(10));
    }
    loadBatch();
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    assertThat(cluster.getState().placement()).isEqualTo(before);
    assertThat(countCopies()).isZero();
  }

  @Test
  void destroyedRackIsRebuiltWhileLoadsContinue() {
    loadBatch();
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    int destroyedCount = NODE_COUNT / 20;
    for (int nodeId = 0; nodeId < destroyedCount; nodeId++) {
      cluster.stopNode(nodeId);
      cluster.disks.put(nodeId, new MemoryReplicaStorage());
    }
    loadBatch();
    cluster.simulation.runFor(GRACE_PERIOD);
    loadBatch();
    cluster.runUntil(
        () ->
            cluster.getState().placement().partitions().stream()
                .flatMap(partition -> partition.getAssignedNodeIds().stream())
                .allMatch(nodeId -> nodeId >= destroyedCount),
        TIMEOUT);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getState().placement().partitions()).noneMatch(PartitionPlacement::isMoving);
    // 400 copies replace the destroyed replicas, and the others relieve the cells that lost nodes.
    assertThat(countCopies()).isBetween(400, 600);
    Multiset<Integer> loads = HashMultiset.create();
    cluster
        .getState()
        .placement()
        .partitions()
        .forEach(partition -> loads.addAll(partition.nodeIds()));
    assertThat(loads.entrySet()).allMatch(load -> load.getCount() <= 5);
    cluster.checker.checkDisks();
  }

  private void loadBatch() {
    int acknowledgedCount = loader.getAcknowledgedCount();
    loader.sendFullBatch();
    cluster.runUntil(() -> loader.getAcknowledgedCount() > acknowledgedCount, TIMEOUT);
  }

  private int countCopies() {
    return cluster.disks.values().stream().mapToInt(MemoryReplicaStorage::getImportCount).sum();
  }
}
