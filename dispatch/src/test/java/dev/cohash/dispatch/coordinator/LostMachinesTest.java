package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.simulation.SimulatedTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many of 400 nodes are cut off at once. Durations are simulated. */
class LostMachinesTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.7, 0.95})
  void onlyTheFirstQueriesWaitForTheLostNodes(double lostShare) {
    SimulatedCluster cluster = new SimulatedCluster(1, 400, 800).warmUp();
    Set<Address> lost =
        Stream.of(cluster.nodes)
            .filter(_ -> cluster.simulation.getRandom().nextDouble() < lostShare)
            .map(SimulatedTransport::getLocalAddress)
            .collect(Collectors.toSet());
    long availableCount =
        IntStream.range(0, 800)
            .filter(
                index ->
                    cluster.getReplicas(index).stream()
                        .anyMatch(
                            nodeId -> !lost.contains(cluster.nodes[nodeId].getLocalAddress())))
            .count();
    cluster.simulation.setNetworkPartition(
        (sender, receiver) -> lost.contains(sender) != lost.contains(receiver));
    List<SimulatedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 25; index++) {
      queries.add(
          cluster.submitBudgetedQuery(
              "analyst", 100, SimulatedCluster.PARTITIONED_FRAGMENT, Duration.ofSeconds(3)));
      cluster.simulation.runFor(Duration.ofMillis(800));
    }
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(queries).allMatch(query -> query.getIncludedCount() == availableCount);
    assertThat(queries.stream().skip(4).map(SimulatedQuery::getLatency))
        .allMatch(latency -> latency.toMillis() < 100);
  }

  /** The two survivors, in different cells, have exactly 1% of the partitions. */
  @ParameterizedTest
  @ValueSource(ints = {0, 77, 398})
  void everyQueryIncludesTheLastPercentOfThePartitions(int firstSurvivorId) {
    SimulatedCluster cluster = new SimulatedCluster(firstSurvivorId, 400, 4_000).warmUp();
    Set<Address> reachable =
        Set.of(
            cluster.coordinator.getLocalAddress(),
            cluster.nodes[firstSurvivorId].getLocalAddress(),
            cluster.nodes[firstSurvivorId + 1].getLocalAddress());
    cluster.simulation.setNetworkPartition(
        (sender, receiver) -> reachable.contains(sender) != reachable.contains(receiver));

    for (int index = 0; index < 10; index++) {
      SimulatedQuery query =
          cluster.submitBudgetedQuery(
              "analyst", 100, SimulatedCluster.PARTITIONED_FRAGMENT, Duration.ofSeconds(3));
      assertThat(cluster.awaitQuery(query).getIncludedCount()).isEqualTo(40);
    }
  }
}
