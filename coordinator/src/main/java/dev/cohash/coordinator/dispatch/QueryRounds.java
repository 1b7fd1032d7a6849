package dev.cohash.coordinator.dispatch;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.dispatch.AdmissionController.Demand;
import dev.cohash.coordinator.dispatch.Dispatch.Outcome;
import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.query.Requester;
import dev.cohash.rpc.query.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of one query. The first that reads partitions applies for admission, which fixes the
 * sample for all of them. Confined to the event loop.
 */
final class QueryRounds implements AdmissionController.Applicant {
  private final Requester requester;
  private final EventLoop eventLoop;
  private final HealthMonitor health;
  private final AdmissionController admission;
  private final ClusterState state;
  private final Demand demand;
  private final int partitionCount;
  private final List<Round> rounds = new ArrayList<>();
  private @Nullable PlannedSample sample;
  private @Nullable SqlException failure;
  private boolean hasApplied;
  private long finishedPartitionCount;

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
    partitionCount = state.manifest().partitions().size();
  }

  long createTaskId() {
    return requester.getRandom().nextLong();
  }

  void addRound(Task task, long deadlineNanos, CompletableFuture<Outcome> future) {
    if (failure != null) {
      future.completeExceptionally(failure);
      return;
    }
    long endNanos = deadlineNanos + Math.min(0, demand.deadlineNanos() - deadlineNanos);
    Round round = new Round(task, endNanos, future);
    rounds.add(round);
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
    // The tolerance keeps a rounding error, as in 0.07 * 100, from adding a partition.
    int sampleSize =
        Math.clamp((long) Math.ceil(fraction * partitionCount - 1e-9), 1, partitionCount);
    sample =
        fraction < demand.maxFraction()
            ? PlannedSample.drawByNode(
                state.placement(),
                sampleSize,
                admission.getNanosPerPartition(demand.user()),
                requester.getRandom())
            : PlannedSample.drawUniformly(partitionCount, sampleSize, requester.getRandom());
    List.copyOf(rounds).forEach(Round::startIfAdmitted);
  }

  @Override
  public void refuseQuery() {
    failQuery(
        new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the cluster is overloaded: %.2f%% of %d partitions cannot respond before the deadline"
                .formatted(100 * demand.minFraction(), partitionCount),
            "Retry later, or increase cohash.deadline."));
  }

  @Override
  public double getOutstandingFraction() {
    long outstandingCount = 0;
    for (Round round : rounds) {
      outstandingCount +=
          round.dispatch instanceof TreeDispatch tree ? tree.getOutstandingCount() : 0;
    }
    return (double) outstandingCount / partitionCount;
  }

  @Override
  public double getCompletedFraction() {
    long includedCount = finishedPartitionCount;
    for (Round round : rounds) {
      includedCount += round.dispatch instanceof TreeDispatch tree ? tree.getIncludedCount() : 0;
    }
    return (double) includedCount / partitionCount;
  }

  /** Ends a dispatch when it finishes or fails, or at its deadline. */
  private final class Round {
    private final Task task;
    private final long deadlineNanos;
    private final CompletableFuture<Outcome> future;
    private @Nullable Dispatch dispatch;
    private EventLoop.Timer deadlineTimer = () -> {};

    Round(Task task, long deadlineNanos, CompletableFuture<Outcome> future) {
      this.task = task;
      this.deadlineNanos = deadlineNanos;
      this.future = future;
    }

    void startIfAdmitted() {
      if (dispatch != null) {
        return;
      }
      QueryContext context = new QueryContext(requester, health, state, health.getTopology(state));
      if (task.isReplicatedOnly()) {
        dispatch = new ReplicatedDispatch(context, task, deadlineNanos, this::checkRound);
      } else if (sample != null) {
        dispatch =
            new TreeDispatch(
                context, sample, task, deadlineNanos, demand.minFraction() == 1, this::checkRound);
      } else {
        return;
      }
      Duration timeout = Duration.ofNanos(deadlineNanos - eventLoop.getTimeNanos());
      deadlineTimer = eventLoop.scheduleTask(timeout, this::finishRound);
      dispatch.startDispatch();
    }

    private void checkRound() {
      if (dispatch != null && (dispatch.getError() != null || dispatch.isFinished())) {
        finishRound();
      }
    }

    void finishRound() {
      rounds.remove(this);
      deadlineTimer.cancelTimer();
      if (failure != null) {
        future.completeExceptionally(failure);
      }
      if (dispatch == null) {
        return;
      }
      Outcome outcome = dispatch.closeDispatch();
      int includedCount = outcome.included().getCount();
      if (!task.isReplicatedOnly() && includedCount > 0) {
        finishedPartitionCount += includedCount;
        admission.recordCost(demand.user(), (double) outcome.usage().busyNanos() / includedCount);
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
