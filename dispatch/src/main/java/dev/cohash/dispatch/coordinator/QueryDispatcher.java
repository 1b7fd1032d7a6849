package dev.cohash.dispatch.coordinator;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.dispatch.wave.WaveScheduler;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs the fragments of a coordinator's queries on the data nodes. Thread-safe. */
public final class QueryDispatcher {
  /** After about this many queries, new processes run at their usual speed. */
  private static final int COLD_QUERY_COUNT = 32;

  private final Requester requester;
  private final HealthMonitor health;
  private final BitSet usedShuffleSlots = new BitSet();
  private final WaveScheduler scheduler;
  private final Executor decoder;

  /** Creates the only dispatcher on {@code transport}. */
  public QueryDispatcher(Transport transport, HealthMonitor health) {
    this(
        transport,
        health,
        Runtime.getRuntime().availableProcessors(),
        COLD_QUERY_COUNT,
        new SplittableRandom(new SecureRandom().nextLong()),
        Executors.newCachedThreadPool(Thread.ofPlatform().name("decoder-", 0).daemon().factory()));
  }

  QueryDispatcher(
      Transport transport,
      HealthMonitor health,
      int coreCount,
      RandomGenerator random,
      Executor decoder) {
    this(transport, health, coreCount, 0, random, decoder);
  }

  /** Creates a dispatcher that decodes results and completes futures on {@code decoder}. */
  private QueryDispatcher(
      Transport transport,
      HealthMonitor health,
      int coreCount,
      int coldQueryCount,
      RandomGenerator random,
      Executor decoder) {
    this.health = health;
    this.decoder = decoder;
    requester = new Requester(transport, health.getDetector(), random);
    scheduler = new WaveScheduler(transport.getEventLoop(), coreCount, coldQueryCount);
  }

  /** Returns the time by the clock of all deadlines. */
  public long getTimeNanos() {
    return requester.getTransport().getEventLoop().getTimeNanos();
  }

  /** Returns the queue that decides when a query may open a wave. */
  public WaveScheduler getScheduler() {
    return scheduler;
  }

  /**
   * Opens one wave of a query, at the load version of {@code state}. The caller closes it.
   *
   * @param prefix is shared by the waves of the query
   * @param activityListener is called on the event loop
   */
  public DispatchedQuery openWave(
      ClusterState state,
      Demand demand,
      ScanSize scanSize,
      Wave wave,
      SamplePrefix prefix,
      Consumer<Activity> activityListener) {
    checkAssigned(state);
    WaveSample sample = WaveSample.chooseSample(demand, scanSize, wave);
    DispatchedQuery query =
        openRounds(
            state,
            demand,
            sample,
            wave instanceof Wave.Last last && !last.extendsFirstWave()
                ? new SamplePrefix()
                : prefix,
            activityListener);
    if (wave instanceof Wave.Last last && last.share() == 1) {
      query.enableShuffles(
          new QueryShuffles(
              requester,
              health,
              usedShuffleSlots,
              state,
              demand,
              (current, share) ->
                  openRounds(
                      current,
                      demand,
                      new WaveSample(share, null, true),
                      new SamplePrefix(),
                      activityListener)));
    }
    return query;
  }

  /**
   * Queues a write. The result completes once {@code sink} has accepted all its partitions, and
   * fails with a {@link dev.cohash.dispatch.wave.DeadlineExceededException} at its deadline.
   * Completing it from outside stops the write.
   */
  public CompletableFuture<?> submitWrite(WriteRequest request, WriteSink sink) {
    ClusterState state = sink.getState();
    EventLoop eventLoop = requester.getTransport().getEventLoop();
    WriteWaves waves = new WriteWaves(eventLoop, request, sink, this::createContext);
    CompletableFuture<?> result =
        scheduler
            .submitQuery(
                new Demand(request.roleName(), 1, true, request.budget()),
                new ScanSize(
                    state.manifest().partitions().size(),
                    0,
                    state.nodes().size(),
                    request.scannedRowCount()),
                waves)
            .getResult();
    var _ = result.whenCompleteAsync((_, _) -> waves.stopLastWave(), eventLoop);
    return result;
  }

  private QueryContext createContext(ClusterState state) {
    checkAssigned(state);
    return new QueryContext(
        requester, health, scheduler, state, health.getTopology(state), new HashSet<>());
  }

  private static void checkAssigned(ClusterState state) {
    if (!state.placement().isAssigned()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "the cluster is waiting for its initial data nodes");
    }
  }

  private DispatchedQuery openRounds(
      ClusterState state,
      Demand demand,
      WaveSample sample,
      SamplePrefix prefix,
      Consumer<Activity> activityListener) {
    return new DispatchedQuery(
        state,
        demand,
        sample.goal(),
        requester.getTransport().getEventLoop(),
        decoder,
        new QueryRounds(
            requester, health, scheduler, state, demand, sample, prefix, activityListener));
  }
}
