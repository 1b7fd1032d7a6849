package dev.cohash.dispatch.wave;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one query: which of its waves are due, and which answer it returns when.
 * Confined to the scheduler's event loop, except for its public methods.
 *
 * <p>Each wave, and the group sample, goes from {@code UNSTARTED} through {@code RUNNING} to {@code
 * ENDED}. The query ends when the last wave succeeds, when an error of that wave is the query's
 * own, when no better answer can arrive, or at the deadline. If it would end with an error that has
 * a {@link RetryCause}, its last wave is {@code UNSTARTED} again instead.
 */
public final class ScheduledQuery<T> {
  private enum State {
    UNSTARTED,
    RUNNING,
    ENDED
  }

  /** The progress of one wave. */
  static final class Run {
    private volatile State state = State.UNSTARTED;
    private long startNanos;
    private boolean isStopped;
    private volatile Activity activity = Activity.COORDINATOR;

    /** Returns whether it occupies a resource, and started at most {@code maxAgeNanos} ago. */
    boolean isActive(long nowNanos, long maxAgeNanos) {
      return state == State.RUNNING
          && activity != Activity.NONE
          && nowNanos - startNanos <= maxAgeNanos;
    }

    boolean isOnNodes() {
      return activity == Activity.NODES;
    }

    boolean isOnCoordinator() {
      return activity == Activity.COORDINATOR;
    }

    private String describeState() {
      return switch (state) {
        case UNSTARTED -> "had not started";
        case RUNNING -> "was " + activity.getDescription();
        case ENDED -> "had failed";
      };
    }
  }

  /**
   * About ten times the latency of a first wave on idle nodes. A slower one shrinks the window, and
   * first waves start in smaller numbers while their mean is, since their polls and pings take
   * cores too.
   */
  static final long SLOW_FIRST_WAVE_NANOS = Duration.ofMillis(600).toNanos();

  final Demand demand;
  final ScanSize scanSize;
  final Run firstWave = new Run();
  volatile Run lastWave = new Run();
  final Timeline timeline;
  final Retries retries;

  /** Whether another query has been open since the last retry, or else since the start. */
  boolean isConcurrent;

  /** The time that the first waves of all unanswered competitors would take. */
  long backlogNanos;

  private final QueryBudget budget;
  private final WaveRunner<T> runner;
  private final EventLoop eventLoop;
  private final Runnable changeListener;
  private final Consumer<WaveAnswer<?>> answerListener;

  private final CompletableFuture<T> result = new CompletableFuture<>();

  private State groupSampleState = State.UNSTARTED;
  private OptionalDouble usefulShare = OptionalDouble.empty();
  private boolean startsWithFirstWave;
  private double lastWaveShare;
  private boolean hasOverloadedNodes;
  private boolean hasSlowFirstWave;
  private boolean keepsGroupSample;
  private @Nullable SqlException lastWaveError;
  private volatile @Nullable WaveAnswer<T> keptAnswer;

  /**
   * @param hasCompetitors whether other queries are open
   * @param changeListener is called on the event loop after each change of a wave
   * @param answerListener is called on the event loop when the query gets its first answer
   */
  ScheduledQuery(
      Demand demand,
      ScanSize scanSize,
      WaveRunner<T> runner,
      boolean hasCompetitors,
      EventLoop eventLoop,
      Runnable changeListener,
      Consumer<WaveAnswer<?>> answerListener) {
    this.demand = demand;
    this.scanSize = scanSize;
    this.runner = runner;
    this.eventLoop = eventLoop;
    this.changeListener = changeListener;
    this.answerListener = answerListener;
    budget = demand.budget();
    timeline = new Timeline(budget.startNanos());
    retries = new Retries(budget.deadlineNanos());
    // The nodes divide their cores among long scans by the useful shares.
    startsWithFirstWave = hasCompetitors && scanSize.isScanBound() && demand.maxFraction() == 1;
  }

  /** Returns the result of the query. Completing it from outside cancels the query. */
  public CompletableFuture<T> getResult() {
    return result;
  }

  /** Completes the result with the best finished answer, or else with SQLSTATE 53000. */
  public void expireQuery() {
    finishQuery(createDeadlineError());
  }

  /** Returns the events of the waves so far, in milliseconds since the query was planned. */
  public String formatTimeline() {
    return timeline.formatEvents();
  }

