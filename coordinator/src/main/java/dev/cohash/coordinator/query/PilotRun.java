package dev.cohash.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerLabel;
import dev.cohash.execution.ErrorTarget;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query on a few buckets first, to tell the nodes how much of the data it needs. They then
 * shed load where the intervals stay narrow. See journal/full-depth-slice.md.
 */
final class PilotRun {
  /** The median relative half-width up to which an answer is useful. */
  private static final double USEFUL_ERROR = 0.05;

  private static final int PARTITION_COUNT = 8;

  /** In a smaller partition, the fixed cost of a pilot exceeds that of its buckets. */
  private static final long MIN_PARTITION_ROW_COUNT = 1 << 24;

  /** With more competing queries, the nodes have time only for a sample of a pilot's size. */
  private static final int MAX_COMPETITOR_COUNT = 24;

  /** Executes the query on a fresh sample. */
  @FunctionalInterface
  interface Runner {
    Answer runSample(double samplePercent, Goal goal, long deadlineNanos);
  }

  private PilotRun() {}

  static boolean isWorthwhile(int competitorCount, long partitionRowCount) {
    return competitorCount > 0 && partitionRowCount >= MIN_PARTITION_ROW_COUNT;
  }

  /**
   * Returns the pilot's answer only if the second execution has none, or one from less data. Its
   * estimates never decide, so the pilot biases nothing.
   */
  static Answer runQuery(
      int competitorCount, int partitionCount, long deadlineNanos, Runner runner) {
    if (competitorCount > MAX_COMPETITOR_COUNT) {
      return runner.runSample(100, new Goal(false, 0, Goal.PILOT.maxShare()), deadlineNanos);
    }
    Answer pilot = runPilot(partitionCount, deadlineNanos, runner);
    if (pilot != null && requireNonNull(pilot.label()).isExact()) {
      return pilot;
    }
    try {
      Answer answer =
          runner.runSample(100, new Goal(false, predictUsefulShare(pilot), 1), deadlineNanos);
      return pilot != null && countBuckets(pilot) > countBuckets(answer) ? pilot : answer;
    } catch (SqlException error) {
      if (pilot == null || error.getSqlState() != SqlState.INSUFFICIENT_RESOURCES) {
        throw error;
      }
      return pilot;
    }
  }

  private static double countBuckets(Answer answer) {
    AnswerLabel label = requireNonNull(answer.label());
    return label.countedBucketCount() * label.resultSample().share();
  }

  private static @Nullable Answer runPilot(int partitionCount, long deadlineNanos, Runner runner) {
    try {
      return runner.runSample(
          Math.clamp(100.0 * PARTITION_COUNT / partitionCount, 2, 100),
          Goal.PILOT,
          QueryBudget.fromDeadline(deadlineNanos).getPilotEndNanos());
    } catch (SqlException error) {
      // The second execution repeats any error that is not due to the small sample.
      if (error.getSqlState() == SqlState.QUERY_CANCELED) {
        throw error;
      }
      return null;
    }
  }

  private static double predictUsefulShare(@Nullable Answer pilot) {
    if (pilot == null) {
      return 1;
    }
    AnswerLabel label = requireNonNull(pilot.label());
    double percent =
        100.0 * Math.max(1, countBuckets(pilot)) / Buckets.COUNT / label.totalPartitionCount();
    return pilot.medianError() == 0
        ? 0
        : ErrorTarget.predictPercent(percent, pilot.medianError(), USEFUL_ERROR) / 100;
  }
}
