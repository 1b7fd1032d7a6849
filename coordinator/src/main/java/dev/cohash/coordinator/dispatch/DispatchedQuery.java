package dev.cohash.coordinator.dispatch;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.dispatch.Dispatch.Outcome;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.Task;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/** The {@link FragmentRunner} of one query. Thread-safe. */
public final class DispatchedQuery implements FragmentRunner, AutoCloseable {
  private static final int MAX_FRAGMENT_BYTES = Transport.MAX_MESSAGE_BYTES / 4;
  private final ExecutionContext mergeContext =
      new ExecutionContext(
          () -> false,
          MemoryPool.getProcessPool().openReservation(),
          ForkJoinPool.commonPool(),
          ForkJoinPool.getCommonPoolParallelism());

  /**
   * Merging may outlast a round by this share of its timeout: a quarter of the final plan's time.
   */
  private static final double MERGE_TIMEOUT_SHARE = 1.0 / 12;

  private final EventLoop eventLoop;
  private final Executor decoder;
  private final Manifest manifest;
  private final boolean requiresExact;

  private final QueryRounds rounds;

  DispatchedQuery(
      Manifest manifest,
      boolean requiresExact,
      EventLoop eventLoop,
      Executor decoder,
      QueryRounds rounds) {
    this.manifest = manifest;
    this.requiresExact = requiresExact;
    this.eventLoop = eventLoop;
    this.decoder = decoder;
    this.rounds = rounds;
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
        new EarlyMerger(rows -> Engine.mergeResults(fragment, rows, mergeContext), decoder);
    eventLoop.execute(
        () -> {
          Task task =
              new Task(
                  rounds.createTaskId(),
                  encoded,
                  manifest.loadVersion(),
                  manifest.replicated().contentId(),
                  isReplicatedOnly);
          rounds.addRound(
              task,
              deadlineNanos,
              fragment.mergePlan() == null ? _ -> {} : merger::observeResults,
              outcome);
        });
    long mergeDeadlineNanos =
        deadlineNanos + (long) ((deadlineNanos - System.nanoTime()) * MERGE_TIMEOUT_SHARE);
    return outcome.thenApplyAsync(
        finished ->
            merger.hasMerges() && !requiresExact
                ? mergeUntil(mergeDeadlineNanos, finished, merger)
                : createResult(
                    finished, finished.included(), merger.collectRows(finished.results())),
        decoder);
  }

  @Override
  public void preferPartitions(BitSet partitions) {
    eventLoop.execute(() -> rounds.setPreferredPartitions(partitions));
  }

  /** Lets the preferred partitions exceed the requested sample, which by default they do not. */
  public void allowExtraPartitions() {
    eventLoop.execute(rounds::allowExtraPartitions);
  }

  /** Stops the work on the nodes; running and later fragments fail with SQLSTATE 57014. */
  public void cancelQuery() {
    eventLoop.execute(() -> rounds.failQuery(createCancellation()));
  }

  @Override
  public void close() {
    cancelQuery();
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
        return createResult(outcome, included, List.of(part.rows().join()));
      }
    }
    return createResult(outcome, outcome.included(), List.of(allRows.join()));
  }

  /** The partitions of {@code outcome} that are not in {@code included} count as late. */
  private static FragmentResult createResult(
      Outcome outcome, PartitionSet included, List<Batch> rows) {
    Map<MissingReason, BitSet> missing = new EnumMap<>(MissingReason.class);
    outcome.missing().forEach((reason, partitions) -> missing.put(reason, partitions.toBits()));
    missing
        .computeIfAbsent(MissingReason.LATE, _ -> new BitSet())
        .or(outcome.included().minus(included).toBits());
    missing.values().removeIf(BitSet::isEmpty);
    return new FragmentResult(
        rows,
        included.toBits(),
        missing,
        outcome.usage().executionCount(),
        outcome.usage().hedgeCount());
  }
}
