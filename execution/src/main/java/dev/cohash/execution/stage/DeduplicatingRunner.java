package dev.cohash.execution.stage;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.HeldRows;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives the equal fragments of one query one result, so that a subplan which the query repeats is
 * scanned once and has the same rows in each place.
 */
final class DeduplicatingRunner implements FragmentRunner {
  /** A run whose deadline is later by at most this share of the remaining time can be shared. */
  private static final double DEADLINE_TOLERANCE = 0.05;

  private record Run(
      List<PlanNode> plans,
      List<Batch> inputs,
      List<Integer> rangeKeyIndexes,
      boolean isPilot,
      long deadlineNanos,
      CompletableFuture<FragmentResult> result) {}

  private final FragmentRunner delegate;
  private final List<Run> runs = new ArrayList<>();

  DeduplicatingRunner(FragmentRunner delegate) {
    this.delegate = delegate;
  }

  @Override
  public void preferPartitions(BitSet partitions) {
    delegate.preferPartitions(partitions);
  }

  @Override
  public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
    List<PlanNode> plans =
        Stream.concat(Stream.of(fragment.plan()), Stream.ofNullable(fragment.mergePlan()))
            .map(Plans::renumberVariables)
            .toList();
    Run request =
        new Run(
            plans,
            fragment.inputs(),
            fragment.rangeKeyIndexes(),
            fragment.isPilot(),
            deadlineNanos,
            new CompletableFuture<>());
    Run run = registerRun(request);
    @SuppressWarnings("ReferenceEquality") // An equal request may have been registered earlier.
    boolean isFirst = run == request;
    // A request of an earlier round cannot wait as long. It runs too, and the first result counts.
    if (isFirst
        || (!run.result().isDone()
            && run.deadlineNanos() - deadlineNanos
                > DEADLINE_TOLERANCE * (deadlineNanos - System.nanoTime()))) {
      var _ =
          delegate
              .runFragment(fragment, deadlineNanos)
              .handle(
                  (result, error) ->
                      error == null
                          ? run.result().complete(result)
                          : run.result().completeExceptionally(error));
    }
    return isFirst ? run.result() : run.result().thenApply(DeduplicatingRunner::clearCounters);
  }

  /** Returns {@code result}, or if some of its held rows were lost, its latest replacement. */
  static CompletableFuture<FragmentResult> followReplacements(FragmentResult result) {
    return Optional.ofNullable(result.heldRows())
        .flatMap(HeldRows::findReplacement)
        .map(replacement -> replacement.thenCompose(DeduplicatingRunner::followReplacements))
        .orElseGet(() -> CompletableFuture.completedFuture(result));
  }

  /** Returns the earlier run that equals {@code request}, or else adds and returns that. */
  private synchronized Run registerRun(Run request) {
    for (Run run : runs) {
      if (run.plans().equals(request.plans())
          && run.rangeKeyIndexes().equals(request.rangeKeyIndexes())
          && run.isPilot() == request.isPilot()
          && haveEqualRows(run.inputs(), request.inputs())) {
        return run;
      }
    }
    runs.add(request);
    return request;
  }

  private static boolean haveEqualRows(List<Batch> first, List<Batch> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(
                index -> Arrays.equals(first.get(index).toBytes(), second.get(index).toBytes()));
  }

  private static FragmentResult clearCounters(FragmentResult result) {
    return new FragmentResult(
        result.partialResults(),
        result.units(),
        result.missingPartitions(),
        0,
        0,
        result.heldRows());
  }
}
