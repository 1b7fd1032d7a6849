package dev.cohash.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.CoreThrottle;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.dispatch.coordinator.DispatchedQuery;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.dispatch.coordinator.SamplePrefix;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ExecutionPhase;
import dev.cohash.dispatch.wave.RetryCause;
import dev.cohash.dispatch.wave.ScanSize;
import dev.cohash.dispatch.wave.ScheduledQuery;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.dispatch.wave.WaveAnswer;
import dev.cohash.dispatch.wave.WaveRunner;
import dev.cohash.engine.GroupSampler;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.execution.stage.SizeErrors;
import dev.cohash.rpc.cluster.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes the waves of one query when the scheduler starts them, each on its own thread.
 * Thread-safe.
 */
public final class QueryWaves implements WaveRunner<Answer>, AutoCloseable {
  /** Prepares the execution of one wave. */
  public interface ExecutorFactory {
    /** {@code maxMissingGroups} can only lower the session's limit. */
    QueryExecutor createExecutor(DispatchedQuery rounds, int maxMissingGroups);
  }

  /** The median relative half-width up to which an answer is useful. */
  private static final double USEFUL_ERROR = 0.05;

  /** An urgent first wave has fewer groups to bound and fewer rows to send. */
  private static final long URGENT_SAMPLE_BYTES = GroupSampler.DEFAULT_BYTE_COUNT / 16;

  private static final int URGENT_MISSING_GROUP_COUNT = 1;

  /** With less time, exchanges wait for the first wave. */
  private static final Duration MIN_TIME_FOR_CONCURRENT_WAVES = Duration.ofSeconds(15);

  private record Execution(
      DispatchedQuery rounds, CoreThrottle.Owner owner, QueryExecutor executor) {
    <T> CompletableFuture<T> startTask(Function<QueryExecutor, T> task) {
      return QueryThreads.startTask(() -> rounds.runComputation(owner, () -> task.apply(executor)));
    }
  }

  /** The latest execution of the last wave. */
  private static final class LastWave {
    final DispatchedQuery rounds;

    /** Null once {@link #rounds} is closed, since it references rows that are no longer charged. */
    private volatile @Nullable Execution execution;

    private volatile ExecutionPhase finalPhase = ExecutionPhase.OTHER;

    LastWave(Execution execution) {
      this.execution = execution;
      rounds = execution.rounds();
    }

    ExecutionPhase getPhase() {
      Execution current = execution;
      return current == null ? finalPhase : current.executor().getPhase();
    }

    void releaseMemory() {
      finalPhase = getPhase();
      execution = null;
      rounds.close();
    }
  }

  private final QueryDispatcher dispatcher;
  private final ClusterState state;
  private final Demand demand;
  private final ScanSize scanSize;
  private final ExecutorFactory executorFactory;
  private final SamplePrefix prefix = new SamplePrefix();
  private final List<DispatchedQuery> openRounds = new ArrayList<>();
  private final CompletableFuture<SqlException> cancellation = new CompletableFuture<>();
  private final CompletableFuture<Void> exchangeRequest = new CompletableFuture<>();
  private final CountDownLatch firstWaveEnd = new CountDownLatch(1);
  private volatile @Nullable LastWave lastWave;
  private volatile @Nullable ExactAttempt exactAttempt;
  private volatile boolean hasStartedFirstWave;
  private @Nullable ScheduledQuery<Answer> scheduledQuery;

  /**
   * @param readsPartitions false for a query over only replicated tables or constants
   * @param scannedRowCount see {@link ScanSize}
   */
  public QueryWaves(
      QueryDispatcher dispatcher,
      ClusterState state,
      Demand demand,
      boolean readsPartitions,
      long scannedRowCount,
      ExecutorFactory executorFactory) {
    this.dispatcher = dispatcher;
    this.state = state;
    this.demand = demand;
    this.executorFactory = executorFactory;
    scanSize =
        readsPartitions
            ? new ScanSize(
                state.catalog().partitionCount(),
                state.manifest().getEntry(0).statistics().countRows(),
                state.nodes().size(),
                scannedRowCount)
            : new ScanSize(0, 0, 0);
  }

