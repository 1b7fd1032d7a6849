package dev.cohash.estimation.statistics;

import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.bounds.ValueEncoding;
import dev.cohash.estimation.manifest.Covariate;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates one SUM or COUNT for every seen group. */
final class TotalEstimator {
  /** With fewer partitions, residuals understate the variance too often. */
  private static final int MIN_PARTITIONS_FOR_RESIDUALS = 5;

  /** A missing family this many times the typical largest one is allowed for by itself. */
  private static final double LARGE_FAMILY_FACTOR = 3;

  /** The tail of an ordinary distribution reaches this many times the typical largest family. */
  private static final double ORDINARY_FAMILY_FACTOR = 5;

  /** This many contributions to a group show how large one can be. */
  private static final double CONCLUSIVE_CONTRIBUTION_COUNT = 100;

  /** Below this share of unexplained squares, the covariate nearly determines the total. */
  private static final double NEGLIGIBLE_RESIDUAL_SHARE = 0.01;

  /** A group in at most this many partitions is rare. */
  private static final int MAX_RARE_SUPPORT = 3;

  /** The largest of this many contributions exceeds a further one 97.5% of the time. */
  private static final int MIN_POOLED_GROUPS = 40;

  /** The standard deviations by which a cut-off partition may exceed the mean. */
  private static final double CUT_OFF_DEVIATIONS = 4;

  private final PartitionSample sample;
  private final MeasureProfile profile;
  private final PartitionSample.Weights weights;
  private final double[] supports;
  private final double[] totals;
  private final double[] outlierTotals;
  private final double[] squares;
  private final double[] covariateProducts;
  private final double[] maxMagnitudes;
  private final double grandTotal;

  /** The share of a partition's covariate that a typical and the largest missing family hold. */
  private final double typicalFamilyShare;

  private final double largestFamilyShare;

  /** The size of an unseen contribution to a rare group, and the largest that is plausible. */
  private final Range typicalContribution;

  private final Range largestContribution;

  /**
   * @param supports for each group, the number of partitions in which it was seen
   */
  TotalEstimator(
      Measure measure,
      MeasureProfile profile,
      GroupColumns groups,
      double[] supports,
      PartitionSample sample) {
    this.sample = sample;
    this.profile = profile;
    this.supports = supports;
    weights = sample.getWeights(measure.covariate());
    totals = groups.readSums(measure.total());
    outlierTotals = groups.readSums(measure.outlierTotal());
    squares = groups.readSums(measure.squares());
    covariateProducts = groups.readSums(measure.covariateProducts());
    maxMagnitudes = groups.readSums(measure.maxMagnitude());
    grandTotal = Arrays.stream(totals).map(Math::abs).sum();
    // For a column sum, the profile's families are of the covariate itself and need no other limit.
    boolean countsRows = measure.covariate().columnIndex() == Covariate.ROW_COUNT;
    typicalFamilyShare =
        countsRows
            ? Math.min(
                1, sample.getFamilyShare(sample.getSource().getProfile().getTypicalSummary()))
            : 1;
    largestFamilyShare =
        countsRows
            ? Math.min(
                LARGE_FAMILY_FACTOR, sample.getFamilyShare(sample.getOrdinaryMissingSummary()))
            : LARGE_FAMILY_FACTOR;
    int[] rareGroups =
        IntStream.range(0, totals.length)
            .filter(group -> supports[group] <= MAX_RARE_SUPPORT && squares[group] > 0)
            .toArray();
    double typical = Double.POSITIVE_INFINITY;
    double largest = Double.POSITIVE_INFINITY;
    if (rareGroups.length >= MIN_POOLED_GROUPS) {
      // Unseen contributions to rare groups resemble the seen ones. Larger ones weigh more.
      typical =
          Arrays.stream(rareGroups).mapToDouble(group -> squares[group]).sum()
              / Arrays.stream(rareGroups)
                  .mapToDouble(
                      group -> Math.max(maxMagnitudes[group], Math.abs(getScaledTotal(group))))
                  .sum();
      largest =
          Arrays.stream(rareGroups).mapToDouble(group -> maxMagnitudes[group]).max().orElseThrow();
    }
    typicalContribution = profile.typicalFamily().intersectRange(new Range(-typical, typical));
    largestContribution = profile.largestFamily().intersectRange(new Range(-largest, largest));
  }

  /** Returns the total of a group of which no row was seen, given that it has rows. */
  Range getUnseenRange(@Nullable ScoreInterval interval) {
    return profile.getUnseenRange(sample, interval, typicalContribution, largestContribution);
  }

  MeasureProfile getProfile() {
    return profile;
  }

  PartitionSample.Weights getWeights() {
    return weights;
  }

  /** Returns the total of the partitions that stand for the missing ones. */
  double getScaledTotal(int group) {
    return totals[group] - outlierTotals[group];
  }

