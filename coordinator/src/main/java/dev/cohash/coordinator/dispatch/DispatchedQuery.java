package dev.cohash.coordinator.dispatch;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.dispatch.Dispatch.Outcome;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.SchedulingPolicy;
import dev.cohash.rpc.query.SchedulingPolicy.Goal;
import dev.cohash.rpc.query.Task;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** The {@link FragmentRunner} of one query. Thread-safe. */
public final class DispatchedQuery implements FragmentRunner, AutoCloseable {
  private static final int MAX_FRAGMENT_BYTES = Transport.MAX_MESSAGE_BYTES / 4;

  private final EventLoop eventLoop;
  private final Executor decoder;
  private final Manifest manifest;
  private final Demand demand;
  private final QueryRounds rounds;
  private volatile boolean isCanceled;
  private final ExecutionContext context =
      new ExecutionContext(
          () -> isCanceled,
          MemoryPool.getProcessPool().openReservation(),
          ForkJoinPool.commonPool(),
          ForkJoinPool.getCommonPoolParallelism());

  DispatchedQuery(
      Manifest manifest, Demand demand, EventLoop eventLoop, Executor decoder, QueryRounds rounds) {
    this.manifest = manifest;
    this.demand = demand;
    this.eventLoop = eventLoop;
    this.decoder = decoder;
    this.rounds = rounds;
  }

  /** Returns the resources of this query's merges and final plan, which end with the query. */
  public ExecutionContext getExecutionContext() {
    return context;
  }

  /**
   * {@inheritDoc}
   *
   * <p>A fragment over only replicated tables includes every partition if a node answered, and none
   * otherwise. {@code missingPartitions} has no empty sets.
   */
  @Override
  public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
    byte[] encoded = Engine.optimizeFragment(fragment).toBytes();
    if (encoded.length > MAX_FRAGMENT_BYTES) {
      String message =
          "the plan and subquery results to broadcast have %d bytes; the limit is %d"
              .formatted(encoded.length, MAX_FRAGMENT_BYTES);
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message));
    }
    boolean isReplicatedOnly = !readsPartitions(fragment.plan());
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    EarlyMerger merger =
        new EarlyMerger(rows -> Engine.mergeResults(fragment, rows, context), decoder);
    Goal goal = chooseGoal(fragment);
    eventLoop.execute(
        () ->
            rounds.addRound(
                (taskId, queryId, sampleShare) ->
                    new Task(
                        taskId,
                        encoded,
                        manifest.loadVersion(),
                        manifest.replicated().contentId(),
                        isReplicatedOnly,
                        new SchedulingPolicy(
                            queryId,
                            demand.user(),
                            goal,
                            sampleShare,
                            fragment.minUnitsPerPartition())),
                isReplicatedOnly,
                deadlineNanos,
                fragment.mergePlan() == null ? _ -> {} : merger::observeResults,
                outcome));
    return outcome.thenApplyAsync(
        finished -> decodeOutcome(finished, merger, isReplicatedOnly, deadlineNanos), decoder);
  }

  /** Only the aggregates of a fragment can be extrapolated from a sample. */
  private Goal chooseGoal(Fragment fragment) {
    if (demand.requiresExact()) {
      return Goal.REQUIRE_EXACT;
    }
    return fragment.mergePlan() != null
            && Plans.containsMatch(fragment.mergePlan(), PlanNode.Aggregate.class::isInstance)
        ? Goal.ESTIMATE
        : Goal.PREFER_EXACT;
  }

  private FragmentResult decodeOutcome(
      Outcome outcome, EarlyMerger merger, boolean isReplicatedOnly, long deadlineNanos) {
    // The decoded rows stay charged until the query is closed.
    context
        .memory()
        .reserveAllocatedBytes(
            outcome.results().stream().mapToLong(PartialResult::getByteCount).sum(),
            new ExecutionLimits(context.cancellation(), context.memory())::checkCancellation);
    if (isReplicatedOnly) {
      return new FragmentResult(
          merger.collectRows(outcome.results()),
          outcome.included().toBits(),
          collectMissing(outcome, outcome.results()),
          outcome.usage().executionCount(),
          outcome.usage().hedgeCount());
    }
    return merger.hasMerges() && !demand.requiresExact()
        ? mergeUntil(demand.budget().getGraceEndNanos(deadlineNanos), outcome, merger)
        : createResult(outcome, outcome.results(), merger.collectRows(outcome.results()));
  }

  @Override
  public void preferPartitions(BitSet partitions) {
    eventLoop.execute(() -> rounds.setPreferredPartitions(partitions));
  }

  /** Lets the preferred partitions exceed the requested sample, which by default they do not. */
  public void allowExtraPartitions() {
    eventLoop.execute(rounds::allowExtraPartitions);
  }

  /**
   * Stops the work on the nodes; running and later fragments and plans fail with SQLSTATE 57014.
   */
  public void cancelQuery() {
    isCanceled = true;
    eventLoop.execute(() -> rounds.failQuery(createCancellation()));
  }

  @Override
  public void close() {
    cancelQuery();
    context.memory().close();
  }

  private static SqlException createCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private static boolean readsPartitions(PlanNode node) {
    return node instanceof PlanNode.ForEachPartition
        || node.getInputs().stream().anyMatch(DispatchedQuery::readsPartitions);
  }

  /** Returns all rows, merged; or at {@code deadlineNanos}, those that are merged by then. */
  private FragmentResult mergeUntil(long deadlineNanos, Outcome outcome, EarlyMerger merger) {
    CompletableFuture<Batch> allRows = merger.startFinalMerge(outcome.results());
    boolean isOnTime =
        allRows
            .thenApply(_ -> true)
            .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
            .join();
    EarlyMerger.Merge part =
        isOnTime ? null : merger.findLargestFinished(outcome.results()).orElse(null);
    if (part != null) {
      PartitionSet included = PartitionSet.collectUnion(part.results(), PartialResult::partitions);
      if (included.getCount()
          >= TreeDispatch.MIN_INCLUDED_FRACTION * manifest.partitions().size()) {
        return createResult(outcome, part.results(), List.of(part.rows().join()));
      }
    }
    return createResult(outcome, outcome.results(), List.of(allRows.join()));
  }

  private static FragmentResult createResult(
      Outcome outcome, List<PartialResult> counted, List<Batch> rows) {
    return new FragmentResult(
        rows,
        counted.stream().flatMap(result -> result.listAllUnits().stream()).toList(),
        collectMissing(outcome, counted),
        outcome.usage().executionCount(),
        outcome.usage().hedgeCount());
  }

  /** What the results of {@code outcome} lack, or have outside {@code counted}, is late. */
  private static Map<MissingReason, BitSet> collectMissing(
      Outcome outcome, List<PartialResult> counted) {
    PartitionSet cutOff = PartitionSet.collectUnion(counted, PartialResult::cutOff);
    PartitionSet late =
        PartitionSet.collectUnion(outcome.results(), PartialResult::partitions)
            .minus(PartitionSet.collectUnion(counted, PartialResult::findCompletePartitions))
            .minus(cutOff);
    Map<MissingReason, PartitionSet> missing = new HashMap<>(outcome.missing());
    missing.merge(MissingReason.LATE, late, PartitionSet::plus);
    missing.merge(MissingReason.CUT_OFF, cutOff, PartitionSet::plus);
    missing.values().removeIf(PartitionSet::isEmpty);
    Map<MissingReason, BitSet> missingBits = new EnumMap<>(MissingReason.class);
    missing.forEach((reason, partitions) -> missingBits.put(reason, partitions.toBits()));
    return missingBits;
  }
}
