package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.FragmentSignature;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.coordinator.Dispatch.Outcome;
import dev.cohash.dispatch.profile.RangeMeter;
import dev.cohash.dispatch.profile.RoundProfile;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.WaveScheduler;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rounds of one wave, which share one sample. Confined to the event loop. */
final class QueryRounds {

  /** Preferred partitions enlarge a sample by at most its size divided by this. */
  private static final int PREFERRED_DIVISOR = 4;

  /** With more of the partitions down, required ones would widen the intervals. */
  private static final double MAX_DOWN_SHARE = 0.02;

  /** Creates the task of a round once its sample is known. */
  interface TaskFactory {
    Task createTask(long taskId, long queryId, double sampleShare);
  }

  private final Requester requester;
  private final EventLoop eventLoop;
  private final HealthMonitor health;
  private final WaveScheduler scheduler;
  private final ClusterState state;
  private final Demand demand;
  private final WaveSample waveSample;
  private final SamplePrefix prefix;
  private final Consumer<Activity> activityListener;
  private final int partitionCount;

  private final long queryId;
  private final Supplier<OptionalInt> plannedSampleSize =
      Suppliers.memoize(this::computeSampleSize);
  private final List<Round> rounds = new ArrayList<>();
  private final List<CompletableFuture<?>> rangeMerges = new ArrayList<>();
  private final Set<Address> lostHolders = new HashSet<>();
  private final SetMultimap<Address, Address> failedLinks = HashMultimap.create();
  private @Nullable ResultLeases leases;
  private @Nullable PlannedSample sample;
  private @Nullable SqlException failure;
  private BitSet preferredPartitions = new BitSet();
  private BitSet requiredPartitions = new BitSet();
  private boolean allowsExtraPartitions;

  private Activity activity = Activity.COORDINATOR;

  QueryRounds(
      Requester requester,
      HealthMonitor health,
      WaveScheduler scheduler,
      ClusterState state,
      Demand demand,
      WaveSample waveSample,
      SamplePrefix prefix,
      Consumer<Activity> activityListener) {
    this.requester = requester;
    this.health = health;
    this.scheduler = scheduler;
    this.waveSample = waveSample;
    this.prefix = prefix;
    this.activityListener = activityListener;
    this.state = state;
    this.demand = demand;
    eventLoop = requester.getTransport().getEventLoop();
    queryId = requester.getRandom().nextLong();
    partitionCount = state.manifest().partitions().size();
  }

  void setPreferredPartitions(BitSet partitions) {
    preferredPartitions = partitions;
  }

  void setRequiredPartitions(BitSet partitions) {
    requiredPartitions = partitions;
  }

  /**
   * Returns empty unless the wave samples whole partitions, of which nearly all are up. The result
   * never changes, because every pass must know the stratum of their one sample. Thread-safe.
   */
  OptionalInt findSampleSize() {
    return plannedSampleSize.get();
  }

  private OptionalInt computeSampleSize() {
    int sampleSize = (int) (waveSample.partitionFraction() * partitionCount);
    if (!waveSample.readsWholePartitions() || sampleSize == partitionCount) {
      return OptionalInt.empty();
    }
    long downCount =
        IntStream.range(0, partitionCount)
            .filter(
                index ->
                    state.placement().getReplicaNodeIds(index).stream().noneMatch(health::isUp))
            .count();
    return (double) downCount <= MAX_DOWN_SHARE * partitionCount
        ? OptionalInt.of(sampleSize)
        : OptionalInt.empty();
  }

  /** Makes later rounds ask {@code addresses} only for partitions that no other node returns. */
  void avoidNodes(Collection<Address> addresses) {
    lostHolders.addAll(addresses);
  }

  void allowExtraPartitions() {
    allowsExtraPartitions = true;
  }

  /** Lets the last wave reuse {@code results}, if this is the first wave. */
  void shareResults(FragmentSignature signature, int fragmentBytes, List<PartialResult> results) {
    if (isFirstWave()) {
      prefix.addResults(signature, fragmentBytes, results);
    }
  }

