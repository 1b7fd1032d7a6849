package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.metadata.state.Command;
import dev.cohash.rpc.cluster.PartitionPlacement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replication factor changes while batches commit. */
class ReplicationFactorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int PARTITION_COUNT = 36;

  private SimulatedCluster cluster;
  private SimulatedLoader loader;

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 0", "4, 2", "6, 3", "9, 3", "12, 0"})
  void replicasFollowTheFactorAndStayBalanced(int nodeCount, int zoneCount) {
    startCluster(nodeCount, zoneCount, 2);

    for (int factor : List.of(3, 2)) {
      setFactor(factor);
      loader.loadBatches(3);
      awaitReplicaCount(factor);

      Multiset<Integer> replicas = HashMultiset.create();
      listPartitions().forEach(partition -> replicas.addAll(partition.nodeIds()));
      int meanCount = factor * PARTITION_COUNT / nodeCount;
      assertThat(cluster.nodes.keySet())
          .allSatisfy(id -> assertThat(replicas.count(id)).isBetween(meanCount - 1, meanCount + 1));
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "9, 3"})
  void decreaseKeepsTwoRunningReplicas(int nodeCount, int zoneCount) {
    startCluster(nodeCount, zoneCount, 3);
    cluster.stopNode(0);
    loader.loadBatches(1);

    setFactor(2);
    cluster.simulation.runFor(Duration.ofSeconds(30));

    assertThat(listPartitions())
        .allSatisfy(partition -> assertThat(partition.nodeIds()).hasSize(2).doesNotContain(0));
    cluster.startNode(0);
    awaitReplicaCount(2);
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "9, 3"})
  void decreaseDuringAnIncreaseConverges(int nodeCount, int zoneCount) {
    startCluster(nodeCount, zoneCount, 2);
    setFactor(3);
    assertThat(
            cluster.simulation.runUntil(
                () -> listPartitions().stream().anyMatch(PartitionPlacement::isMoving), TIMEOUT))
        .isTrue();

    setFactor(2);
    cluster.decommissionNode(1);
    loader.loadBatches(3);

    awaitReplicaCount(2);
  }

  private void startCluster(int nodeCount, int zoneCount, int factor) {
    cluster =
        new SimulatedCluster(
            1,
            new SimulatedCluster.Settings(
                nodeCount, PARTITION_COUNT, factor, TIMEOUT, 1, zoneCount));
    loader = new SimulatedLoader(cluster);
    cluster.simulation.addInvariant(cluster.checker::checkDisks);
    loader.loadBatches(2);
    awaitReplicaCount(factor);
  }

  private void setFactor(int factor) {
    cluster.log.appendCommand(new Command.SetReplicationFactor(cluster.random.nextLong(), factor));
  }

  private void awaitReplicaCount(int expected) {
    cluster.runUntil(
        () ->
            cluster.isConverged()
                && listPartitions().stream()
                    .allMatch(partition -> partition.nodeIds().size() == expected),
        TIMEOUT);
    var domains = cluster.getState().membership().computeFailureDomains();
    assertThat(listPartitions()).allMatch(partition -> domains.isSeparated(partition.nodeIds()));
  }

  private List<PartitionPlacement> listPartitions() {
    return cluster.getState().placement().partitions();
  }
}
