package dev.cohash.estimation.statistics;

import com.google.common.math.Stats;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.Clustering;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.ManifestProfile;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.ChiSquaredDistribution;

/**
 * Estimates the sizes of families from those of partitions. A hash places each family, so the
 * variance of the partitions' row counts is Σs²/Σs times their mean.
 */
record ClusteringEstimator(PartitionSample sample) {
  /** {@code totals} are counts, or sums of a stored column without negative values. */
  Clustering estimateClustering(List<SampledTotal> totals, int groupCount) {
    RowSource source = sample.getSource();
    double maxSize =
        Math.max(1, source.getMaxRowCount(sample.getMissingSummary(), Extent.ROOT_KEY));
    PartitionSummary overall = source.getProfile().getOverallSummary();
    boolean repeatsRows =
        source.getMaxRowCount(overall, Extent.TOTAL)
            > source.getRowCovariate().getRange(overall, Extent.TOTAL).high();
    if (totals.isEmpty() || repeatsRows) {
      return new Clustering(maxSize, maxSize, new double[groupCount], true);
    }
    boolean isMeasured = sample.hasWholeUnits();
    return new Clustering(
        maxSize,
        boundMeanSize(),
        isMeasured ? measureRelativeSizes(totals, groupCount) : computeShares(totals, groupCount),
        isMeasured);
  }

  /** Only the partitions without a larger family than the largest missing one represent those. */
  private double boundMeanSize() {
    double largestSize = getLargestFamily(sample.getRankedMissingSummary(1));
    Stats rowCounts = summarizeRowCounts(largestSize);
    if (rowCounts.count() < 2) {
      return Double.POSITIVE_INFINITY;
    }
    double degrees = (double) (rowCounts.count() - 1);
    double maxVariance =
        rowCounts.sampleVariance()
            * degrees
            / ChiSquaredDistribution.of(degrees)
                .inverseCumulativeProbability(BoundingContext.ERROR_RATE);
    UnitWeights weights = sample.getRowWeights();
    return maxVariance / rowCounts.mean()
        + largestSize * largestSize / (weights.sum() * weights.ratio());
  }

  /** The covariance of a total with its covariate x is the sum of x·y over its families. */
  private double[] measureRelativeSizes(List<SampledTotal> totals, int groupCount) {
    UnitWeights rows = sample.getRowWeights();
    double overallSize = rows.squares() / rows.sum() - rows.sum() / rows.unitCount();
    double[] sizes = new double[groupCount];
    int[] totalCounts = new int[groupCount];
    for (SampledTotal total : totals) {
      UnitWeights weights = sample.getWeights(total.getCovariate());
      double scale = rows.sum() / weights.sum() / overallSize;
      for (int group = 0; group < groupCount; group++) {
        if (total.getSquares(group) > 0) {
          double weightedMean = total.getCovariateProducts(group) / total.getScaledTotal(group);
          sizes[group] += scale * (weightedMean - weights.sum() / weights.unitCount());
          totalCounts[group]++;
        }
      }
    }
    Arrays.setAll(sizes, group -> sizes[group] / Math.max(1, totalCounts[group]));
    return sizes;
  }

  /** Returns the shares of the total that covers the least of its table. */
  private double[] computeShares(List<SampledTotal> totals, int groupCount) {
    return totals.stream()
        .map(total -> IntStream.range(0, groupCount).mapToDouble(total::getTableShare).toArray())
        .min(Comparator.comparingDouble(shares -> Arrays.stream(shares).sum()))
        .orElseThrow();
  }

  private Stats summarizeRowCounts(double maxFamilySize) {
    ManifestProfile profile = sample.getSource().getProfile();
    double[] rowCounts = profile.getDistribution(sample.getSource().getRowCovariate()).values();
    return Stats.of(
        IntStream.range(0, rowCounts.length)
            .filter(partition -> getLargestFamily(profile.getSummary(partition)) <= maxFamilySize)
            .mapToDouble(partition -> rowCounts[partition]));
  }

  private double getLargestFamily(PartitionSummary summary) {
    return sample.getSource().getRowCovariate().getRange(summary, Extent.ROOT_KEY).high();
  }
}