  /** Returns the first wave's results that belong to the sample of this wave. */
  List<PartialResult> findSharedResults(FragmentSignature signature) {
    return isFirstWave() || prefix.getPartitions().isEmpty()
        ? List.of()
        : prefix.findResults(signature, getSample().getPartitions());
  }

  private boolean isFirstWave() {
    return SchedulingPolicy.Goal.FIRST_WAVE.equals(waveSample.goal());
  }

  private PlannedSample getSample() {
    if (sample == null) {
      sample = drawSample(createContext());
    }
    return sample;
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
    round.startDispatch();
    if (round.isExpired(eventLoop.getTimeNanos())) {
      round.finishRound(); // No result can have arrived at any cost, so it needs no final reports.
    }
    updateActivity();
  }

  private void updateActivity() {
    Activity current = rounds.isEmpty() ? Activity.COORDINATOR : Activity.NONE;
    if (rounds.stream().anyMatch(Round::isInFlight)) {
      current = Activity.NODES;
    }
    if (current != activity) {
      activity = current;
      activityListener.accept(current);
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
        new RangeDispatch(requester, layout, task, budget, owners, failedLinks)
            .startDispatch(sampleDivisor);
    rangeMerges.add(merge);
    var _ = merge.whenComplete((_, _) -> rangeMerges.removeIf(CompletableFuture::isDone));
    return new RangeMeter(demand.profile(), state, eventLoop)
        .recordRound(RoundProfile.Scope.MERGE, merge)
        .thenApply(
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
      List.copyOf(rangeMerges).forEach(merge -> merge.completeExceptionally(exception));
      if (leases != null) {
        leases.releaseResults();
      }
    }
  }

  private PlannedSample drawSample(QueryContext context) {
    int maxSampleSize = context.countPartitions(demand.maxFraction());
    int sampleSize = context.countPartitions(waveSample.partitionFraction());
    PlannedSample drawn =
        sampleSize < maxSampleSize
            ? PlannedSample.drawByNode(
                context.topology(),
                sampleSize,
                waveSample.minBlockCount(),
                prefix.getPartitions(),
                requester.getRandom())
            : PlannedSample.drawUniformly(partitionCount, sampleSize, requester.getRandom());
    if (!requiredPartitions.isEmpty()) {
      drawn.requirePartitions(requiredPartitions);
    }
    if (isFirstWave()) {
      prefix.setPartitions(drawn.getPartitions());
    }
    if (!preferredPartitions.isEmpty()) {
      int spareCount = (allowsExtraPartitions ? partitionCount : maxSampleSize) - sampleSize;
      drawn.addPartitions(
          Math.min(spareCount, sampleSize / PREFERRED_DIVISOR), preferredPartitions::get);
    }
    return drawn;
  }

  private QueryContext createContext() {
    return new QueryContext(
        requester, health, scheduler, state, health.getTopology(state), lostHolders);
  }

  /** Ends a dispatch when it finishes or fails, or at its deadline. */
  private final class Round {
    private final TaskFactory taskFactory;
    private final boolean isReplicatedOnly;
    private final PartitionSet prunable;
    private final long endNanos;
    private final List<PartialResult> earlierResults;
    private final CompletableFuture<Outcome> future;
    private final long startNanos = eventLoop.getTimeNanos();
    private RoundProfile.Scope scope = RoundProfile.Scope.REPLICATED;
    private @Nullable Dispatch dispatch;
    private @Nullable Supplier<List<PartialResult>> leasedResults;
    private EventLoop.Timer timer = () -> {};
    private boolean hasRequestedFinalReports;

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

    void startDispatch() {
      QueryContext context = createContext();
      if (isReplicatedOnly) {
        dispatch = new ReplicatedDispatch(context, createTask(1), endNanos, this::checkRound);
      } else {
        PlannedSample sample = getSample();
        Task task =
            createTask(SchedulingPolicy.SAMPLE_FRACTION * partitionCount / sample.getSize());
        // The nodes stop by this deadline.
        long deadlineNanos = needsWholeSample() ? getLatestEndNanos() : endNanos;
        PartitionSet pruned = selectPruned(sample);
        scope =
            RoundProfile.Scope.classifyRound(
                !pruned.isEmpty(),
                sample.getSize() == partitionCount && task.policy().goal().maxShare() == 1);
        TreeDispatch tree =
            new TreeDispatch(
                context,
                sample,
                chooseReplicas(context, sample),
                pruned,
                task,
                deadlineNanos,
                demand,
                earlierResults,
                this::checkRound);
        if (leases == null) {
          leases = new ResultLeases(context, queryId);
        }
        leasedResults = tree::getResults;
        leases.addRound(leasedResults);
        dispatch = tree;
      }
      dispatch.startDispatch();
    }

    /** A smaller sample is drawn from the first replicas of few nodes. */
    private IntFunction<int[]> chooseReplicas(QueryContext context, PlannedSample drawn) {
      return 2 * drawn.getSize() > partitionCount && NodeCovers.isWorthwhile(state)
          ? index -> context.topology().getCovers().getReplicaIndexes(queryId, index)
          : context.topology()::getReplicaIndexes;
    }

    /** A first wave has hardly more than the minimum, but must leave time to its later rounds. */
    private boolean needsWholeSample() {
      return demand.requiresExact()
          || (isFirstWave() && endNanos - demand.budget().getFinalStageStartNanos() >= 0);
    }

    boolean isInFlight() {
      return !(dispatch instanceof TreeDispatch tree) || tree.isInFlight();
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
                if (!future.isDone() && !hasRequestedFinalReports) {
                  scheduleCheck(getCurrentEndNanos());
                }
              });
    }

