package dev.cohash.coordinator.dispatch;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.MissingReason;
import dev.cohash.coordinator.dispatch.AdmissionController.Demand;
import dev.cohash.coordinator.dispatch.Dispatch.Outcome;
import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.Requester;
import dev.cohash.rpc.query.Task;
import dev.cohash.rpc.query.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of one query. The first that reads partitions applies for admission, which sizes the
 * sample for all of them. If that sample returns early while no query waits, it grows. Confined to
 * the event loop.
 */
final class QueryRounds implements AdmissionController.Applicant {
  /** Bounds the load that many samples add by growing at the same time. */
  private static final double MAX_GROWTH_FACTOR = 8;

  /** Preferred partitions enlarge a sample by at most its size divided by this. */
  private static final int PREFERRED_DIVISOR = 4;

  /** From this share of its timeout, a round has clearly overrun its plan. */
  private static final double YIELD_TIMEOUT_SHARE = 0.75;

  private final Requester requester;
  private final EventLoop eventLoop;
  private final HealthMonitor health;
  private final AdmissionController admission;
  private final ClusterState state;
  private final Demand demand;
  private final int partitionCount;

  /** A round with too few partitions at its own deadline continues until this time. */
  private final long finalDeadlineNanos;

  private final List<Round> rounds = new ArrayList<>();
  private @Nullable PlannedSample sample;
  private @Nullable SqlException failure;
  private BitSet preferredPartitions = new BitSet();
  private boolean allowsExtraPartitions;
  private boolean hasApplied;
  private boolean hasReturnedSample;
  private int maxSampleSize;
  private long finishedPartitionCount;

  /** The partitions that were last added to the sample, and when. */
  private int incrementCount;

  private long incrementTimeNanos;

  QueryRounds(
      Requester requester,
      HealthMonitor health,
      AdmissionController admission,
      ClusterState state,
      Demand demand) {
    this.requester = requester;
    this.health = health;
    this.admission = admission;
    this.state = state;
    this.demand = demand;
    eventLoop = requester.getTransport().getEventLoop();
    // The rest is for the final plan, which is small if the sample is.
    finalDeadlineNanos =
        demand.deadlineNanos() - (demand.deadlineNanos() - eventLoop.getTimeNanos()) / 10;
    partitionCount = state.manifest().partitions().size();
  }

  long createTaskId() {
    return requester.getRandom().nextLong();
  }

  void setPreferredPartitions(BitSet partitions) {
    preferredPartitions = partitions;
  }

  void allowExtraPartitions() {
    allowsExtraPartitions = true;
  }

  void addRound(
      Task task,
      long deadlineNanos,
      Consumer<List<PartialResult>> largeResultListener,
      CompletableFuture<Outcome> future) {
    if (failure != null) {
      future.completeExceptionally(failure);
      return;
    }
    long endNanos = deadlineNanos + Math.min(0, demand.deadlineNanos() - deadlineNanos);
    Round round = new Round(task, endNanos, largeResultListener, future);
    rounds.add(round);
    round.deadlineTimer =
        eventLoop.scheduleTask(
            Duration.ofNanos(endNanos - round.startNanos), round::handleDeadline);
    round.startIfAdmitted();
    if (!task.isReplicatedOnly() && !hasApplied) {
      hasApplied = true;
      admission.addQuery(
          this, new Demand(demand.user(), demand.minFraction(), demand.maxFraction(), endNanos));
    }
  }

  /** Stops the work on the nodes, and fails running and later rounds with {@code exception}. */
  void failQuery(SqlException exception) {
    if (failure == null) {
      failure = exception;
      List.copyOf(rounds).forEach(Round::finishRound);
      admission.removeQuery(this);
    }
  }

