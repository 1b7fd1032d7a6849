package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.manifest.Covariate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the counted units show about one SUM or COUNT of every group, against one covariate. */
final class SampledTotal {
  private final TotalBounds bounds;
  private final PartitionSample sample;
  private final Covariate covariate;
  private final UnitWeights weights;
  private final double[] totals;
  private final double[] outlierTotals;
  private final double[] squares;
  private final double[] covariateProducts;
  private final double[] maxMagnitudes;
  private final Range largestContribution;
  private double @Nullable [] dominantContributions;

  SampledTotal(
      Measure measure,
      Covariate covariate,
      TotalBounds bounds,
      GroupColumns groups,
      PartitionSample sample) {
    this.bounds = bounds;
    this.sample = sample;
    this.covariate = covariate;
    weights = sample.getWeights(covariate);
    totals = groups.readSums(measure.total());
    outlierTotals = groups.readSums(measure.outlierTotal());
    squares = groups.readSums(measure.squares());
    covariateProducts = groups.readSums(requireNonNull(measure.covariateProducts().get(covariate)));
    maxMagnitudes = groups.readSums(measure.maxMagnitude());
    largestContribution = bounds.sumLargestContributions(1);
  }

  TotalBounds getBounds() {
    return bounds;
  }

  Covariate getCovariate() {
    return covariate;
  }

  double getSeenTotal(int group) {
    return totals[group];
  }

  /** Returns the total of the units that stand for the missing ones. */
  double getScaledTotal(int group) {
    return totals[group] - outlierTotals[group];
  }

  double getSquares(int group) {
    return squares[group];
  }

  double getCovariateProducts(int group) {
    return covariateProducts[group];
  }

  /** Returns the ratio estimate. It is not clamped, so that its error is linear in the sample. */
  double getEstimate(int group) {
    return totals[group] + getScaledTotal(group) * weights.ratio();
  }

  double getResidualSquares(int group) {
    return weights.computeResidualSquares(
        getScaledTotal(group), squares[group], covariateProducts[group]);
  }

  /** Returns the range of a missing contribution that is as large as the largest seen one. */
  Range getStepRange(int group) {
    return limitContribution(getPeak(group));
  }

  /**
   * Returns the range of the contributions that skew the total. Their size Σv³/Σv² is at most the
   * peak, and at least both peak³/Σv² and Σv²/Σv. The geometric mean of these limits is used.
   */
  Range getSkewRange(int group) {
    double peak = getPeak(group);
    if (peak == 0) {
      return Range.ZERO;
    }
    double residualSquares = getResidualSquares(group);
    double minSize =
        Math.max(
            peak * peak * peak / residualSquares,
            residualSquares / Math.abs(getScaledTotal(group)));
    return limitContribution(Math.sqrt(peak * Math.min(peak, minSize)));
  }

  UnseenAllowance createAllowance(ScoreInterval interval) {
    return new UnseenAllowance(
        bounds, sample.getRowWeights(), totals.length, getDominantContributions(), interval);
  }

  /** Returns the total of a group of which no row was seen, given that it has rows. */
  Range getUnseenRange(@Nullable ScoreInterval interval) {
    if (interval == null || !sample.isRepresentative() || !sample.representsCutOffPartitions()) {
      return bounds.getHardRange();
    }
    // Of n seen contributions and an unseen one, the last is the largest once in n + 1 cases.
    double[] dominant = getDominantContributions();
    Range single =
        1.0 / (dominant.length + 1) < interval.getLevelWeight(0)
            ? limitContribution(dominant[dominant.length - 1])
            : largestContribution;
    return single
        .addRange(bounds.getUnrepresentedRange())
        .spanRange(createAllowance(interval).getLargestAmount())
        .intersectRange(bounds.getHardRange());
  }

  /**
   * Returns what the largest missing root key may add to one group, if it is as concentrated as the
   * largest seen contribution that dominates its group.
   */
  Range getConcentratedAmount() {
    double[] dominant = getDominantContributions();
    double size =
        dominant.length == 0
            ? 0
            : dominant[dominant.length - 1] * Math.max(1, bounds.getLargestMissingRatio());
    return bounds.getHardRange().intersectRange(new Range(-size, size)).spanRange(Range.ZERO);
  }

  /** Returns, in ascending order, the peaks that hold most of the variance of their groups. */
  private double[] getDominantContributions() {
    if (dominantContributions == null) {
      dominantContributions =
          IntStream.range(0, totals.length)
              .filter(this::hasDominantContribution)
              .mapToDouble(this::getPeak)
              .sorted()
              .toArray();
    }
    return dominantContributions;
  }

  /** Among a few units one often holds most of the variance, but does not double the mean. */
  private boolean hasDominantContribution(int group) {
    double peak = getPeak(group);
    return 2 * peak * peak > getResidualSquares(group)
        && peak * weights.unitCount() >= Math.abs(getScaledTotal(group));
  }

  /** Returns the largest residual of a unit, assuming that the covariate shrinks all equally. */
  double getPeak(int group) {
    if (!weights.hasResiduals()) {
      return maxMagnitudes[group];
    }
    double mean = Math.abs(getScaledTotal(group)) / weights.unitCount();
    double deviationSquares = squares[group] - mean * mean * weights.unitCount();
    double peak = Math.max(0, maxMagnitudes[group] - mean);
    double residualSquares = getResidualSquares(group);
    return residualSquares < deviationSquares
        ? peak * Math.sqrt(residualSquares / deviationSquares)
        : peak;
  }

  private Range limitContribution(double size) {
    return largestContribution.intersectRange(new Range(-size, size));
  }
}
