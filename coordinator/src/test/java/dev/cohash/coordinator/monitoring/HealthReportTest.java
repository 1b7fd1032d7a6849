package dev.cohash.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import dev.cohash.coordinator.monitoring.CoordinatorPoller.CoordinatorStatus;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.ClusterHealth.NodeStatus;
import dev.cohash.metadata.cluster.ClusterHealth.WitnessStatus;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthReportTest {
  /**
   * Each character is the zone of one process: upper case if it is down, and "-" for none. Nodes in
   * zone f cannot write.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          abcabc | abc   | 0 |
          abcabC | abc   | 0 |
          abc    | aabbc | 0 |
          abc    | ab-   | 0 | 1 of the processes were started without --zone
          abc    | abc   | 3 | without zone b, 3 of 8 partitions would have no current replica
          abc    | abb   | 0 | without zone b, 1 of 3 coordinators would remain, which is no majority
          abc    | abC   | 0 | without zone a, 1 of 3 coordinators would remain, which is no majority
          abccc  | abc   | 0 | without zone c, 2 of 5 nodes would remain, but a load needs half of them
          aabb   | abc   | 0 | without zone a, one zone of nodes would remain, but a load needs two
          abf    | abc   | 0 | without zone a, 1 of 3 nodes would remain, but a load needs half of them; nodes [2] cannot write
          aabbf  | abc   | 0 | without zone a, 2 of 5 nodes would remain, but a load needs half of them; nodes [4] cannot write
          aabbbf | abc   | 0 | without zone a, one zone of nodes would remain, but a load needs two; nodes [5] cannot write
          """)
  void namesTheRiskOfLosingAZone(
      String nodeZones, String coordinatorZones, int singleZoneCount, String expected) {
    Set<Integer> nodeIds = ContiguousSet.closedOpen(0, nodeZones.length());
    WitnessStatus witnesses = new WitnessStatus(nodeIds, nodeIds);

    assertThat(findRisk(nodeZones, coordinatorZones, singleZoneCount, witnesses).orElse(null))
        .isEqualTo(expected);
  }

  @Test
  void countsTheCurrentAndTheNextWitnesses() {
    Set<Integer> allIds = Set.of(0, 1, 2, 3, 4, 5);
    Set<Integer> skewedIds = Set.of(0, 1, 3);
    String expected = "without zone a, 1 of 3 nodes would remain, but a load needs half of them";

    assertThat(findRisk("abcabc", "abc", 0, new WitnessStatus(skewedIds, allIds)))
        .contains(expected);
    assertThat(findRisk("abcabc", "abc", 0, new WitnessStatus(allIds, skewedIds)))
        .contains(expected);
  }

  private static Optional<String> findRisk(
      String nodeZones, String coordinatorZones, int singleZoneCount, WitnessStatus witnesses) {
    List<NodeStatus> nodes = new ArrayList<>();
    nodeZones
        .chars()
        .forEach(
            zone ->
                nodes.add(
                    new NodeStatus(
                        nodes.size(),
                        parseZone(zone),
                        !Character.isUpperCase(zone),
                        zone == 'f',
                        1,
                        1)));
    List<CoordinatorStatus> coordinators =
        coordinatorZones
            .chars()
            .mapToObj(
                zone ->
                    new CoordinatorStatus(
                        0,
                        Address.createLoopback(1),
                        parseZone(zone),
                        !Character.isUpperCase(zone)))
            .toList();
    ClusterHealth health =
        new ClusterHealth(
            true,
            1,
            nodes,
            8,
            8,
            0,
            Map.of("b", singleZoneCount),
            List.of(),
            Set.of(),
            Set.of(),
            witnesses);

    return new HealthReport(health, coordinators).findZoneLossRisk();
  }

  private static Location parseZone(int zone) {
    return zone == '-'
        ? Location.NONE
        : new Location(Character.toString(Character.toLowerCase(zone)), "");
  }
}
