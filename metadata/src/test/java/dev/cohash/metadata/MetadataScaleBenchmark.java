package dev.cohash.metadata;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.rpc.Credentials;
import dev.cohash.rpc.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Measures what many nodes cost the event loops of three coordinators, which also dispatch queries
 * and carry Raft's heartbeats. The nodes have real TLS connections and disks in memory, and need 13
 * file descriptors each. Arguments: {@code EMPTY_DIRECTORY CREDENTIALS_DIRECTORY NODE_COUNT}.
 */
public final class MetadataScaleBenchmark {
  private static final int COORDINATOR_COUNT = 3;
  private static final int PARTITION_COUNT = 4_000;
  private static final int COLUMN_COUNT = 28;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final InProcessCluster cluster;
  private final List<LoopMeter> meters;

  private MetadataScaleBenchmark(InProcessCluster cluster) {
    this.cluster = cluster;
    meters =
        IntStream.range(0, COORDINATOR_COUNT)
            .mapToObj(index -> new LoopMeter(cluster.getEventLoop(index)))
            .toList();
  }

  public static void main(String[] arguments) throws IOException {
    int nodeCount = Integer.parseInt(arguments[2]);
    try (InProcessCluster cluster =
        new InProcessCluster(
            Path.of(arguments[0]),
            COORDINATOR_COUNT,
            nodeCount,
            PARTITION_COUNT,
            new Credentials(Path.of(arguments[1])).createChannelSecurity())) {
      new MetadataScaleBenchmark(cluster).measurePhases(nodeCount);
    }
  }

  private void measurePhases(int nodeCount) {
    measurePhase("register all nodes", () -> startNodes(nodeCount));
    cluster.getCoordinator(0).changeCatalog(Fixtures.createRootTable("customers"));
    measurePhase("warm up with 3 batches", () -> loadBatches("warm-up", 3));
    measurePhase("idle", () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(20)));
    measurePhase("3 batches, 10 s apart", () -> loadBatches("measured", 3));
    int restartedCount = nodeCount * 95 / 100;
    IntStream.range(0, restartedCount).forEach(cluster::stopNode);
    measurePhase("restart 95% of the nodes", () -> startNodes(restartedCount));
  }

  private void startNodes(int nodeCount) {
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    long startNanos = System.nanoTime();
    MetadataService coordinator = cluster.getCoordinator(0);
    while (!cluster.isFullyReplicated(0)) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "not fully replicated after %s, with %d nodes registered"
                .formatted(TIMEOUT, coordinator.getLastKnownState().nodes().size()));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }
  }

  private void loadBatches(String batchIdPrefix, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      String batchId = batchIdPrefix + index;
      BatchCommit commit = cluster.stageBatch(0, batchId, COLUMN_COUNT);
      for (int nodeId : cluster.getCoordinator(0).getLastKnownState().nodes().keySet()) {
        cluster
            .getDisk(nodeId)
            .stageDeltas(commit.stagingId(), REPLICATED_PARTITION_INDEX, List.of(batchId));
      }
      cluster.getCoordinator(0).commitBatch(commit);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
    }
  }

  private void measurePhase(String name, Runnable phase) {
    meters.forEach(LoopMeter::readAndReset);
    long startNanos = System.nanoTime();
    phase.run();
    System.out.printf(
        "%s: %.1f s; CPU of each event loop (longest stall): %s%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        meters.stream().map(LoopMeter::readAndReset).toList());
  }

  /** Measures stalls in CPU time between two timer tasks, which other processes do not inflate. */
  private static final class LoopMeter {
    private final AtomicLong totalNanos = new AtomicLong();
    private final AtomicLong maxStallNanos = new AtomicLong();
    private long lastCpuNanos;

    LoopMeter(EventLoop eventLoop) {
      eventLoop.scheduleRepeatedly(Duration.ofMillis(5), this::recordSample);
    }

    private void recordSample() {
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      totalNanos.addAndGet(cpuNanos - lastCpuNanos);
      maxStallNanos.accumulateAndGet(cpuNanos - lastCpuNanos, Math::max);
      lastCpuNanos = cpuNanos;
    }

    String readAndReset() {
      return "%d ms (%d ms)"
          .formatted(totalNanos.getAndSet(0) / 1_000_000, maxStallNanos.getAndSet(0) / 1_000_000);
    }
  }
}
