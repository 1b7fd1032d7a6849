package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FailedLinksTest {
  /** Nodes 0 to 3 have every partition, and so do nodes 4 to 7. */
  private static final Placement PLACEMENT =
      createPlacement(IntStream.range(0, 4).mapToObj(id -> List.of(id, id + 4)).toList());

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

  /** Without node 0, nodes 4 and 5 would both have a last replica. */
  @Test
  void retainsANodeWhoseOmissionRequiresBothEndsOfALink() {
    Placement placement = createPlacement(List.of(List.of(0, 4), List.of(0, 5)));
    links.addLinks(0, List.of(1, 2));
    links.addLinks(4, List.of(5));

    assertThat(links.chooseOmittedNodes(placement, Set.of())).startsWith(1, 2, 4).doesNotContain(0);
  }

  /** Compares random links and placements with a search of all subsets of the nodes. */
  @Test
  void findsACompleteCoverWheneverOneExists() {
    Random random = new Random(1);
    for (int caseIndex = 0; caseIndex < 2000; caseIndex++) {
      List<List<Integer>> replicaSets = generateNodePairs(random, 7);
      List<List<Integer>> cutLinks = generateNodePairs(random, 1 + caseIndex % 9);
      Set<Integer> downNodeIds = caseIndex % 2 == 0 ? Set.of() : Set.of(0);
      FailedLinks failedLinks = new FailedLinks();
      cutLinks.forEach(link -> failedLinks.addLinks(link.getFirst(), List.of(link.getLast())));
      boolean isCoverExpected =
          Sets.powerSet(Set.copyOf(PLACEMENT.getNodeIds())).stream()
              .anyMatch(
                  ids ->
                      ids.containsAll(downNodeIds)
                          && replicaSets.stream().noneMatch(ids::containsAll)
                          && cutLinks.stream().noneMatch(link -> Collections.disjoint(ids, link)));

      assertThat(failedLinks.hasCompleteCover(createPlacement(replicaSets), downNodeIds))
          .as("replicas %s, links %s, down %s", replicaSets, cutLinks, downNodeIds)
          .isEqualTo(isCoverExpected);
    }
  }

  private static List<List<Integer>> generateNodePairs(Random random, int pairCount) {
    return Stream.generate(() -> random.ints(0, 8).distinct().limit(2).boxed().toList())
        .limit(pairCount)
        .toList();
  }

  private static Placement createPlacement(List<List<Integer>> replicaSets) {
    return new Placement(
        1,
        2,
        List.of(IntStream.range(0, 8).boxed().toList()),
        replicaSets.stream().map(ids -> new PartitionPlacement(ids, List.of())).toList());
  }
}
