package dev.cohash.dispatch.coordinator;

import static dev.cohash.dispatch.coordinator.SimulatedCluster.PARTITIONED_FRAGMENT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.MissingReason;
import dev.cohash.rpc.Address;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first aggregator loses its links to some nodes, which the coordinator still reaches. */
class CutOffAggregatorTest {
  private static final int NODE_COUNT = 6;
  private static final int PARTITION_COUNT = 60;
  private static final int QUERY_COUNT = 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, NODE_COUNT, PARTITION_COUNT).warmUp();

  @ParameterizedTest(name = "from node {0} to the last, exact mode {1}")
  @CsvSource({"4, true", "4, false", "1, true", "1, false", "0, true"})
  void includesEveryPartition(int firstPeerId, boolean requiresExact) {
    cutLinks(firstPeerId);
    for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
      long deadlineNanos = cluster.simulation.getTimeNanos() + cluster.timeout.toNanos();
      SimulatedQuery query =
          requiresExact
              ? cluster.submitOnlyRound(
                  cluster.openExactQuery("analyst", deadlineNanos), PARTITIONED_FRAGMENT)
              : cluster.submitQuery();
      assertThat(cluster.awaitQuery(query).getIncludedCount()).isEqualTo(PARTITION_COUNT);
      cluster.simulation.runFor(ofMillis(200));
    }
  }

  @Test
  void mergesTheRangesOfEveryPartition() {
    cluster.configureBackends(backend -> backend.groups = new SimulatedGroups(8 << 20));
    cutLinks(4);
    for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
      SimulatedQuery query = cluster.submitGrouping(true, ofSeconds(30));
      assertThat(cluster.awaitQuery(query).getIncludedCount()).isEqualTo(PARTITION_COUNT);
    }
  }

  @Test
  void reportsAsDownOnlyThePartitionsThatNoReplicaReturns() {
    cutLinks(3);
    cluster.nodes[4].pauseProcess();
    IntStream.range(0, PARTITION_COUNT).forEach(cluster.backends[5].absentPartitions::add);
    List<Integer> expected =
        IntStream.range(0, PARTITION_COUNT)
            .filter(index -> Set.of(4, 5).containsAll(cluster.getReplicas(index)))
            .boxed()
            .toList();
    for (int queryIndex = 0; queryIndex < QUERY_COUNT; queryIndex++) {
      SimulatedQuery query = cluster.runQuery();
      assertThat(query.getResult().missingPartitions()).containsOnlyKeys(MissingReason.DOWN);
      assertThat(query.getMissing(MissingReason.DOWN).stream()).containsExactlyElementsOf(expected);
      assertThat(query.getLatency()).isLessThan(ofMillis(1_500));
    }
  }

  /** Separates node 0 from the nodes from {@code firstPeerId} on. */
  private void cutLinks(int firstPeerId) {
    Address aggregator = cluster.nodes[0].getLocalAddress();
    List<Address> peers =
        IntStream.range(firstPeerId, NODE_COUNT)
            .mapToObj(nodeId -> cluster.nodes[nodeId].getLocalAddress())
            .toList();
    cluster.simulation.setNetworkPartition(
        (sender, receiver) ->
            (sender.equals(aggregator) && peers.contains(receiver))
                || (receiver.equals(aggregator) && peers.contains(sender)));
  }
}