  private DeadlineExceededException createDeadlineError() {
    return new DeadlineExceededException(
        allowsSample()
            ? "its first wave %s, and its last wave %s"
                .formatted(firstWave.describeState(), lastWave.describeState())
            : "its execution " + lastWave.describeState());
  }

  /** Returns true once, if the first wave is still active after {@link #SLOW_FIRST_WAVE_NANOS}. */
  boolean detectSlowFirstWave(long nowNanos) {
    if (hasSlowFirstWave
        || !firstWave.isActive(nowNanos, Long.MAX_VALUE)
        || nowNanos - firstWave.startNanos < SLOW_FIRST_WAVE_NANOS) {
      return false;
    }
    hasSlowFirstWave = true;
    return true;
  }

  /** Returns whether much of the last wave was on the nodes after half of its time. */
  boolean hasOverloadedNodes() {
    return hasOverloadedNodes;
  }

  /** Makes the first wave due at once, unless it has started or the query must be exact. */
  public void startFirstWaveEarly() {
    eventLoop.execute(
        () -> {
          if (requestFirstWave()) {
            changeListener.run();
          }
        });
  }

  /** Returns whether a wave has finished. */
  public boolean hasAnswer() {
    return keptAnswer != null;
  }

  boolean isLastWaveUnstarted() {
    return lastWave.state == State.UNSTARTED;
  }

  boolean isUnstarted() {
    return firstWave.state == State.UNSTARTED && lastWave.state == State.UNSTARTED;
  }

  /** Returns whether only the last wave can give the query an answer. */
  boolean dependsOnLastWave() {
    return !allowsSample() || (firstWave.state == State.ENDED && !hasAnswer());
  }

  /**
   * Returns the share of the data that a useful answer needs; {@code defaultShare} before a first
   * wave.
   */
  double getUsefulShare(double defaultShare) {
    return Math.min(usefulShare.orElse(defaultShare), demand.maxFraction());
  }

  /**
   * Returns until when the last wave should start: before a first wave is needed, or else with time
   * to finish, which grows with the useful share.
   */
  long getLastWaveCutoffNanos() {
    long dueNanos = budget.getFirstWaveDueNanos();
    return firstWave.state == State.UNSTARTED
        ? dueNanos - backlogNanos
        : dueNanos + (long) ((1 - getUsefulShare(1)) * (budget.getHalfTimeNanos() - dueNanos));
  }

  /**
   * Returns the share of all data that a last wave on {@code share} takes from other queries. The
   * nodes give a long scan only spare cores once it has its useful share.
   */
  double getClaimedShare(double share) {
    return scanSize.isScanBound() ? Math.min(share, getUsefulShare(1)) : share;
  }

  double getLastWaveShare() {
    return lastWaveShare;
  }

  /**
   * Returns whether most nodes have worked on the last wave for longer than a first wave can wait.
   */
  boolean isLastWaveSlow(long nowNanos) {
    return lastWave.state == State.RUNNING
        && lastWave.isOnNodes()
        && nowNanos - lastWave.startNanos > budget.getFirstWaveDueNanos() - budget.startNanos();
  }

  /**
   * Returns whether an optional last wave has run for half of the time after which it is slow on
   * warm nodes. A long scan is slow on any.
   */
  boolean isColdWaveSlow(long nowNanos) {
    return allowsSample()
        && !scanSize.isScanBound()
        && lastWave.state == State.RUNNING
        && nowNanos - lastWave.startNanos
            > (budget.getFirstWaveDueNanos() - budget.startNanos()) / 2;
  }

  /** Makes the first wave due at once. Returns false if it has already started. */
  boolean requestFirstWave() {
    startsWithFirstWave = true;
    return firstWave.state == State.UNSTARTED;
  }

  boolean isFirstWaveDue(long nowNanos) {
    return allowsSample()
        && firstWave.state == State.UNSTARTED
        && !hasAnswer()
        && !isLastWaveSmallest()
        && (startsWithFirstWave
            || lastWaveError != null
            || nowNanos - budget.startNanos() >= getFirstWaveDelayNanos());
  }

  /** A running last wave may be about to be exact, but its broadcast may also congest the nodes. */
  private long getFirstWaveDelayNanos() {
    long delayNanos = budget.getFirstWaveDueNanos() - budget.startNanos() - backlogNanos;
    if (lastWave.state == State.UNSTARTED) {
      return delayNanos;
    }
    return runner.getPhase() == ExecutionPhase.BROADCASTING ? delayNanos / 2 : 2 * delayNanos;
  }

