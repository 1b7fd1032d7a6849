package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FailedLinksTest {
  /** Nodes 0 to 3 have every partition, and so do nodes 4 to 7. */
  private static final Placement PLACEMENT =
      new Placement(
          1,
          2,
          List.of(IntStream.range(0, 8).boxed().toList()),
          IntStream.range(0, 4)
              .mapToObj(index -> new PartitionPlacement(List.of(index, index + 4), List.of()))
              .toList());

  private final FailedLinks links = new FailedLinks();

  @Test
  void omitsTheCommonNodeOfSeveralLinks() {
    List.of(2, 4, 6).forEach(nodeId -> links.addLinks(nodeId, List.of(0)));

    assertThat(links.chooseOmittedNodes(PLACEMENT, Set.of())).containsExactly(0);
  }

  @Test
  void omitsThePeersOfANodeWithALastReplica() {
    links.addLinks(0, List.of(1, 2));

    assertThat(links.chooseOmittedNodes(PLACEMENT, Set.of(4))).containsExactly(1, 2);
  }

  @Test
  void omitsOneOfTwoHalves() {
    IntStream.range(0, 4).forEach(nodeId -> links.addLinks(nodeId, List.of(4, 5, 6, 7)));

    assertThat(links.chooseOmittedNodes(PLACEMENT, Set.of())).containsExactly(0, 1, 2, 3);
  }

  /** Without node 0, node 4 has a last replica, so node 1 must go, although 5 has more links. */
  @Test
  void keepsAReplicaOfEachPartition() {
    links.addLinks(0, List.of(4, 5, 6, 7));
    links.addLinks(5, List.of(1, 2, 3));
    links.addLinks(1, List.of(4));

    assertThat(links.chooseOmittedNodes(PLACEMENT, Set.of())).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void omitsBothEndsOfASingleLink() {
    links.addLinks(2, List.of(0));

    assertThat(links.chooseOmittedNodes(PLACEMENT, Set.of())).containsExactly(2, 0);
  }
}
