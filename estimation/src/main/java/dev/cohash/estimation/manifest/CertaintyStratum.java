package dev.cohash.estimation.manifest;

import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Chooses the partitions with the largest families, which a planned sample includes in place of
 * random ones. The allowance for unseen families then depends only on the other partitions.
 *
 * @param familySizes by partition index, the size of its largest family in any common unit
 * @param sampleSize the partition count of the sample, including the stratum
 */
public record CertaintyStratum(double[] familySizes, int sampleSize) {
  /** The random part keeps three quarters of the sample, so its margins grow by at most a sixth. */
  private static final double MAX_SAMPLE_SHARE = 0.25;

  /** Returns no partition unless the allowance shrinks by more than the random part may. */
  public BitSet selectPartitions() {
    BitSet selected = new BitSet();
    if (sampleSize >= familySizes.length) {
      return selected;
    }
    int[] ranking =
        IntStream.range(0, familySizes.length)
            .boxed()
            .sorted(Comparator.comparingDouble(partition -> -familySizes[partition]))
            .mapToInt(Integer::intValue)
            .toArray();
    int bestCount = 0;
    double bestAllowance = (1 - MAX_SAMPLE_SHARE) * predictAllowance(ranking, 0);
    for (int count = (int) (MAX_SAMPLE_SHARE * sampleSize); count > 0; count /= 2) {
      double allowance = predictAllowance(ranking, count);
      if (allowance < bestAllowance) {
        bestAllowance = allowance;
        bestCount = count;
      }
    }
    Arrays.stream(ranking, 0, bestCount).forEach(selected::set);
    return selected;
  }

  /**
   * Sums the largest families outside a stratum of {@code count} that are too often all missing.
   */
  private double predictAllowance(int[] ranking, int count) {
    double missingShare = (double) (ranking.length - sampleSize) / (ranking.length - count);
    double allowance = 0;
    int familyCount = ScoreInterval.countJointlyMissing(missingShare, BoundingContext.ERROR_RATE);
    for (int index = 0;
        index < familyCount && count + index / missingShare < ranking.length;
        index++) {
      allowance += familySizes[ranking[count + (int) (index / missingShare)]];
    }
    return allowance;
  }
}
