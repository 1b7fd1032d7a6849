package dev.cohash.metadata.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.MemoryReplicaStorage;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with large replicas returns after more batches than the metadata lists. */
class ReplayTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int NODE_COUNT = 4;
  private static final int RETURNING_ID = 0;
  private static final long LARGE_BYTE_COUNT = 1L << 30;

  private SimulatedCluster cluster;
  private SimulatedLoader loader;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("replay.seeds", 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 40, 1_000})
  void largeReplicaReplaysItsBacklog(int missedBatchCount) {
    missBatches(1, LARGE_BYTE_COUNT, missedBatchCount);

    cluster.startNode(RETURNING_ID);

    cluster.runUntil(this::isCaughtUp, TIMEOUT);
    assertThat(cluster.disks.get(RETURNING_ID).getImportedIndexes()).allMatch(index -> index < 0);
    cluster.checker.checkDisks();
  }

  @Test
  void replicaThatIsSmallerThanItsBacklogIsCopied() {
    missBatches(1, 1 << 20, 300);

    cluster.startNode(RETURNING_ID);

    cluster.runUntil(this::isCaughtUp, TIMEOUT);
    MemoryReplicaStorage disk = cluster.disks.get(RETURNING_ID);
    assertThat(disk.getImportedIndexes()).containsAll(disk.getContentIds().keySet());
  }

  @Test
  void replicaThatPrecedesItsBacklogIsCopied() {
    missBatches(1, LARGE_BYTE_COUNT, 0);
    MemoryReplicaStorage oldDisk = cluster.disks.get(RETURNING_ID).copyDisk();
    cluster.startNode(RETURNING_ID);
    loader.loadBatches(3);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.stopNode(RETURNING_ID);
    loader.loadBatches(100);
    cluster.disks.put(RETURNING_ID, oldDisk);

    cluster.startNode(RETURNING_ID);

    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.checker.checkDisks();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void convergesAfterFaultsDuringTheReplay(long seed) {
    Random random = new Random(seed * 7919);
    missBatches(seed, 1L << random.nextInt(18, 24), random.nextInt(30, 300));
    cluster.startNode(RETURNING_ID);
    for (int step = 0; step < 8; step++) {
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(12))));
      int nodeId = random.nextInt(NODE_COUNT);
      MemoryReplicaStorage disk = cluster.disks.get(nodeId);
      switch (random.nextInt(7)) {
        case 0 -> {
          cluster.stopNode(nodeId);
          disk.dropUnsyncedWrites();
          cluster.simulation.runFor(Duration.ofSeconds(random.nextInt(15)));
          cluster.startNode(nodeId);
        }
        case 1 -> disk.failWritesAfter(random.nextInt(20), () -> {});
        case 2 -> disk.failNextSync();
        case 3 -> disk.listBacklogFileIds().forEach(disk::dropBacklogEntries);
        case 4 -> loader.sendRandomBatch();
        default -> loader.sendFullBatch();
      }
    }
    cluster.disks.values().forEach(MemoryReplicaStorage::allowWrites);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.checker.checkDisks();
    assertThat(cluster.getState().staging().backlogs()).isEmpty();
  }

  private void missBatches(long seed, long replicaByteCount, int batchCount) {
    cluster =
        new SimulatedCluster(
            seed, new SimulatedCluster.Settings(NODE_COUNT, 4, 2, Duration.ofDays(30), 1));
    loader = new SimulatedLoader(cluster);
    cluster.disks.values().forEach(disk -> disk.setReplicaByteCount(replicaByteCount));
    loader.loadBatches(1);
    cluster.runUntil(cluster::isConverged, TIMEOUT);
    cluster.stopNode(RETURNING_ID);
    loader.loadBatches(batchCount);
  }

  private boolean isCaughtUp() {
    return List.copyOf(cluster.disks.get(RETURNING_ID).getContentIds().entrySet()).stream()
        .allMatch(
            entry ->
                entry.getValue()
                    == cluster.getState().manifest().getEntry(entry.getKey()).contentId());
  }
}
