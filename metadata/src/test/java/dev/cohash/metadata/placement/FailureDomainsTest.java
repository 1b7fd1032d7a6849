package dev.cohash.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FailureDomainsTest {
  private final Map<Integer, NodeInfo> nodes = new HashMap<>();

  @Test
  void rackStaysOneDomainWhileItsNodesGetZones() {
    addNode("east", "r0");
    addNode("", "r0");
    addNode("east", "r1");

    for (Set<Integer> activeIds : List.of(nodes.keySet(), Set.of(0, 2))) {
      FailureDomains domains = new FailureDomains(nodes, activeIds);
      assertThat(domains.isSeparated(List.of(0, 1))).isFalse();
      assertThat(domains.isSeparated(List.of(0, 2))).isTrue();
    }
  }

  @Test
  void zonesMayReuseRackNames() {
    addNode("east", "r0");
    addNode("west", "r0");
    addNode("west", "r1");
    addNode("east", "r1");
    addNode("west", "r1");

    FailureDomains domains = new FailureDomains(nodes, nodes.keySet());

    assertThat(domains.isSeparated(List.of(0, 1))).isTrue();
    assertThat(domains.isSeparated(List.of(1, 2))).isFalse();
    assertThat(domains.isIdealAddition(3, List.of(0, 2))).isTrue();
    assertThat(domains.isIdealAddition(4, List.of(0, 2))).isFalse();
  }

  private void addNode(String zone, String rack) {
    nodes.put(nodes.size(), new NodeInfo(nodes.size(), "host", 1, new Location(zone, rack)));
  }
}
