package dev.cohash.execution;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.estimation.Answer;
import dev.cohash.estimation.AnswerMode;
import java.util.function.LongSupplier;

/**
 * Implements {@code cohash.max_error}: answers from as few partitions as a precision needs. A pilot
 * sample shows how wide the intervals are. If they are too wide, a fresh sample of the size that
 * this predicts replaces it, so that the choice of the size cannot bias the new sample.
 *
 * @param maxError the largest acceptable half-width of an interval, relative to its estimate
 * @param maxPercent the largest sample to request
 * @param clock returns the time in nanoseconds
 */
public record ErrorTarget(
    double maxError, double maxPercent, int partitionCount, LongSupplier clock) {
  private static final double PILOT_PERCENT = 2.5;

  /** Fewer partitions predict the width too poorly. */
  private static final int MIN_PILOT_PARTITION_COUNT = 50;

  /** Aims below the target, since the width of the next sample is random too. */
  private static final double SAFETY_FACTOR = 0.85;

  /** A larger sample saves too little to risk a third execution. */
  private static final double MAX_USEFUL_SHARE = 0.75;

  /** Executes the query on a fresh sample. */
  @FunctionalInterface
  public interface SampleRunner {
    Answer runSample(double samplePercent, long deadlineNanos);
  }

  /** Returns the first answer that is precise enough, or else the most precise one in time. */
  public Answer runQuery(QueryPlan plan, AnswerMode mode, long deadlineNanos, SampleRunner runner) {
    double percent = Math.max(PILOT_PERCENT, 100.0 * MIN_PILOT_PARTITION_COUNT / partitionCount);
    Answer best = null;
    boolean maySample = QueryExecutor.allowsApproximation(plan, mode);
    // The pilot has a third of the time, and the second sample half of the rest.
    for (int remainingRunCount = maySample ? 3 : 1; ; remainingRunCount--) {
      boolean isLast = remainingRunCount == 1 || percent > MAX_USEFUL_SHARE * maxPercent;
      try {
        Answer answer =
            isLast
                ? runner.runSample(maxPercent, deadlineNanos)
                : runner.runSample(
                    percent,
                    new QueryBudget(clock.getAsLong(), deadlineNanos)
                        .getRunEndNanos(remainingRunCount));
        best = best == null || answer.relativeError() <= best.relativeError() ? answer : best;
        if (isLast || answer.relativeError() <= maxError) {
          return best;
        }
        percent = predictPercent(percent, answer.relativeError(), maxError);
      } catch (SqlException error) {
        if (error.getSqlState() != SqlState.INSUFFICIENT_RESOURCES || (isLast && best == null)) {
          throw error;
        }
        if (isLast) {
          return requireNonNull(best);
        }
        percent = maxPercent;
      }
    }
  }

  /**
   * Returns the sample that would reach {@code maxError}, given that {@code percent} had {@code
   * relativeError}. The squared width is proportional to the missing share per included share.
   */
  public static double predictPercent(double percent, double relativeError, double maxError) {
    double ratio = (100 / percent - 1) * Math.pow(SAFETY_FACTOR * maxError / relativeError, 2);
    return 100 / (1 + ratio);
  }
}
