package dev.cohash.execution.stage;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.FragmentSignature;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.HeldRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the equal fragments of one query one result, so that a subplan which the query repeats is
 * scanned once and has the same rows in each place.
 */
final class DeduplicatingRunner implements FragmentRunner {
  /** A run whose deadline is later by at most this share of the remaining time can be shared. */
  private static final double DEADLINE_TOLERANCE = 0.05;

  private record Run(
      FragmentSignature signature, long deadlineNanos, CompletableFuture<FragmentResult> result) {}

  private final FragmentRunner delegate;
  private final List<Run> runs = new ArrayList<>();

  DeduplicatingRunner(FragmentRunner delegate) {
    this.delegate = delegate;
  }

  @Override
  public long getTimeNanos() {
    return delegate.getTimeNanos();
  }

  @Override
  public void preferPartitions(BitSet partitions) {
    delegate.preferPartitions(partitions);
  }

  @Override
  public OptionalInt findSampleSize() {
    return delegate.findSampleSize();
  }

  @Override
  public void requirePartitions(BitSet partitions) {
    delegate.requirePartitions(partitions);
  }

  @Override
  public CompletableFuture<FragmentResult> runFragment(Fragment fragment, long deadlineNanos) {
    Run request =
        new Run(new FragmentSignature(fragment), deadlineNanos, new CompletableFuture<>());
    Run run = registerRun(request);
    @SuppressWarnings("ReferenceEquality") // An equal request may have been registered earlier.
    boolean isFirst = run == request;
    // A request of an earlier round cannot wait as long. It runs too, and the first result counts.
    if (isFirst
        || (!run.result().isDone()
            && run.deadlineNanos() - deadlineNanos
                > DEADLINE_TOLERANCE * (deadlineNanos - getTimeNanos()))) {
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
      if (run.signature().isEquivalentTo(request.signature())) {
        return run;
      }
    }
    runs.add(request);
    return request;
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
