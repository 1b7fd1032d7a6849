package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node misses more batches than one assignment lists. */
class LongOutageTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Each node has about 600 replicas, so an assignment lists under 100 deltas of each. */
  private static final int PARTITION_COUNT = 900;

  private static final int MISSED_BATCH_COUNT = 120;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, new SimulatedCluster.Settings(3, PARTITION_COUNT, 2, Duration.ofDays(1), 1));
  private final SimulatedLoader loader = new SimulatedLoader(cluster);

  @Test
  void nodeCopiesWholePartitionsAndReplaysThoseWhosePeerIsDown() {
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.stopNode(2);
    loader.loadBatches(MISSED_BATCH_COUNT);
    cluster.stopNode(1);
    List<Integer> partitionIndexes = List.copyOf(cluster.disks.get(2).getContentIds().keySet());
    long copyableCount =
        partitionIndexes.stream()
            .filter(index -> cluster.getState().placement().getReplicaNodeIds(index).contains(0))
            .count();

    cluster.startNode(2);

    cluster.runUntil(() -> partitionIndexes.stream().allMatch(this::isCurrent), TIMEOUT);
    assertThat(copyableCount).isBetween(2L, partitionIndexes.size() - 1L);
    assertThat(cluster.disks.get(2).getImportCount()).isEqualTo(copyableCount);
    cluster.checker.checkDisks();
  }

  private boolean isCurrent(int partitionIndex) {
    return cluster.disks.get(2).getReplica(partitionIndex).contentId()
        == cluster.getState().manifest().getEntry(partitionIndex).contentId();
  }
}
