package dev.cohash.estimation;

import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query.
 *
 * @param label null if the query reads no user table
 * @param rounds one entry per fragment that ran
 * @param relativeError the largest half-width of an interval relative to its estimate, or share of
 *     unseen rows; 0 if exact, and infinite if a row is uncertain
 * @param medianError the same for the median row, where an unseen row counts as infinitely wide
 */
public record Answer(
    List<ResultColumn> columns,
    ResultRows result,
    @Nullable AnswerLabel label,
    AnswerLayout layout,
    List<RoundStatistics> rounds,
    double relativeError,
    double medianError) {
  /** Returns {@code result} in memory. */
  public Batch rows() {
    return result.toBatch();
  }
}
