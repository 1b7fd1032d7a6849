package dev.cohash.dispatch.coordinator;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.coordinator.Dispatch.Outcome;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of one query. The first that reads partitions applies for admission, which sizes the
 * sample for all of them. Confined to the event loop.
 */
final class QueryRounds implements AdmissionController.Query {
  /** Above the 1% that an answer needs, so that one late partition does not cause a refusal. */
  private static final double MIN_OVERLOAD_FRACTION = 0.0125;

  /** So few partitions have little fixed cost to save, and nodes sample them by bucket. */
  private static final int MIN_OVERLOAD_PARTITION_COUNT = 8;

  /** Preferred partitions enlarge a sample by at most its size divided by this. */
  private static final int PREFERRED_DIVISOR = 4;

  /** Creates the task of a round once its sample is known. */
  interface TaskFactory {
    Task createTask(long taskId, long queryId, double sampleShare);
  }

  private final Requester requester;
  private final EventLoop eventLoop;
  private final HealthMonitor health;
  private final AdmissionController admission;
  private final ClusterState state;
  private final Demand demand;
  private final int partitionCount;

  private final long queryId;
  private final List<Round> rounds = new ArrayList<>();
  private final List<CompletableFuture<?>> rangeMerges = new ArrayList<>();
  private final Set<Address> lostHolders = new HashSet<>();
  private @Nullable ResultLeases leases;
  private @Nullable PlannedSample sample;
  private @Nullable SqlException failure;
  private BitSet preferredPartitions = new BitSet();
  private boolean allowsExtraPartitions;
  private boolean hasApplied;
  private Consumer<Boolean> waitListener = _ -> {};
  private boolean isWaiting;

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
    queryId = requester.getRandom().nextLong();
    partitionCount = state.manifest().partitions().size();
  }

  void setPreferredPartitions(BitSet partitions) {
    preferredPartitions = partitions;
  }

  void allowExtraPartitions() {
    allowsExtraPartitions = true;
  }

  void setWaitListener(Consumer<Boolean> listener) {
    waitListener = listener;
  }

  /**
   * The round requests only the partitions that {@code earlierResults} lack.
   *
   * @param prunable the partitions that provably have no rows of the fragment
   */
  void addRound(
      TaskFactory taskFactory,
      boolean isReplicatedOnly,
      PartitionSet prunable,
      long deadlineNanos,
      List<PartialResult> earlierResults,
      CompletableFuture<Outcome> future) {
    if (failure != null) {
      future.completeExceptionally(failure);
      return;
    }
    long endNanos = deadlineNanos + Math.min(0, demand.budget().deadlineNanos() - deadlineNanos);
    Round round =
        new Round(taskFactory, isReplicatedOnly, prunable, endNanos, earlierResults, future);
    rounds.add(round);
    round.scheduleCheck(endNanos);
    round.startIfAdmitted();
    if (!isReplicatedOnly && !hasApplied) {
      hasApplied = true;
      admission.addQuery(this, demand);
    }
    updateWaiting();
  }

  private void updateWaiting() {
    if (isWaiting != (!rounds.isEmpty() && rounds.stream().allMatch(Round::isWaiting))) {
      isWaiting = !isWaiting;
      waitListener.accept(isWaiting);
    }
  }

  /** Merges the ranges of a finished round; see {@link RangeDispatch}. */
  CompletableFuture<RangeDispatch.Result> mergeRanges(
      TaskFactory taskFactory,
      MergeLayout layout,
      int sampleDivisor,
      IntFunction<RangeRequest.Owner> owners) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    Task task = taskFactory.createTask(requester.getRandom().nextLong(), queryId, 1);
    RoundBudget budget = new RoundBudget(eventLoop.getTimeNanos(), demand.budget().deadlineNanos());
    CompletableFuture<RangeDispatch.Result> merge =
        new RangeDispatch(requester, layout, task, budget, owners).startDispatch(sampleDivisor);
    rangeMerges.removeIf(CompletableFuture::isDone);
    rangeMerges.add(merge);
    return merge.thenApply(
        result -> {
          lostHolders.addAll(result.lostHolders());
          return result;
        });
  }

  /** Stops the work on the nodes, and fails running and later rounds with {@code exception}. */
  void failQuery(SqlException exception) {
    if (failure == null) {
      failure = exception;
      List.copyOf(rounds).forEach(Round::finishRound);
      rangeMerges.forEach(merge -> merge.completeExceptionally(exception));
      if (leases != null) {
        leases.releaseResults();
      }
      admission.removeQuery(this);
    }
  }

  @Override
  public void admitQuery(double fraction) {
    QueryContext context = createContext();
    int maxSampleSize = context.countPartitions(demand.maxFraction());
    int minSampleSize =
        Math.max(MIN_OVERLOAD_PARTITION_COUNT, context.countPartitions(MIN_OVERLOAD_FRACTION));
    int sampleSize =
        Math.min(maxSampleSize, Math.max(minSampleSize, context.countPartitions(fraction)));
    sample =
        sampleSize < maxSampleSize
            ? PlannedSample.drawByNode(state.placement(), sampleSize, requester.getRandom())
            : PlannedSample.drawUniformly(partitionCount, sampleSize, requester.getRandom());
    if (!preferredPartitions.isEmpty()) {
      int spareCount = (allowsExtraPartitions ? partitionCount : maxSampleSize) - sampleSize;
      sample.addPartitions(
          Math.min(spareCount, sampleSize / PREFERRED_DIVISOR), preferredPartitions::get);
    }
    List.copyOf(rounds).forEach(Round::startIfAdmitted);
  }

  @Override
  public boolean isInFlight() {
    return rounds.stream()
        .anyMatch(round -> round.dispatch instanceof TreeDispatch tree && tree.isInFlight());
  }

  @Override
  public boolean isAnswerable() {
    return rounds.stream()
        .allMatch(round -> !(round.dispatch instanceof TreeDispatch tree) || tree.isAnswerable());
  }

  private QueryContext createContext() {
    return new QueryContext(
        requester, health, admission, state, health.getTopology(state), lostHolders);
  }

  /** Ends a dispatch when it finishes or fails, or at its deadline. */
  private final class Round {
    private final TaskFactory taskFactory;
    private final boolean isReplicatedOnly;
    private final PartitionSet prunable;
    private final long endNanos;
    private final List<PartialResult> earlierResults;
    private final CompletableFuture<Outcome> future;
    private @Nullable Dispatch dispatch;
    private EventLoop.Timer timer = () -> {};

    Round(
        TaskFactory taskFactory,
        boolean isReplicatedOnly,
        PartitionSet prunable,
        long endNanos,
        List<PartialResult> earlierResults,
        CompletableFuture<Outcome> future) {
      this.taskFactory = taskFactory;
      this.isReplicatedOnly = isReplicatedOnly;
      this.prunable = prunable;
      this.endNanos = endNanos;
      this.earlierResults = earlierResults;
      this.future = future;
    }

    void startIfAdmitted() {
      if (dispatch != null) {
        return;
      }
      QueryContext context = createContext();
      if (isReplicatedOnly) {
        dispatch = new ReplicatedDispatch(context, createTask(1), endNanos, this::checkRound);
      } else if (sample != null) {
        Task task =
            createTask(SchedulingPolicy.SAMPLE_FRACTION * partitionCount / sample.getSize());
        // The nodes judge by its deadline whether an exact task can still finish.
        long deadlineNanos = demand.requiresExact() ? getLatestEndNanos() : endNanos;
        TreeDispatch tree =
            new TreeDispatch(
                context,
                sample,
                selectPruned(sample),
                task,
                deadlineNanos,
                demand,
                earlierResults,
                this::checkRound);
        if (leases == null) {
          leases = new ResultLeases(context, queryId);
        }
        leases.addRound(tree::getResults);
        dispatch = tree;
      } else {
        return;
      }
      dispatch.startDispatch();
    }

    /** A query that may be approximate waits for admission only under overload. */
    boolean isWaiting() {
      return dispatch == null
          ? demand.requiresExact()
          : dispatch instanceof TreeDispatch tree && tree.isWaiting();
    }

    /** Prunes unless the user asked for a random sample, or more remain than were admitted. */
    private PartitionSet selectPruned(PlannedSample admitted) {
      boolean isRandomSample = demand.maxFraction() < 1 && !allowsExtraPartitions;
      return isRandomSample || partitionCount - prunable.getCount() > admitted.getSize()
          ? PartitionSet.EMPTY
          : prunable;
    }

    private Task createTask(double sampleShare) {
      return taskFactory.createTask(
          requester.getRandom().nextLong(), queryId, Math.min(1, sampleShare));
    }

    void scheduleCheck(long timeNanos) {
      timer =
          eventLoop.scheduleTask(
              Duration.ofNanos(timeNanos - eventLoop.getTimeNanos()),
              () -> {
                checkRound();
                if (!future.isDone()) {
                  scheduleCheck(getCurrentEndNanos());
                }
              });
    }

    private void checkRound() {
      long nowNanos = eventLoop.getTimeNanos();
      if ((dispatch != null && (dispatch.getError() != null || dispatch.isFinished()))
          || (nowNanos - endNanos >= 0 && nowNanos - getCurrentEndNanos() >= 0)) {
        finishRound();
      } else {
        updateWaiting();
      }
    }

    /** Returns the round's end, or later while ending would fail the query or lose due results. */
    private long getCurrentEndNanos() {
      if (dispatch == null
          || (dispatch instanceof TreeDispatch tree && tree.hasTooFewPartitions())) {
        return getLatestEndNanos();
      }
      return dispatch instanceof TreeDispatch tree && tree.awaitsDueResults()
          ? demand.budget().getGraceEndNanos(endNanos)
          : endNanos;
    }

    private long getLatestEndNanos() {
      return endNanos + Math.max(0, demand.budget().getExtendedEndNanos() - endNanos);
    }

    void finishRound() {
      if (!rounds.remove(this)) {
        return;
      }
      timer.cancelTimer();
      updateWaiting();
      Outcome outcome =
          dispatch != null
              ? dispatch.closeDispatch()
              : new Outcome(
                  List.of(),
                  PartitionSet.EMPTY,
                  Map.of(MissingReason.LATE, PartitionSet.createRange(partitionCount)),
                  Usage.NONE,
                  null);
      RemoteError error = dispatch == null ? null : dispatch.getError();
      if (failure != null) {
        future.completeExceptionally(failure);
      } else if (error != null) {
        future.completeExceptionally(error.toException());
      } else {
        future.complete(outcome);
      }
    }
  }
}
