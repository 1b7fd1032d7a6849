package dev.cohash.estimation.statistics;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.math.Quantiles;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.manifest.Covariate;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the counted units show about one SUM or COUNT of every group, against one covariate. */
final class SampledTotal {
  private final TotalBounds bounds;
  private final PartitionSample sample;
  private final Covariate covariate;
  private final UnitWeights weights;
  private final UnitWeights outlierWeights;
  private final double tableTotal;
  private final double[] totals;
  private final double[] outlierTotals;
  private final double[] outlierSquares;
  private final double[] squares;
  private final double[] covariateProducts;
  private final double[] maxMagnitudes;
  private final Range largestContribution;

  /** The groups whose total is not NULL, since no interval is judged against a NULL. */
  private final int valueCount;

  private final Supplier<Double> medianPeak = Suppliers.memoize(this::findMedianPeak);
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
    outlierWeights = sample.computeOutlierWeights(covariate);
    tableTotal = sample.getWeights(measure.covariate()).sum();
    totals = groups.readSums(measure.total());
    outlierTotals = groups.readSums(measure.outlierTotal());
    outlierSquares = groups.readSums(measure.outlierSquares());
    squares = groups.readSums(measure.squares());
    covariateProducts = groups.readSums(requireNonNull(measure.covariateProducts().get(covariate)));
    maxMagnitudes = groups.readSums(measure.maxMagnitude());
    valueCount =
        (int)
            Arrays.stream(groups.readValues(measure.total()))
                .filter(total -> !Double.isNaN(total))
                .count();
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

  /** Returns the share of a count, or of a sum of a stored column, in that of all counted rows. */
  double getTableShare(int group) {
    return getScaledTotal(group) / tableTotal;
  }