  /** Queues the query, and blocks until its best answer is due. Called once. */
  public Answer awaitAnswer() {
    ScheduledQuery<Answer> query = dispatcher.getScheduler().submitQuery(demand, scanSize, this);
    scheduledQuery = query;
    var _ = exchangeRequest.thenRun(query::startFirstWaveEarly);
    var _ = cancellation.thenAccept(query.getResult()::completeExceptionally);
    if (!awaitEnd(query, demand.budget().getKeptAnswerDueNanos())
        && (query.hasAnswer() || !awaitEnd(query, demand.budget().deadlineNanos()))) {
      query.expireQuery(); // The scheduler's thread may not get a core in time.
    }
    return QueryFutures.awaitResult(query.getResult());
  }

  /** Returns whether {@code query} has ended by {@code timeNanos}. */
  private boolean awaitEnd(ScheduledQuery<Answer> query, long timeNanos) {
    try {
      Uninterruptibles.getUninterruptibly(
          query.getResult(), timeNanos - dispatcher.getTimeNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      // The caller reads the result.
    }
    return query.getResult().isDone();
  }

  /** See {@link ScheduledQuery#formatTimeline}. Call it on the thread of {@link #awaitAnswer}. */
  public String formatTimeline() {
    return scheduledQuery == null ? "" : scheduledQuery.formatTimeline();
  }

  @Override
  public synchronized CompletableFuture<WaveAnswer<Answer>> startWave(
      Wave wave, Consumer<Activity> activityListener) {
    if (cancellation.isDone()) {
      return CompletableFuture.failedFuture(cancellation.join());
    }
    if (wave instanceof Wave.First first) {
      hasStartedFirstWave = true;
      long maxSampleBytes =
          first.isUrgent() ? URGENT_SAMPLE_BYTES : GroupSampler.DEFAULT_BYTE_COUNT;
      Execution execution = openExecution(wave, activityListener);
      DispatchedQuery rounds = execution.rounds();
      return execution
          .startTask(
              executor ->
                  assessAnswer(executor.computeSmallestAnswer(maxSampleBytes, first.isUrgent())))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  rounds.close(); // The last wave may need its memory.
                }
                firstWaveEnd.countDown();
              });
    }
    Optional.ofNullable(exactAttempt).ifPresent(ExactAttempt::cancelAttempt);
    ExactAttempt attempt = new ExactAttempt(activityListener);
    exactAttempt = attempt;
    // The second execution has its own memory account, since the first one's may be revoked.
    return startLastWave(
            wave,
            activityListener,
            executor ->
                runExactAttempt((Wave.Last) wave, executor, attempt)
                    .orElseGet(executor::computeAnswer))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof SqlException error && SizeErrors.isSizeError(error)
                    ? startLastWave(
                        wave, activityListener, executor -> executor.retryWithExchanges(error))
                    : CompletableFuture.failedFuture(failure))
        .applyToEither(attempt.getAnswer().thenApply(QueryWaves::assessAnswer), answer -> answer);
  }

  /**
   * Starts {@code attempt} if it pays, and returns its answer if that is ready after its head
   * start. A wave that has followed a first wave, or meets saturated nodes, is unlikely to be
   * exact.
   */
  private Optional<Answer> runExactAttempt(
      Wave.Last wave, QueryExecutor estimating, ExactAttempt attempt) {
    if (demand.requiresExact()
        || wave.usefulShare().isPresent()
        || scanSize.isScanBound()
        || dispatcher.getScheduler().isSaturated()
        || !estimating.prefersExactAttempt()) {
      return Optional.empty();
    }
    Execution execution;
    synchronized (this) {
      if (cancellation.isDone()) {
        throw cancellation.join();
      }
      execution =
          openExecution(
              wave,
              new Demand(demand.user(), 1, true, demand.budget(), demand.profile()),
              new SamplePrefix(),
              attempt::recordActivity);
    }
    attempt.awaitHeadStart(
        execution.startTask(QueryExecutor::computeExactAnswer),
        execution.rounds(),
        demand.budget());
    if (hasStartedFirstWave && !attempt.getAnswer().isDone()) {
      // The statistics would starve the first wave, which is the query's only certain answer.
      long remainingNanos = demand.budget().getHalfTimeNanos() - dispatcher.getTimeNanos();
      var _ = Uninterruptibles.awaitUninterruptibly(firstWaveEnd, Duration.ofNanos(remainingNanos));
    }
    return Optional.ofNullable(attempt.getAnswer().getNow(null));
  }

  private synchronized CompletableFuture<WaveAnswer<Answer>> startLastWave(
      Wave wave, Consumer<Activity> activityListener, Function<QueryExecutor, Answer> computation) {
    if (cancellation.isDone()) {
      return CompletableFuture.failedFuture(cancellation.join());
    }
    Execution execution = openExecution(wave, activityListener);
    execution.executor().setExchangeBarrier(this::awaitFirstWave);
    LastWave started = new LastWave(execution);
    lastWave = started;
    return execution
        .startTask(executor -> assessAnswer(computation.apply(executor)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && (started.getPhase() != ExecutionPhase.LARGE_FINAL_PLAN
                      || (failure.getCause() instanceof SqlException error
                          && SizeErrors.isSizeError(error)))) {
                started.releaseMemory(); // The next execution may need its memory.
              }
            });
  }

  /** Exchanges have no partial result, and could starve the first wave until a short deadline. */
  private void awaitFirstWave() {
    long remainingNanos = demand.budget().deadlineNanos() - dispatcher.getTimeNanos();
    if (!demand.requiresExact() && remainingNanos < MIN_TIME_FOR_CONCURRENT_WAVES.toNanos()) {
      exchangeRequest.complete(null);
      var _ = Uninterruptibles.awaitUninterruptibly(firstWaveEnd, Duration.ofNanos(remainingNanos));
    }
  }

  private Execution openExecution(Wave wave, Consumer<Activity> activityListener) {
    return openExecution(wave, demand, prefix, activityListener);
  }

  private synchronized Execution openExecution(
      Wave wave, Demand waveDemand, SamplePrefix wavePrefix, Consumer<Activity> activityListener) {
    DispatchedQuery rounds =
        dispatcher.openWave(state, waveDemand, scanSize, wave, wavePrefix, activityListener);
    openRounds.add(rounds);
    boolean isUrgent = wave instanceof Wave.First first && first.isUrgent();
    return new Execution(
        rounds,
        new CoreThrottle.Owner(demand.user(), scanSize.partitionCount() > 0),
        executorFactory.createExecutor(
            rounds, isUrgent ? URGENT_MISSING_GROUP_COUNT : Integer.MAX_VALUE));
  }

  @Override
  public CompletableFuture<Optional<WaveAnswer<Answer>>> startGroupSample() {
    Execution execution = requireNonNull(lastWave).execution;
    if (execution == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return execution.startTask(
        executor ->
            executor.hasPercentile()
                ? Optional.empty()
                : executor
                    .computeFallback(GroupSampler.DEFAULT_BYTE_COUNT)
                    .map(QueryWaves::assessAnswer));
  }

  @Override
  public void stopLastWave() {
    requireNonNull(exactAttempt).cancelAttempt();
    requireNonNull(lastWave).rounds.cancelQuery();
  }

  @Override
  public ExecutionPhase getPhase() {
    return requireNonNull(lastWave).getPhase();
  }

  @Override
  public boolean isAvoidableBySample(SqlException error) {
    return error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES || SizeErrors.isSizeError(error);
  }

  /** The accounts of a query that ran alone can be what its error counts as those of others. */
  @Override
  public Optional<RetryCause> findRetryCause(SqlException error, boolean wasConcurrent) {
    return wasConcurrent && RetryCause.isContentionError(error)
        ? Optional.of(RetryCause.CONTENTION)
        : Optional.empty();
  }

  /** Makes {@link #awaitAnswer} fail with SQLSTATE 57014. */
  public void cancelQuery() {
    cancellation.complete(
        new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request"));
  }

  /** Stops every wave at its next checkpoint, and releases its memory. */
  @Override
  public synchronized void close() {
    cancelQuery();
    openRounds.forEach(DispatchedQuery::close);
    firstWaveEnd.countDown();
  }

  static WaveAnswer<Answer> assessAnswer(Answer answer) {
    AnswerLabel label = answer.label();
    if (label == null || label.getIncludedPercent() == 100) {
      return new WaveAnswer<>(answer, 1, 1);
    }
    double share = Math.min(label.getIncludedShare(), Math.nextDown(1.0));
    return new WaveAnswer<>(
        answer,
        share,
        answer.medianError() == 0
            ? 0
            : ErrorTarget.predictPercent(100 * share, answer.medianError(), USEFUL_ERROR) / 100);
  }
}
