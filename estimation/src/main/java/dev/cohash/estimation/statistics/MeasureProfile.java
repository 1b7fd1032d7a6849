package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.DoubleExpressions.ONE;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.ManifestProfile;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the manifest says about one SUM or COUNT in the missing partitions.
 *
 * @param rowRange the contribution of one row in a typical partition
 * @param typicalFamily the contribution of the largest family in a typical partition
 * @param largestFamily the same in any missing partition that is not an outlier
 * @param largeFamilies the same in each of {@link PartitionSample#getMissingLargeFamilies}
 * @param outlierRange the contribution of the missing enormous rows, and heavy keys that may be in
 *     one group
 * @param heavyKeyRange the contribution of the missing heavy keys that spread over the groups
 * @param hardRange the contribution of all missing partitions
 * @param cutOffRange the contribution of the partitions that were cut off
 */
record MeasureProfile(
    Range rowRange,
    Range typicalFamily,
    Range largestFamily,
    List<Range> largeFamilies,
    Range outlierRange,
    Range heavyKeyRange,
    Range hardRange,
    Range cutOffRange) {

  static MeasureProfile computeProfile(AggregateCall call, PartitionSample sample) {
    RowSource source = sample.getSource();
    boolean isCount = call.function() == AggregateFunction.COUNT;
    Expression argument = isCount ? ONE : call.arguments().getFirst();
    BiFunction<PartitionSummary, Extent, Range> rangeOfRows =
        (summary, extent) ->
            isCount && call.distinct()
                ? new Range(
                    0, source.getMaxDistinctCount(call.arguments().getFirst(), summary, extent))
                : source.getSumRange(argument, summary, extent);
    PartitionSummary typical = source.getProfile().getTypicalSummary();
    Range outlierRange = sumOutliers(sample.getMissingOutliers(), typical, rangeOfRows);
    // A count that ignores some rows is a sum of zeros and ones.
    boolean skipsRows =
        call.filter() != null
            || (isCount
                && !call.arguments().isEmpty()
                && source.getProperties().isNullable(call.arguments().getFirst()));
    Range rowRange = source.getRange(argument, typical);
    Range heavyKeyRange = Range.ZERO;
    for (PartitionSummary outlier : sample.getMissingHeavyKeys()) {
      heavyKeyRange = heavyKeyRange.addRange(rangeOfRows.apply(outlier, Extent.TOTAL));
      Range values = source.getRange(argument, outlier);
      if (values.getMagnitude() > ManifestProfile.OUTLIER_FACTOR * rowRange.getMagnitude()) {
        outlierRange = outlierRange.addRange(values.spanRange(Range.ZERO));
      }
    }
    Range recordedFamily = rangeOfRows.apply(typical, Extent.FAMILY);
    // A family is no smaller than a row. One that dominates its partition is not inflated at all.
    Range typicalFamily =
        recordedFamily
            .scaleRange(1 / source.getFamilyInflation())
            .spanRange(rowRange.intersectRange(recordedFamily));
    BiFunction<PartitionSummary, Double, Range> families =
        (summary, excessFactor) ->
            deflateFamily(
                rangeOfRows.apply(summary, Extent.FAMILY),
                recordedFamily,
                typicalFamily,
                excessFactor);
    return new MeasureProfile(
        skipsRows || rowRange.isEmpty() ? rowRange.spanRange(Range.ZERO) : rowRange,
        typicalFamily,
        families.apply(sample.getOrdinaryMissingSummary(), 2.0),
        // A quotient of two of these needs unbiased sizes, not upper bounds.
        sample.getMissingLargeFamilies().stream()
            .map(summary -> families.apply(summary, 1.0))
            .toList(),
        outlierRange,
        heavyKeyRange,
        sample.getHardRange(rangeOfRows),
        sample.hasCutOffPartitions()
            ? rangeOfRows.apply(sample.getCutOffSummary(), Extent.TOTAL)
            : Range.ZERO);
  }

  /**
   * Removes from {@code family} what the manifest added to every partition over many batches, but
   * keeps {@code excessFactor} times its excess over a typical one.
   */
  private static Range deflateFamily(
      Range family, Range recordedTypical, Range typical, double excessFactor) {
    if (!Double.isFinite(recordedTypical.getMagnitude())) {
      return family;
    }
    Range excess =
        new Range(
            Math.min(0, family.low() - recordedTypical.low()),
            Math.max(0, family.high() - recordedTypical.high()));
    return family.intersectRange(typical.addRange(excess.scaleRange(excessFactor)));
  }

  private static Range sumOutliers(
      List<PartitionSummary> outliers,
      PartitionSummary typical,
      BiFunction<PartitionSummary, Extent, Range> rangeOfRows) {
    Range sum = Range.ZERO;
    double ordinaryTotal =
        outliers.isEmpty() ? 0 : 2 * rangeOfRows.apply(typical, Extent.TOTAL).getMagnitude();
    for (PartitionSummary outlier : outliers) {
      // A partition may hold several heavy keys, which only its total reveals.
      Range total = rangeOfRows.apply(outlier, Extent.TOTAL);
      Range excess =
          new Range(
              Math.min(0, total.low() + ordinaryTotal), Math.max(0, total.high() - ordinaryTotal));
      boolean hasOneSign = total.low() == 0 || total.high() == 0;
      sum =
          sum.addRange(
              rangeOfRows
                  .apply(outlier, Extent.FAMILY)
                  .spanRange(hasOneSign ? excess : Range.ZERO));
    }
    return sum;
  }

  /** Returns the total of a group of which no row was seen, given that it has rows. */
  Range getUnseenRange(PartitionSample sample, @Nullable ScoreInterval interval) {
    return getUnseenRange(sample, interval, typicalFamily, largestFamily);
  }

  /** Like the other overload, with the given sizes of the contribution of one partition. */
  Range getUnseenRange(
      PartitionSample sample, @Nullable ScoreInterval interval, Range typical, Range largest) {
    if (interval == null || !sample.isRepresentative() || !sample.hasFewCutOffPartitions()) {
      return hardRange;
    }
    double contributionCount =
        Math.pow(interval.getLargeSampleQuantile(), 2) * sample.getRowRatio();
    return largest
        .addRange(typical.scaleRange(contributionCount))
        .addRange(outlierRange)
        .intersectRange(hardRange);
  }
}