  double getSquares(int group) {
    return squares[group];
  }

  double getCovariateProducts(int group) {
    return covariateProducts[group];
  }

  /** Returns the estimate before the manifest limits it, whose error is linear in the sample. */
  double getUnclampedEstimate(int group) {
    return totals[group] + getScaledTotal(group) * (weights.ratio() + weights.cutOffRatio());
  }

  double getEstimate(int group) {
    double missingTotal = getScaledTotal(group) * (weights.ratio() + weights.cutOffRatio());
    return Double.isFinite(missingTotal)
        ? totals[group]
            + Math.clamp(missingTotal, profile.hardRange().low(), profile.hardRange().high())
        : totals[group];
  }

  /** Returns Kish's effective number of partitions that contribute to the group. */
  double getEffectiveCount(int group) {
    if (squares[group] == 0) {
      return 0;
    }
    double total = getScaledTotal(group);
    return Math.max(
        total * total / squares[group],
        squares[group] / (maxMagnitudes[group] * maxMagnitudes[group]));
  }

  /** Returns roughly how many partitions contribute; the effective count understates that. */
  double getContributorCount(int group) {
    return Math.min(supports[group], 3 * getEffectiveCount(group));
  }

  /** Returns the interval of the total, or its hard bounds if {@code interval} is null. */
  Range computeInterval(int group, @Nullable ScoreInterval interval) {
    Range hard = profile.hardRange().addOffset(totals[group]);
    if (interval == null || !sample.isRepresentative() || weights.sum() <= 0) {
      return hard;
    }
    if (supports[group] == 0) {
      return getUnseenRange(interval);
    }
    double estimate = getEstimate(group);
    Range margins = interval.computeMargins(weights.ratio(), collectEvidence(group));
    if (lacksLargeFamily(interval)) {
      margins = allowForLargeFamilies(group, margins, interval);
    }
    Range bounds = margins.addRange(getAllowance(group)).addOffset(estimate);
    // Only the hard bounds may have no width.
    double resolution = ValueEncoding.getMinimumMargin(estimate);
    return bounds
        .spanRange(new Range(estimate - resolution, estimate + resolution))
        .intersectRange(hard);
  }

  /** Returns what the rows that are not missing at random may add to the estimate. */
  Range getAllowance(int group) {
    return profile
        .outlierRange()
        .addRange(getHeavyKeyAllowance(group))
        .addRange(getCutOffAllowance(group));
  }

  /**
   * The estimate gives a group its proportional share of the heavy keys; it may have none or more.
   */
  private Range getHeavyKeyAllowance(int group) {
    Range hard = profile.heavyKeyRange();
    double absoluteTotal =
        hard.low() < 0 && hard.high() > 0
            ? Math.sqrt(supports[group] * squares[group])
            : Math.abs(getScaledTotal(group));
    HeavyKeyShares shares = weights.heavyKeys();
    double total = getScaledTotal(group);
    double deviation = shares.measureDeviation(total, outlierTotals[group]);
    double minRatio = shares.getMinRatio(deviation);
    Range uncertain =
        new Range(-absoluteTotal, absoluteTotal)
            .scaleRange(shares.getMaxRatio(deviation) - minRatio)
            .intersectRange(hard);
    return uncertain
        .addOffset((minRatio - shares.getExpectedRatio()) * total)
        .spanRange(Range.ZERO);
  }

  private Range getCutOffAllowance(int group) {
    if (!sample.hasCutOffPartitions()) {
      return Range.ZERO;
    }
    Range cutOff = profile.cutOffRange();
    if (sample.hasFewCutOffPartitions()) {
      // The rows of a group delay a partition only as far as they are a large part of its work.
      double partitionCount = weights.partitionCount();
      double share = grandTotal == 0 ? 1 : Math.abs(totals[group]) / grandTotal;
      double largest =
          Math.abs(getScaledTotal(group)) / partitionCount
              + CUT_OFF_DEVIATIONS * Math.sqrt(getResidualSquares(group) / partitionCount)
              + share * (2 * maxMagnitudes[group] + profile.largestFamily().getMagnitude());
      cutOff =
          cutOff.intersectRange(new Range(-largest, largest).scaleRange(sample.getCutOffCount()));
    }
    return cutOff.addOffset(-weights.cutOffRatio() * getScaledTotal(group)).spanRange(Range.ZERO);
  }

  private double getResidualSquares(int group) {
    return computeResidualSquares(
        weights, getScaledTotal(group), squares[group], covariateProducts[group]);
  }

  /** Returns the sum of the squared residuals of y around its ratio to the covariate. */
  static double computeResidualSquares(
      PartitionSample.Weights weights, double total, double squares, double covariateProducts) {
    int partitionCount = weights.partitionCount();
    if (partitionCount < MIN_PARTITIONS_FOR_RESIDUALS) {
      return squares;
    }
    double slope = total / weights.sum();
    double residualSquares =
        squares - 2 * slope * covariateProducts + slope * slope * weights.squares();
    return Math.max(residualSquares, squares * 1e-15) * partitionCount / (partitionCount - 1);
  }