  @Override
  public void admitQuery(double fraction) {
    QueryContext context = createContext();
    int sampleSize = context.countPartitions(fraction);
    maxSampleSize = context.countPartitions(demand.maxFraction());
    incrementCount = sampleSize;
    incrementTimeNanos = eventLoop.getTimeNanos();
    sample =
        fraction < demand.maxFraction()
            ? PlannedSample.drawByNode(
                state.placement(),
                sampleSize,
                admission.getNanosPerPartition(demand.user()),
                requester.getRandom())
            : PlannedSample.drawUniformly(partitionCount, sampleSize, requester.getRandom());
    if (!preferredPartitions.isEmpty()) {
      int spareCount = (allowsExtraPartitions ? partitionCount : maxSampleSize) - sampleSize;
      sample.addPartitions(
          Math.min(spareCount, sampleSize / PREFERRED_DIVISOR), preferredPartitions::get);
    }
    List.copyOf(rounds).forEach(Round::startIfAdmitted);
  }

  @Override
  public PartitionSet getOutstandingPartitions() {
    return PartitionSet.collectUnion(rounds, Round::getOutstanding);
  }

  @Override
  public double getOutstandingFraction() {
    long outstandingCount = 0;
    for (Round round : rounds) {
      outstandingCount += round.getOutstanding().getCount();
    }
    return (double) outstandingCount / partitionCount;
  }

  @Override
  public boolean isInFlight() {
    return rounds.stream()
        .anyMatch(
            round ->
                round.dispatch instanceof TreeDispatch tree
                    && 4 * tree.getInFlight().getCount() > requireNonNull(sample).getSize());
  }

  @Override
  public double getCompletedFraction() {
    long executedCount = finishedPartitionCount;
    for (Round round : rounds) {
      executedCount += round.dispatch instanceof TreeDispatch tree ? tree.getExecutedCount() : 0;
    }
    return (double) executedCount / partitionCount;
  }

  @Override
  public boolean hasReturnedSample() {
    return hasReturnedSample;
  }

  private void checkRounds() {
    List<Round> partitioned =
        rounds.stream().filter(round -> round.dispatch instanceof TreeDispatch).toList();
    boolean isGrowing = canGrowSample(partitioned);
    if (isGrowing
        && !admission.hasWaitingQueries()
        && partitioned.stream().allMatch(Round::isFinished)) {
      isGrowing = growSample(partitioned);
    }
    for (Round round : List.copyOf(rounds)) {
      // Concurrent rounds share the sample, so a finished one awaits the decision to grow it.
      if (round.hasError() || (round.isFinished() && !(isGrowing && partitioned.contains(round)))) {
        round.finishRound();
      }
    }
  }

  /**
   * Returns whether there is time to repeat the last increment. A sample that returned far earlier
   * than planned is also kept open briefly while other queries wait, since the queue may be
   * draining.
   */
  private boolean canGrowSample(List<Round> partitioned) {
    return sample != null
        && sample.getSize() < maxSampleSize
        && finishedPartitionCount == 0
        && !partitioned.isEmpty()
        && computeGrowthFactor(partitioned)
            >= (admission.hasWaitingQueries() ? MAX_GROWTH_FACTOR : 1);
  }

  /** Returns how many times the last increment fits into the time that remains for the sample. */
  private double computeGrowthFactor(List<Round> partitioned) {
    long nowNanos = eventLoop.getTimeNanos();
    long remainingNanos =
        partitioned.stream().mapToLong(round -> round.getTargetNanos() - nowNanos).min().orElse(0);
    return (double) remainingNanos / Math.max(1, nowNanos - incrementTimeNanos);
  }

  /** Extrapolates from the query's own speed, so it needs no estimate; returns whether it grew. */
  private boolean growSample(List<Round> partitioned) {
    List<TreeDispatch> dispatches =
        partitioned.stream().map(round -> (TreeDispatch) requireNonNull(round.dispatch)).toList();
    double factor = Math.min(MAX_GROWTH_FACTOR, computeGrowthFactor(partitioned));
    incrementCount = dispatches.getFirst().growSample((int) (factor * incrementCount));
    incrementTimeNanos = eventLoop.getTimeNanos();
    dispatches.forEach(TreeDispatch::startDispatch);
    return incrementCount > 0;
  }

