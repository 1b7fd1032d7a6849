package dev.cohash.coordinator.dispatch;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.MissingReason;
import dev.cohash.coordinator.dispatch.Dispatch.Outcome;
import dev.cohash.engine.Engine;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.query.Task;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The {@link FragmentRunner} of one query. Thread-safe. */
public final class DispatchedQuery implements FragmentRunner, AutoCloseable {
  private static final int MAX_FRAGMENT_BYTES = Transport.MAX_MESSAGE_BYTES / 4;
  private static final ExecutionContext MERGE_CONTEXT =
      ExecutionContext.createSerial(() -> false, Runtime.getRuntime().maxMemory() / 4);

  private final EventLoop eventLoop;
  private final Executor decoder;
  private final Manifest manifest;

  private final QueryRounds rounds;

  DispatchedQuery(Manifest manifest, EventLoop eventLoop, Executor decoder, QueryRounds rounds) {
    this.manifest = manifest;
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
        new EarlyMerger(rows -> Engine.mergeResults(fragment, rows, MERGE_CONTEXT), decoder);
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
    return outcome.thenApplyAsync(finished -> decodeOutcome(finished, merger), decoder);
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

  private static FragmentResult decodeOutcome(Outcome outcome, EarlyMerger merger) {
    Map<MissingReason, BitSet> missing = new EnumMap<>(MissingReason.class);
    outcome.missing().forEach((reason, partitions) -> missing.put(reason, partitions.toBits()));
    missing.values().removeIf(BitSet::isEmpty);
    return new FragmentResult(
        merger.collectRows(outcome.results()),
        outcome.included().toBits(),
        missing,
        outcome.usage().executionCount(),
        outcome.usage().hedgeCount());
  }
}
