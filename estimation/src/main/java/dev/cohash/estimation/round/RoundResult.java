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
 * @param isDiscarded whether an incomplete round left percentiles bounded by their histograms. The
 *     units are then those of the histograms, of which the label counts one bucket less.
 */
public record RoundResult(
    int roundNumber,
    boolean isPartitioned,
    FragmentResult result,
    Duration elapsedTime,
    int rowCount,
    double skippedDataShare,
    boolean isDiscarded) {}