  private QueryContext createContext() {
    return new QueryContext(requester, health, admission, state, health.getTopology(state));
  }

  /** Ends a dispatch when it finishes or fails, or at its deadline. */
  private final class Round {
    private final Task task;
    private final long startNanos = eventLoop.getTimeNanos();
    private long deadlineNanos;
    private final Consumer<List<PartialResult>> largeResultListener;
    private final CompletableFuture<Outcome> future;
    private @Nullable Dispatch dispatch;
    private boolean isExtended;
    private EventLoop.Timer deadlineTimer = () -> {};

    Round(
        Task task,
        long deadlineNanos,
        Consumer<List<PartialResult>> largeResultListener,
        CompletableFuture<Outcome> future) {
      this.largeResultListener = largeResultListener;
      this.task = task;
      this.deadlineNanos = deadlineNanos;
      this.future = future;
    }

    void startIfAdmitted() {
      if (dispatch != null) {
        return;
      }
      QueryContext context = createContext();
      Runnable listener = QueryRounds.this::checkRounds;
      if (task.isReplicatedOnly()) {
        dispatch = new ReplicatedDispatch(context, task, deadlineNanos, listener);
      } else if (sample != null) {
        dispatch =
            new TreeDispatch(
                context, sample, task, deadlineNanos, demand, largeResultListener, listener);
      } else {
        return;
      }
      dispatch.startDispatch();
    }

    /** Returns the time by which the sample should have returned. */
    long getTargetNanos() {
      return startNanos
          + (long) (AdmissionController.TARGET_TIMEOUT_SHARE * (deadlineNanos - startNanos));
    }

    PartitionSet getOutstanding() {
      return dispatch instanceof TreeDispatch tree ? tree.getOutstanding() : PartitionSet.EMPTY;
    }

    boolean isFinished() {
      return dispatch != null
          && (dispatch.isFinished() || (!hasTooFewPartitions() && (isExtended || mustYield())));
    }

    /**
     * A sample that overruns its plan gives way to queries that would otherwise get no partition.
     */
    private boolean mustYield() {
      return dispatch instanceof TreeDispatch
          && eventLoop.getTimeNanos() - startNanos
              > YIELD_TIMEOUT_SHARE * (deadlineNanos - startNanos)
          && admission.isCongested();
    }

    private boolean hasTooFewPartitions() {
      return dispatch == null
          || (dispatch instanceof TreeDispatch tree && tree.hasTooFewPartitions());
    }

    void handleDeadline() {
      long extensionNanos = finalDeadlineNanos - eventLoop.getTimeNanos();
      if (extensionNanos > 0 && hasTooFewPartitions()) {
        isExtended = true;
        deadlineNanos = finalDeadlineNanos;
        deadlineTimer = eventLoop.scheduleTask(Duration.ofNanos(extensionNanos), this::finishRound);
      } else {
        finishRound();
      }
    }

    boolean hasError() {
      return dispatch != null && dispatch.getError() != null;
    }

    void finishRound() {
      if (!rounds.remove(this)) {
        return;
      }
      deadlineTimer.cancelTimer();
      if (failure != null) {
        future.completeExceptionally(failure);
      }
      if (dispatch == null) {
        Map<MissingReason, PartitionSet> missing =
            Map.of(MissingReason.LATE, PartitionSet.createRange(partitionCount));
        future.complete(new Outcome(List.of(), PartitionSet.EMPTY, missing, Usage.NONE));
        return;
      }
      hasReturnedSample = dispatch.isFinished();
      if (dispatch instanceof TreeDispatch tree) {
        finishedPartitionCount += tree.getExecutedCount();
      }
      Outcome outcome = dispatch.closeDispatch();
      int includedCount = outcome.included().getCount();
      if (!task.isReplicatedOnly() && includedCount > 0) {
        admission.recordCost(demand.user(), (double) outcome.usage().cpuNanos() / includedCount);
      }
      RemoteError error = dispatch.getError();
      if (error != null) {
        future.completeExceptionally(error.toException());
      } else {
        future.complete(outcome);
      }
    }
  }
}
