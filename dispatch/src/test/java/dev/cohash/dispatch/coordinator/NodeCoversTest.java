package dev.cohash.dispatch.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeCoversTest {
  @Test
  void eachCoverOmitsNodesAndAllTogetherUseEveryNode() {
    Topology topology = new Topology(new SimulatedCluster(1, 40, 80).state);
    Set<Integer> usedMembers = new HashSet<>();
    for (long queryId = -4; queryId < 4; queryId++) {
      Set<Integer> cover = new HashSet<>();
      for (int partitionIndex = 0; partitionIndex < 80; partitionIndex++) {
        int[] replicaIndexes = topology.getCovers().getReplicaIndexes(queryId, partitionIndex);
        assertThat(replicaIndexes)
            .containsExactlyInAnyOrder(topology.getReplicaIndexes(partitionIndex));
        cover.add(replicaIndexes[0]);
      }
      assertThat(cover).hasSizeLessThanOrEqualTo(30);
      usedMembers.addAll(cover);
    }
    assertThat(usedMembers).hasSize(40);
  }
}
