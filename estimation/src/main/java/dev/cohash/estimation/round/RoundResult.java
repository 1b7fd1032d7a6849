package dev.cohash.estimation.round;

import dev.cohash.common.query.FragmentResult;
import java.time.Duration;

/**
 * The outcome of one fragment.
 *
 * @param roundNumber starts at 1; fragments with the same number are independent of each other
 * @param isPartitioned false if the fragment read only replicated tables
 * @param rowCount the rows of the merged result
 * @param skippedDataShare the share of the data that was left out within the counted buckets
 * @param isDiscarded whether only a part of the result was used: a sample of its groups, or the
 *     histograms that the round failed to refine. The label then counts one bucket less.
 */
public record RoundResult(
    int roundNumber,
    boolean isPartitioned,
    FragmentResult result,
    Duration elapsedTime,
    int rowCount,
    double skippedDataShare,
    boolean isDiscarded) {}
