package dev.cohash.execution.shuffle;

import static dev.cohash.common.query.QueryFutures.awaitResult;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.round.QueryScope;

/**
 * What all attempts to shuffle one planned query share.
 *
 * @param deadlineNanos the {@link System#nanoTime} value by which the answer must be ready
 * @param requiresExact whether the query has no other answer than an exact one
 */
public record ShuffleContext(
    QueryPlan plan,
    Catalog catalog,
    Manifest manifest,
    FragmentRunner runner,
    ExecutionContext execution,
    long deadlineNanos,
    boolean requiresExact) {
  /** A pilot takes at most the remaining time divided by this. */
  private static final int PILOT_TIME_DIVISOR = 5;

  ShuffleContext withDeadline(long newDeadlineNanos) {
    return new ShuffleContext(
        plan, catalog, manifest, runner, execution, newDeadlineNanos, requiresExact);
  }

  /** Returns the scope of {@code root}, a distributed plan that must be exact. */
  QueryScope createScope(PlanNode root) {
    return new QueryScope(root, plan.variables(), catalog, manifest, false);
  }

  /** Runs {@code fragment} on a few buckets of each large partition, and on the small ones. */
  FragmentResult runPilot(Fragment fragment) {
    return awaitResult(runner.runFragment(fragment.toPilot(), getPilotEndNanos()));
  }

  long getTimeNanos() {
    return runner.getTimeNanos();
  }

  long getPilotEndNanos() {
    long nowNanos = getTimeNanos();
    return nowNanos + (deadlineNanos - nowNanos) / PILOT_TIME_DIVISOR;
  }

  /** Returns the share of all buckets that {@code result} counts, but at least that of one. */
  double getCountedShare(FragmentResult result) {
    return Math.max(1, result.units().stream().mapToDouble(SamplingUnit::bucketCount).sum())
        / Buckets.COUNT
        / catalog.partitionCount();
  }

  static SqlException createTimeoutError(String reason) {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the exchanges of the query did not finish before the deadline, because " + reason,
        "Increase cohash.deadline, or retry later.");
  }
}
