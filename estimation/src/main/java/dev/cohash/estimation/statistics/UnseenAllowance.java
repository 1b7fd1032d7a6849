package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.Range;
import java.util.Arrays;

/**
 * What contributions that the sample cannot have seen may add to one total of a group. With q
 * missing, n given root keys are all missing with probability qⁿ. If they make up k of G groups,
 * their <em>weight</em> qⁿ·k/G is the share of intervals that they can affect. For each weight of
 * {@link ScoreInterval#getLevelWeight}, this holds the largest amount with a greater weight.
 */
final class UnseenAllowance {
  private final Range[] amounts;

  /**
   * @param dominantContributions in ascending order, the seen contributions that dominate their
   *     groups. Each stands for {@code weights.ratio()} unseen ones in groups that show none.
   */
  UnseenAllowance(
      TotalBounds bounds,
      UnitWeights weights,
      int groupCount,
      double[] dominantContributions,
      ScoreInterval interval) {
    amounts = new Range[interval.getLevelCount()];
    Arrays.fill(amounts, Range.ZERO);
    Range unrepresented = bounds.getUnrepresentedRange(interval);
    // The amounts change slowly with the count, so larger counts are tried in larger steps.
    for (int count = 0; ; count += 1 + count / 8) {
      double probability = Math.pow(weights.getMissingShare(), count);
      if (!(probability > interval.getLevelWeight(0)) || count > Integer.MAX_VALUE / 4) {
        return;
      }
      Range largest = bounds.sumLargestContributions(count);
      Range sum = largest.addRange(unrepresented);
      for (int level = 0; level < amounts.length; level++) {
        double toleratedGroups =
            interval.getLevelWeight(level) * interval.countSharingGroups(groupCount);
        if (interval.getLevelWeight(level) >= probability) {
          break;
        }
        Range amount = sum.scaleRange(1 / (Math.floor(toleratedGroups / probability) + 1));
        double rank = Math.floor(toleratedGroups * count / weights.ratio());
        if (rank < dominantContributions.length) {
          double size =
              count * dominantContributions[dominantContributions.length - 1 - (int) rank];
          amount = amount.spanRange(largest.intersectRange(new Range(-size, size)));
        }
        amounts[level] = amounts[level].spanRange(amount);
      }
    }
  }

  Range getAmount(int level) {
    return amounts[level];
  }

  /** Returns the amount of the least weight, which contains all others. */
  Range getLargestAmount() {
    return amounts[0];
  }
}