  /** Returns whether a first wave would only repeat the work that the nodes are doing. */
  private boolean isLastWaveSmallest() {
    return lastWave.isOnNodes()
        && lastWaveShare <= scanSize.getFirstWaveFraction()
        && !scanSize.isScanBound();
  }

  /**
   * A last wave waits for the useful share that a first wave is about to measure.
   *
   * @param isSaturated whether the load explains a slow first wave, which is then awaited
   */
  boolean isLastWaveDue(long nowNanos, boolean isSaturated) {
    boolean awaitsFirstWave =
        firstWave.state == State.RUNNING
            ? isSaturated
                || nowNanos - firstWave.startNanos < budget.getFirstWaveTimeoutNanos()
                || nowNanos - budget.getFinalStageStartNanos() >= 0
            : isFirstWaveDue(nowNanos);
    return lastWave.state == State.UNSTARTED && !awaitsFirstWave && !retries.isWaiting();
  }

  /**
   * Returns whether both are writes of one role, and {@code other} has been running since before
   * this one failed. It may hold its memory for longer than all retries last.
   */
  boolean mustAwaitWrite(ScheduledQuery<?> other) {
    return runner.isWrite()
        && other.runner.isWrite()
        && demand.user().equals(other.demand.user())
        && !other.retries.isWaiting()
        && other.budget.startNanos() - retries.getFailureNanos() <= 0;
  }

  /** {@code latencyListener} receives the nanoseconds of a successful wave. */
  void startFirstWave(boolean hasBacklog, boolean hasMargin, LongConsumer latencyListener) {
    startWave(
        firstWave,
        new Wave.First(hasBacklog || budget.isShort(), hasMargin),
        // A sample may cause an error that all data does not, so only the last wave's errors count.
        (answer, failure) -> {
          if (answer != null) {
            latencyListener.accept(eventLoop.getTimeNanos() - firstWave.startNanos);
          }
          usefulShare = OptionalDouble.of(answer == null ? 1 : answer.usefulShare());
          if (answer != null
              && answer.includedShare() >= demand.maxFraction()
              && lastWave.state == State.UNSTARTED) {
            result.complete(answer.value());
          } else if (failure instanceof SqlException error
              && error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
              && lastWave.state == State.UNSTARTED
              && eventLoop.getTimeNanos() - budget.getFinalStageStartNanos() >= 0) {
            finishQuery(error); // No time remains for a last wave.
          }
        });
  }

  void startLastWave(double share) {
    lastWaveShare = share;
    startWave(
        lastWave,
        new Wave.Last(share, usefulShare),
        (_, failure) -> {
          if (failure == null) {
            result.complete(requireNonNull(keptAnswer).value());
          } else if (!(failure instanceof SqlException error)) {
            result.completeExceptionally(failure);
          } else if (allowsSample() && runner.isAvoidableBySample(error)) {
            lastWaveError = error;
          } else {
            retryOrFail(error);
          }
        });
  }

  /** Queues the last wave again if that may avoid {@code error}, and otherwise fails the query. */
  private void retryOrFail(SqlException error) {
    long nowNanos = eventLoop.getTimeNanos();
    Optional<RetryCause> cause = runner.findRetryCause(error, isConcurrent);
    if (cause.isEmpty() || !retries.tryAddRetry(cause.get(), error, nowNanos)) {
      result.completeExceptionally(retries.selectError(error));
      return;
    }
    timeline.recordEvent(nowNanos, "last awaits a retry");
    lastWave = new Run();
    lastWaveError = null;
    groupSampleState = State.UNSTARTED;
    isConcurrent = false;
  }

  /** Applies the transitions that need no capacity: the group sample, and the end of the query. */
  void advanceState(long nowNanos) {
    if (result.isDone()) {
      return;
    }
    hasOverloadedNodes |=
        lastWave.isOnNodes() && nowNanos - lastWave.startNanos > budget.deadlineNanos() - nowNanos;
    if (nowNanos - getEndNanos() >= 0) {
      finishQuery(lastWaveError == null ? createDeadlineError() : lastWaveError);
    } else if (isGroupSampleDue(nowNanos)) {
      groupSampleState = State.RUNNING;
      timeline.recordEvent(nowNanos, "group sample started");
      observeTask(
          runner::startGroupSample,
          (answer, _) -> {
            groupSampleState = State.ENDED;
            if (answer != null && answer.isPresent()) {
              keepsGroupSample = true;
              replaceAnswer(answer.get());
            }
          });
    } else if (lastWaveError != null && groupSampleState != State.RUNNING) {
      if (hasAnswer()) {
        finishQuery(lastWaveError);
      } else if (firstWave.state == State.ENDED) {
        retryOrFail(lastWaveError);
      }
    }
  }