  private ScoreInterval.Evidence collectEvidence(int group) {
    double partitionCount = weights.partitionCount();
    double residualSquares = getResidualSquares(group);
    double effectiveCount = Math.max(1, getEffectiveCount(group));
    double mean = getScaledTotal(group) / partitionCount;
    double spread = Math.sqrt(residualSquares / partitionCount);
    double rawSpread = Math.sqrt(Math.max(0, squares[group] / partitionCount - mean * mean));
    double unexplainedShare = rawSpread > spread ? spread / rawSpread : 1;

    // The largest seen contribution, less what the covariate explains.
    double outward = (maxMagnitudes[group] - Math.abs(mean)) * unexplainedShare;
    // Values that cannot cross zero are skewed toward it by at most mean − variance / mean.
    double maxInward =
        mean == 0 ? 0 : Math.max(0, Math.abs(mean) - rawSpread * rawSpread / Math.abs(mean));
    double inward = Math.min(maxInward, 2 * spread) * unexplainedShare;
    Range family = profile.typicalFamily();
    Range jumps =
        new Range(-(family.low() < 0 ? outward : inward), family.high() > 0 ? outward : inward);
    // The largest of many contributions overstates their skewness, and more so the more there are.
    if (outward > 0) {
      jumps = jumps.scaleRange(Math.min(1, Math.sqrt(outward / Math.sqrt(residualSquares))));
    }
    // A few contributions say little about the size of the next, so the manifest supplies a prior.
    jumps = jumps.spanRange(getPrior(group).scaleRange(1 / effectiveCount));
    double step = Math.sqrt(residualSquares / effectiveCount);
    if (residualSquares < NEGLIGIBLE_RESIDUAL_SHARE * squares[group]) {
      // The rare event is then a family that the query leaves out.
      double omitted = Math.min(family.getMagnitude(), typicalFamilyShare * Math.abs(mean));
      jumps = jumps.spanRange(new Range(-omitted, omitted));
      // Half a step is added to each margin, and must hold the largest such family.
      double largestOmitted =
          Math.min(profile.largestFamily().getMagnitude(), largestFamilyShare * Math.abs(mean));
      step = Math.max(step, 2 * Math.max(omitted, largestOmitted));
    }
    return new ScoreInterval.Evidence(
        residualSquares, partitionCount - 1, getContributorCount(group), jumps, step);
  }

  /** Returns the size of one unseen contribution, according to other groups or the manifest. */
  private Range getPrior(int group) {
    Range family = typicalContribution;
    double fallback = 10 * maxMagnitudes[group];
    return Double.isFinite(family.getMagnitude()) || fallback == 0
        ? family
        : family.intersectRange(new Range(-fallback, fallback));
  }

  /** A group that holds an exceptional family may hold an ordinary large one too. */
  private Range allowForLargeFamilies(int group, Range margins, ScoreInterval interval) {
    Range largest =
        profile
            .largestFamily()
            .scaleRange(getFamilyPart(group, profile.largestFamily()))
            .intersectRange(largestContribution);
    Range ordinary = profile.typicalFamily().scaleRange(ORDINARY_FAMILY_FACTOR);
    double probability = weights.getMissingShare();
    Range ordinaryMargins =
        largest.getMagnitude() > 2 * ordinary.getMagnitude()
                && !interval.isRare(probability * probability)
            ? interval.allowForEvent(margins, ordinary, probability)
            : margins;
    return interval.allowForEvent(ordinaryMargins, largest, probability);
  }

  /** Returns whether a missing family that is no outlier could by itself exceed a margin. */
  boolean lacksLargeFamily(ScoreInterval interval) {
    return sample.groupsFamilies()
        && !interval.isRare(weights.getMissingShare())
        && profile.largestFamily().getMagnitude()
            > LARGE_FAMILY_FACTOR * profile.typicalFamily().getMagnitude();
  }

  /**
   * Returns the part of {@code family} that the group may take: all of it, unless many
   * contributions to it or to other rare groups show that they take only a small part of each.
   */
  double getFamilyPart(int group, Range family) {
    double uncertainty =
        Math.pow(
            Math.max(1, CONCLUSIVE_CONTRIBUTION_COUNT / Math.max(1, getEffectiveCount(group))), 2);
    double ownPart = uncertainty * maxMagnitudes[group] / profile.typicalFamily().getMagnitude();
    double pooledPart = largestContribution.getMagnitude() / family.getMagnitude();
    // A quotient of zeros or infinities is no evidence.
    return Math.min(ownPart < 1 ? ownPart : 1, pooledPart < 1 ? pooledPart : 1);
  }
}
