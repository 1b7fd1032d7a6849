package dev.cohash.metadata;

import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.metadata.cluster.StateRead;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Commits and reads on every coordinator while Ratis loses messages, links, processes and disks.
 * The seed determines the faults, but not the timing, because Ratis has its own threads and clock.
 * {@code -Draft.seeds=100} runs more seeds, from {@code -Draft.firstSeed}.
 */
class RandomRaftFaultTest {
  private static final int COORDINATOR_COUNT = 3;
  private static final int FAULT_COUNT = 6;
  private static final Duration READ_TIMEOUT = Duration.ofMillis(300);

  private final Map<String, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private final AtomicLong knownVersion = new AtomicLong();
  private final AtomicLong batchCount = new AtomicLong();
  private volatile boolean isRunning = true;
  private InProcessCluster cluster;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seeds", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void readsAreLinearizableAndNoCommitIsLost(long seed, @TempDir Path directory)
      throws IOException {
    try (InProcessCluster started = new InProcessCluster(directory, COORDINATOR_COUNT, 2, 2)) {
      cluster = started;
      commitBatch(0);
      List<CompletableFuture<Void>> readers = startClients(this::checkRead);
      List<CompletableFuture<Void>> writers = startClients(this::commitBatch);
      SplittableRandom random = new SplittableRandom(seed);
      try {
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
          injectFault(random);
        }
      } finally {
        isRunning = false;
        cluster.blockLinks((_, _) -> false);
      }
      readers.forEach(CompletableFuture::join);
      writers.forEach(CompletableFuture::join);
      cluster.awaitReady();
      IntStream.range(0, COORDINATOR_COUNT).forEach(this::assertHasEveryBatch);
      cluster.awaitFullReplication(0);
    }
  }

  private void injectFault(SplittableRandom random) throws IOException {
    int index = random.nextInt(COORDINATOR_COUNT);
    Duration duration = Duration.ofMillis(random.nextInt(3_000));
    int linkMask = random.nextInt();
    switch (random.nextInt(6)) {
      case 0 -> cluster.isolateCoordinators(index);
      case 1 ->
          cluster.blockLinks((from, to) -> (linkMask >> (from * COORDINATOR_COUNT + to) & 1) != 0);
      case 2 -> {
        Random losses = new Random(linkMask);
        cluster.blockLinks((_, _) -> losses.nextInt(10) == 0);
      }
      case 3 -> {
        cluster.stopCoordinator(index);
        Uninterruptibles.sleepUninterruptibly(duration);
        cluster.startCoordinator(index);
      }
      case 4 -> {
        // One lost disk at a time is promised, so every coordinator first catches up.
        cluster.blockLinks((_, _) -> false);
        cluster.awaitReady();
        cluster.stopCoordinator(index);
        cluster.wipeCoordinator(index);
        cluster.startCoordinator(index);
      }
      default -> {
        cluster.blockLinks((_, _) -> false);
        cluster.getCoordinator(index).takeSnapshot();
      }
    }
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  /** A client of a coordinator that stops is abandoned, as it would be by a process that exits. */
  private List<CompletableFuture<Void>> startClients(IntConsumer request) {
    List<CompletableFuture<Void>> clients = new ArrayList<>();
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      int coordinatorIndex = index;
      clients.add(
          CompletableFuture.runAsync(
              () -> {
                while (isRunning) {
                  cluster.runUntilStopped(coordinatorIndex, () -> request.accept(coordinatorIndex));
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
                }
              },
              Thread::startVirtualThread));
    }
    return clients;
  }

  private void commitBatch(int coordinatorIndex) {
    String batchId = "b" + batchCount.incrementAndGet();
    long earlierVersion = knownVersion.get();
    long version =
        ((CommitResult.Committed) cluster.loadBatch(coordinatorIndex, batchId)).loadVersion();
    assertThat(version).as("version of %s", batchId).isGreaterThan(earlierVersion);
    acknowledgedVersions.put(batchId, version);
    knownVersion.accumulateAndGet(version, Math::max);
  }

  private void checkRead(int coordinatorIndex) {
    long earlierVersion = knownVersion.get();
    StateRead read = cluster.getCoordinator(coordinatorIndex).readState(READ_TIMEOUT);
    if (read.linearizable()) {
      assertThat(read.state().getLoadVersion()).isGreaterThanOrEqualTo(earlierVersion);
      knownVersion.accumulateAndGet(read.state().getLoadVersion(), Math::max);
    }
  }

  private void assertHasEveryBatch(int coordinatorIndex) {
    MetadataService coordinator = cluster.getCoordinator(coordinatorIndex);
    assertThat(coordinator.readState(TIMEOUT).linearizable()).isTrue();
    assertThat(
            Maps.transformValues(
                coordinator.listRecentBatches(Integer.MAX_VALUE), CommittedBatch::loadVersion))
        .containsAllEntriesOf(acknowledgedVersions);
  }
}
