package dev.cohash.bench.verify;

import dev.cohash.bench.verify.Event.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;

/** The concurrent loaders and readers of a run. */
final class Traffic {
  private static final int LOADER_COUNT = 4;
  private static final int READERS_PER_COORDINATOR = 2;
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int MEAN_LOAD_PAUSE_MILLIS = 400;
  private static final int MEAN_QUERY_PAUSE_MILLIS = 100;
  private static final int DEADLINE_MILLIS = 3_000;

  private final RecordingClient.Target target;
  private final long seed;
  private final long firstVersion;
  private final long endNanos;
  private final AtomicLong lastBatchIndex = new AtomicLong();
  private final AtomicLong lastVersion;

  /** Batch 0 has committed at {@code firstVersion}. */
  Traffic(RecordingClient.Target target, long seed, long firstVersion, Duration duration) {
    this.target = target;
    this.seed = seed;
    this.firstVersion = firstVersion;
    lastVersion = new AtomicLong(firstVersion);
    endNanos = System.nanoTime() + duration.toNanos();
  }

  boolean isRunning() {
    return System.nanoTime() - endNanos < 0;
  }

  /** Returns a task for each client, which ends with the run's duration. */
  List<Callable<Long>> createTasks() {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Callable<Long>> tasks = new ArrayList<>();
    for (int index = 0; index < LOADER_COUNT; index++) {
      SplittableRandom random = seeds.split();
      tasks.add(() -> runLoader(random));
    }
    for (int index = 0; index < READERS_PER_COORDINATOR * target.sqlUrls().size(); index++) {
      SplittableRandom random = seeds.split();
      int coordinatorIndex = index / READERS_PER_COORDINATOR;
      tasks.add(() -> runReader(coordinatorIndex, random));
    }
    return tasks;
  }

  /** Returns the number of batches sent. */
  private long runLoader(SplittableRandom random) throws InterruptedException {
    long batchCount = 0;
    try (ClientPool loaders = new ClientPool(target);
        ClientPool readers = new ClientPool(target)) {
      for (; isRunning(); batchCount++) {
        long batchIndex = lastBatchIndex.incrementAndGet();
        List<Mutation> mutations = Workload.generateBatch(seed, batchIndex);
        Event.Batch batch =
            new Event.Batch(
                batchIndex,
                mutations.stream().anyMatch(Mutation::dependsOnSnapshot) ? lastVersion.get() : null,
                mutations);
        target.history().addEvent(batch);
        if (random.nextInt(20) == 0) {
          var _ = chooseElement(loaders.getClients(), random).sendBatch(batch, false);
        } else if (sendUntilDecided(batch, loaders, random)) {
          // A stale read is most likely just after the acknowledgement, on another coordinator.
          var _ =
              chooseElement(readers.getClients(), random)
                  .runQuery(
                      new Event.Request(ModelQuery.EVENT_TOTAL, false, 100, null, DEADLINE_MILLIS));
          if (random.nextInt(10) == 0) {
            var _ = chooseElement(loaders.getClients(), random).sendBatch(batch, true);
          }
        }
        Thread.sleep(random.nextInt(2 * MEAN_LOAD_PAUSE_MILLIS));
      }
    }
    return batchCount;
  }

  /** Returns whether the batch was acknowledged. Some stay undecided, as after a client's crash. */
  private boolean sendUntilDecided(Event.Batch batch, ClientPool loaders, SplittableRandom random)
      throws InterruptedException {
    for (int index = 0; index == 0 || (index < MAX_ATTEMPT_COUNT && isRunning()); index++) {
      Event.Attempt attempt = chooseElement(loaders.getClients(), random).sendBatch(batch, true);
      if (attempt.failure() == null) {
        return true;
      }
      if (attempt.failure().sqlState().startsWith("23")
          || (batch.pinnedVersion() != null && !attempt.failure().indicatesLostConnection())
          || (attempt.outcome() == Outcome.UNKNOWN && random.nextInt(5) == 0)) {
        return false;
      }
      Thread.sleep(ClientPool.RETRY_INTERVAL);
    }
    return false;
  }

  /** Returns the number of queries sent. */
  private long runReader(int coordinatorIndex, SplittableRandom random)
      throws InterruptedException {
    long queryCount = 0;
    try (RecordingClient client = new RecordingClient(target, coordinatorIndex)) {
      for (; isRunning(); queryCount++) {
        int mode = random.nextInt(5);
        Answer answer =
            client
                .runQuery(
                    new Event.Request(
                        chooseElement(ModelQuery.ANALYSES, random),
                        mode == 0,
                        mode >= 3 ? chooseElement(List.of(5, 20, 50, 90), random) : 100,
                        random.nextInt(5) == 0
                            ? Math.max(firstVersion, lastVersion.get() - random.nextInt(20))
                            : null,
                        DEADLINE_MILLIS))
                .answer();
        if (answer == null) {
          Thread.sleep(ClientPool.RETRY_INTERVAL);
        } else {
          lastVersion.accumulateAndGet(answer.label().loadVersion(), Math::max);
        }
        Thread.sleep(random.nextInt(2 * MEAN_QUERY_PAUSE_MILLIS));
      }
    }
    return queryCount;
  }

  private static <T> T chooseElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