    private void checkRound() {
      long nowNanos = eventLoop.getTimeNanos();
      boolean isDue =
          (dispatch != null && (dispatch.getError() != null || dispatch.isFinished()))
              || isExpired(nowNanos);
      if (dispatch instanceof TreeDispatch tree && tree.getError() == null) {
        if (hasRequestedFinalReports) {
          isDue = !tree.awaitsFinalReports();
        } else if ((isDue || getLatestEndNanos() - nowNanos <= getFinalReportTimeoutNanos() / 2)
            && tree.needsFinalReports()) {
          requestFinalReports(tree, nowNanos);
          return;
        }
      }
      if (isDue) {
        finishRound();
      } else {
        updateActivity();
      }
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - endNanos >= 0 && nowNanos - getCurrentEndNanos() >= 0;
    }

    private void requestFinalReports(TreeDispatch tree, long nowNanos) {
      Duration timeout =
          Duration.ofNanos(
              Math.clamp(getLatestEndNanos() - nowNanos, 0, getFinalReportTimeoutNanos()));
      hasRequestedFinalReports = true;
      timer.cancelTimer();
      timer = eventLoop.scheduleTask(timeout, this::finishRound);
      tree.requestFinalReports(timeout);
    }

    private long getFinalReportTimeoutNanos() {
      return demand.budget().getFinalReportTimeoutNanos();
    }

    /** Returns the round's end, or later while ending would fail the query or lose due results. */
    private long getCurrentEndNanos() {
      if (dispatch instanceof TreeDispatch tree && tree.hasTooFewPartitions()) {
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
      updateActivity();
      if (leasedResults != null) {
        requireNonNull(leases).finishRound(leasedResults);
      }
      demand
          .profile()
          .addRound(
              RoundProfile.fromMeters(
                  scope,
                  startNanos,
                  eventLoop.getTimeNanos(),
                  failure != null,
                  requireNonNull(dispatch).listMeters(),
                  state));
      Outcome outcome = dispatch.closeDispatch();
      RemoteError error = dispatch.getError();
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