  /** Returns the magnitude of the largest contribution of a unit, relative to that of all units. */
  double getLargestShare(int group) {
    return maxMagnitudes[group] / Math.abs(getScaledTotal(group));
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

  /**
   * Returns {@link #getEstimate} with the missing outlier partitions scaled from the counted ones
   * instead of from the ordinary units. If effectively k of m counted units contribute, each
   * predicts the others with the weight (1 − 1/k)/(1 − 1/m), so a lone outlier is not repeated.
   */
  double getStratifiedEstimate(int group) {
    double total = outlierTotals[group];
    if (total == 0 || outlierWeights.ratio() == 0 || weights.sum() <= 0) {
      return getEstimate(group);
    }
    double weight =
        outlierWeights.unitCount() == 1
            ? 1.0 / totals.length
            : (1 - outlierSquares[group] / (total * total))
                / (1 - 1.0 / outlierWeights.unitCount());
    return getEstimate(group) + (weight > 0 ? weight * scaleOutlierExcess(group) : 0);
  }

  /**
   * Returns whether the total is so largely that of outlier partitions and the stratum that scaling
   * its few contributors cannot bias it.
   */
  boolean isMostlyUnscaled(int group) {
    return outlierTotals[group] != 0
        && Math.abs(getStratifiedEstimate(group) - totals[group])
            < SupportThresholds.MAX_RELATIVE_BIAS * Math.abs(outlierTotals[group]);
  }

  private double scaleOutlierExcess(int group) {
    return outlierWeights.ratio()
        * (outlierTotals[group] - getScaledTotal(group) * outlierWeights.sum() / weights.sum());
  }

  /**
   * Returns what the missing part of the stratum adds to {@link #getEstimate}, by its counted part.
   */
  Range getStratumDeviation(int group, ScoreInterval interval) {
    if (!outlierWeights.hasResiduals()) {
      return Range.UNBOUNDED;
    }
    double total = outlierTotals[group];
    int unitCount = outlierWeights.unitCount();
    // Without Σxy, x is taken to explain none of y, so that its own variance adds to that of y.
    double residualSquares =
        outlierWeights.computeResidualSquares(
            total, outlierSquares[group], total * outlierWeights.sum() / unitCount);
    double size =
        total == 0 ? 0 : Math.min(Math.sqrt(residualSquares), residualSquares / Math.abs(total));
    double margin =
        interval.computeMargin(
            outlierWeights.ratio(),
            residualSquares,
            outlierWeights.getDegrees(),
            size,
            Math.sqrt(residualSquares));
    return new Range(-margin, margin).addOffset(scaleOutlierExcess(group)).spanRange(Range.ZERO);
  }

  /**
   * Returns {@link #getEstimate} without each of the {@link UnitBlocks}, by block and then by
   * group. In it and in {@code blockTotals}, NaN stands for NULL.
   */
  double[][] estimateWithoutBlocks(double[][] blockTotals) {
    double[] shares = sample.computeBlockShares(covariate);
    double[][] estimates = new double[shares.length][totals.length];
    for (int group = 0; group < totals.length; group++) {
      int valueCount = outlierTotals[group] == 0 ? 0 : 1;
      for (double[] values : blockTotals) {
        valueCount += Double.isNaN(values[group]) ? 0 : 1;
      }
      for (int block = 0; block < shares.length; block++) {
        double deleted = blockTotals[block][group];
        boolean hasValue = !Double.isNaN(deleted);
        double rest = getScaledTotal(group) - (hasValue ? deleted : 0);
        double factor = shares[block] < 1 ? (1 + weights.ratio()) / (1 - shares[block]) : 0;
        estimates[block][group] =
            valueCount == (hasValue ? 1 : 0) ? Double.NaN : outlierTotals[group] + factor * rest;
      }
    }
    return estimates;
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
  Range getSkewRange(int group, ScoreInterval interval) {
    double peak = getPeak(group);
    if (peak == 0) {
      return getMinSkewRange(interval);
    }
    double residualSquares = getResidualSquares(group);
    double minSize =
        Math.max(
            peak * peak * peak / residualSquares,
            residualSquares / Math.abs(getScaledTotal(group)));
    return limitContribution(Math.sqrt(peak * Math.min(peak, minSize)))
        .spanRange(getMinSkewRange(interval));
  }

  /**
   * Returns the range of the contributions that the covariate has and the total lacks. They skew
   * the error downward if a filter rejects few rows. Their size is at least Σe² over their sum.
   */
  Range getRejectedRange(int group) {
    double rejectedSum = tableTotal - getScaledTotal(group);
    return rejectedSum > 0
        ? limitContribution(Math.min(rejectedSum, getResidualSquares(group) / rejectedSum))
            .scaleRange(-1)
        : Range.ZERO;
  }

  /**
   * A group may have lost all its ordinary contributions. {@link UnseenAllowance} covers that for a
   * random group, but a comparison selects this one, so it takes their size from the other groups.
   */
  private Range getMinSkewRange(ScoreInterval interval) {
    return interval.isSimultaneous() ? limitContribution(medianPeak.get()) : Range.ZERO;
  }

  private double findMedianPeak() {
    double[] peaks =
        IntStream.range(0, totals.length)
            .mapToDouble(this::getPeak)
            .filter(peak -> peak > 0)
            .toArray();
    return peaks.length == 0 ? 0 : Quantiles.median().computeInPlace(peaks);
  }

  UnseenAllowance createAllowance(ScoreInterval interval) {
    return new UnseenAllowance(
        bounds,
        sample.getRowWeights(),
        Math.max(1, valueCount),
        getDominantContributions(),
        interval);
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
    double marginPerSize = interval.computeMargin(weights.ratio(), 0, weights.getDegrees(), 1, 0);
    return single
        .addRange(bounds.getUnrepresentedRange(interval))
        .spanRange(createAllowance(interval).getLargestAmount())
        .spanRange(getMinSkewRange(interval).scaleRange(marginPerSize))
        .intersectRange(bounds.getHardRange());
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
