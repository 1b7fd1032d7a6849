package dev.cohash.bench.verify;

import dev.cohash.bench.verify.Event.Outcome;
import dev.cohash.demo.client.LabeledAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The concurrent loaders and readers of a run. */
final class Traffic {
  private static final int CLIENTS_PER_ROLE = 2;
  private static final int MEAN_IDLE_MILLIS = 1_500;
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int MEAN_LOAD_PAUSE_MILLIS = 600;
  private static final int MEAN_QUERY_PAUSE_MILLIS = 100;
  private static final int MEAN_SCHEMA_PAUSE_MILLIS = 2_000;
  private static final int PROBE_PAUSE_MILLIS = 500;
  private static final int DEADLINE_MILLIS = 3_000;

  interface Role {
    void runClient(int coordinatorIndex, SplittableRandom random) throws InterruptedException;
  }

  record Client(Role role, int coordinatorIndex, SplittableRandom random)
      implements Callable<Client> {
    @Override
    public Client call() throws InterruptedException {
      role.runClient(coordinatorIndex, random);
      return this;
    }
  }

  private final RecordingClient.Target target;
  private final long seed;
  private final long firstVersion;
  private final long endNanos;
  private final AtomicLong lastBatchIndex = new AtomicLong();
  private final AtomicLong lastVersion;

  /** The coordinators that have answered a query since their prober last looked. */
  private final Set<Integer> answeringCoordinators = ConcurrentHashMap.newKeySet();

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

  /**
   * Returns a task for each client, which ends with the run's duration.
   *
   * @param probesCluster whether to record the availability, because the faults are unknown
   */
  List<Client> createClients(boolean probesCluster) {
    SplittableRandom seeds = new SplittableRandom(seed);
    List<Client> clients = new ArrayList<>();
    clients.add(new Client((_, random) -> runSchemaClient(random), 0, seeds.split()));
    for (int coordinatorIndex = 0; coordinatorIndex < target.sqlUrls().size(); coordinatorIndex++) {
      if (probesCluster) {
        clients.add(new Client((index, _) -> runProber(index), coordinatorIndex, seeds.split()));
      }
      for (int index = 0; index < CLIENTS_PER_ROLE; index++) {
        clients.add(new Client(this::runLoader, coordinatorIndex, seeds.split()));
        clients.add(new Client(this::runReader, coordinatorIndex, seeds.split()));
        clients.add(new Client(this::runIdleReader, coordinatorIndex, seeds.split()));
      }
    }
    return clients;
  }

  private void runSchemaClient(SplittableRandom random) throws InterruptedException {
    try (SchemaClient client = new SchemaClient(target, random)) {
      while (isRunning()) {
        client.runRound();
        Thread.sleep(random.nextInt(2 * MEAN_SCHEMA_PAUSE_MILLIS));
      }
    }
  }

  /** Probes only while no answer shows the availability, because a probe polls every node. */
  private void runProber(int coordinatorIndex) throws InterruptedException {
    try (RecordingClient client = new RecordingClient(target, coordinatorIndex)) {
      while (isRunning()) {
        if (!answeringCoordinators.remove(coordinatorIndex)) {
          client.probeCluster();
        }
        Thread.sleep(PROBE_PAUSE_MILLIS);
      }
    }
  }

  /** Each loader prefers one coordinator, so that the others go on while that one is paused. */
  private void runLoader(int coordinatorIndex, SplittableRandom random)
      throws InterruptedException {
    try (ClientPool pool = new ClientPool(target)) {
      RecordingClient preferred = pool.getClients().get(coordinatorIndex);
      while (isRunning()) {
        long batchIndex = lastBatchIndex.incrementAndGet();
        List<Mutation> mutations = Workload.generateBatch(seed, batchIndex);
        Event.Batch batch =
            new Event.Batch(
                batchIndex,
                mutations.stream().anyMatch(Mutation::dependsOnSnapshot) ? lastVersion.get() : null,
                mutations);
        target.history().addEvent(batch);
        if (random.nextInt(20) == 0) {
          var _ = preferred.sendBatch(batch, false);
        } else if (sendUntilDecided(batch, preferred, pool, random) && random.nextInt(10) == 0) {
          var _ = chooseElement(pool.getClients(), random).sendBatch(batch, true);
        }
        Thread.sleep(random.nextInt(2 * MEAN_LOAD_PAUSE_MILLIS));
      }
    }
  }

  /**
   * Is usually idle when a pause of its coordinator begins. Its next query then waits in the
   * socket, and is the first thing that the coordinator reads with its outdated state.
   */
  private void runIdleReader(int coordinatorIndex, SplittableRandom random)
      throws InterruptedException {
    try (RecordingClient client = new RecordingClient(target, coordinatorIndex)) {
      while (isRunning()) {
        var _ =
            client.runQuery(
                new Event.Request(ModelQuery.EVENT_TOTAL, false, 100, null, DEADLINE_MILLIS));
        Thread.sleep(random.nextInt(2 * MEAN_IDLE_MILLIS));
      }
    }
  }

  /** Returns whether the batch was acknowledged. Some stay undecided, as after a client's crash. */
  private boolean sendUntilDecided(
      Event.Batch batch, RecordingClient preferred, ClientPool pool, SplittableRandom random)
      throws InterruptedException {
    for (int index = 0; index == 0 || (index < MAX_ATTEMPT_COUNT && isRunning()); index++) {
      RecordingClient client = index == 0 ? preferred : chooseElement(pool.getClients(), random);
      Event.Attempt attempt = client.sendBatch(batch, true);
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

  private void runReader(int coordinatorIndex, SplittableRandom random)
      throws InterruptedException {
    try (RecordingClient client = new RecordingClient(target, coordinatorIndex)) {
      while (isRunning()) {
        int mode = random.nextInt(5);
        LabeledAnswer answer =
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
          answeringCoordinators.add(coordinatorIndex);
          lastVersion.accumulateAndGet(answer.loadVersion(), Math::max);
        }
        Thread.sleep(random.nextInt(2 * MEAN_QUERY_PAUSE_MILLIS));
      }
    }
  }

  static <T> T chooseElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