  /** Returns when the query ends if none of its waves does. */
  long getEndNanos() {
    if (!hasAnswer()) {
      return budget.deadlineNanos();
    }
    return lastWave.state == State.UNSTARTED
        ? budget.getFinalStageStartNanos()
        : budget.getKeptAnswerDueNanos();
  }

  /** Stops the running last wave and queues it again, unless the query's answer depends on it. */
  void preemptLastWave() {
    if (!dependsOnLastWave()
        && groupSampleState == State.UNSTARTED
        && (scanSize.isScanBound() || lastWaveShare > scanSize.getFirstWaveFraction())) {
      timeline.recordEvent(eventLoop.getTimeNanos(), "last stopped");
      lastWave.isStopped = true;
      lastWave = new Run();
      runner.stopLastWave();
    }
  }

  private boolean allowsSample() {
    return !demand.requiresExact() && scanSize.partitionCount() > 0;
  }

  private boolean isGroupSampleDue(long nowNanos) {
    if (!allowsSample()
        || groupSampleState != State.UNSTARTED
        || lastWave.state == State.UNSTARTED) {
      return false;
    }
    QueryBudget waveBudget = new QueryBudget(lastWave.startNanos, budget.deadlineNanos());
    return runner.getPhase() == ExecutionPhase.LARGE_FINAL_PLAN
        ? lastWaveError != null || nowNanos - waveBudget.getHalfTimeNanos() >= 0
        : lastWaveError == null && nowNanos - waveBudget.getFinalStageStartNanos() >= 0;
  }

  private void startWave(
      Run run, Wave wave, BiConsumer<@Nullable WaveAnswer<T>, @Nullable Throwable> endListener) {
    run.state = State.RUNNING;
    run.startNanos = eventLoop.getTimeNanos();
    String name = wave instanceof Wave.First ? "first " : "last ";
    timeline.recordEvent(
        run.startNanos,
        wave instanceof Wave.Last last
            ? "last started on " + Math.round(100 * last.share()) + "%"
            : "first started");
    Consumer<Activity> activityListener =
        activity -> {
          run.activity = activity;
          timeline.recordEvent(eventLoop.getTimeNanos(), name + activity.getDescription());
          if (activity == Activity.NONE) {
            eventLoop.execute(changeListener);
          }
        };
    observeTask(
        () -> runner.startWave(wave, activityListener),
        (answer, failure) -> {
          if (run.isStopped) {
            return;
          }
          run.state = State.ENDED;
          timeline.recordEvent(
              eventLoop.getTimeNanos(), name + (answer == null ? "failed" : "ended"));
          if (answer != null && improvesAnswer(wave, answer)) {
            replaceAnswer(answer);
          }
          endListener.accept(answer, failure);
        });
  }

  private <R> void observeTask(
      Supplier<CompletableFuture<R>> task,
      BiConsumer<@Nullable R, @Nullable Throwable> endListener) {
    var _ =
        CompletableFuture.completedFuture(task)
            .thenCompose(Supplier::get)
            .whenComplete(
                (value, failure) ->
                    eventLoop.execute(
                        () -> {
                          endListener.accept(
                              value,
                              failure instanceof CompletionException
                                  ? failure.getCause()
                                  : failure);
                          changeListener.run();
                        }));
  }

  /**
   * Only the amount of data decides, since a choice by the intervals would bias them. Each group of
   * a group sample has the data of the last wave.
   */
  private boolean improvesAnswer(Wave wave, WaveAnswer<T> answer) {
    WaveAnswer<T> kept = keptAnswer;
    return keepsGroupSample
        ? wave instanceof Wave.Last
        : kept == null || answer.includedShare() >= kept.includedShare();
  }

  private void replaceAnswer(WaveAnswer<T> answer) {
    if (!hasAnswer()) {
      answerListener.accept(answer);
    }
    keptAnswer = answer;
  }

  private void finishQuery(SqlException errorWithoutAnswer) {
    WaveAnswer<T> kept = keptAnswer;
    if (kept == null) {
      result.completeExceptionally(retries.selectError(errorWithoutAnswer));
    } else {
      result.complete(kept.value());
    }
  }
}
