package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createIsNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RowType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes the rows and groups that only the missing partitions hold. */
public final class UnseenRowEstimator {
  private final PartitionSample sample;
  private final RowSource source;

  /** Null if only hard bounds are requested or possible. */
  private final @Nullable ScoreInterval interval;

  public UnseenRowEstimator(PartitionSample sample, BoundingContext context) {
    this.sample = sample;
    this.source = sample.getSource();
    this.interval =
        sample.isRepresentative() && sample.representsCutOffPartitions()
            ? ScoreInterval.createInterval(context)
            : null;
  }

  /** Returns the type of gathered rows, which are not scaled under hard bounds. */
  public RowType getRowType() {
    return interval == null ? RowType.BOUNDED : RowType.SAMPLE;
  }

  /** Describes the missing rows of a Gather that returned {@code seenCount} rows. */
  public UnseenRows describeRows(List<Variable> outputs, int seenCount) {
    // The rows that a split key had before its split are missing together, and precede its others.
    double largestFamily =
        interval == null || interval.isRare(sample.getRowWeights().getMissingShare())
            ? 0
            : source.getMaxRowCount(sample.getRankedMissingSummary(1), Extent.ROOT_KEY) - 1;
    double outlierCount =
        sample.getMissingOutliers().stream()
            .mapToDouble(outlier -> source.getMaxRowCount(outlier, Extent.ROOT_KEY))
            .sum();
    return new UnseenRows(
        describeValues(outputs, sample.getMissingSummary()),
        estimateFrequency(
            seenCount,
            boundClusterSize(seenCount),
            Math.max(
                outlierCount + Math.max(0, largestFamily),
                interval == null ? 0 : sample.countUnrepresentedRows(interval)),
            true),
        null);
  }

  /**
   * The same, for a Gather that returned each row of its units with the probability {@code share}.
   */
  public UnseenRows describeSampledRows(List<Variable> outputs, int seenCount, double share) {
    PartitionSummary all = source.getProfile().getOverallSummary();
    Map<Expression, Range> ranges = describeValues(outputs, all);
    double hardCount = source.getMaxRowCount(all, Extent.TOTAL);
    if (interval == null || share == 0) {
      return new UnseenRows(ranges, UnseenRows.Frequency.createLimited(hardCount), null);
    }
    // Only the missing units take rows in clusters, of which the sample has its share.
    double unitRatio = sample.getPooledRatio();
    double ratio = (1 + unitRatio) / share - 1;
    double clusterSize =
        1 + share * (boundClusterSize(seenCount / share) - 1) * unitRatio / (1 + unitRatio);
    // The largest rows are skipped as often as any, and no sampled row need resemble them.
    double outlierCount =
        describeRows(outputs, seenCount).frequency().outlierCount()
            + interval.countJointlyMissing(ratio / (1 + ratio));
    double maxCount = interval.computeCountLimit(seenCount, ratio, clusterSize) + outlierCount;
    return new UnseenRows(
        ranges,
        new UnseenRows.Frequency(
                maxCount, seenCount * ratio, ratio, outlierCount, clusterSize, true)
            .limitCount(hardCount),
        null);
  }

  /**
   * Returns the factor Σs²/Σs by which families of s rows raise the variance of {@code rowCount}
   * rows, if those are the largest families. It also covers the scaling of an included outlier.
   */
  private double boundClusterSize(double rowCount) {
    double squares = 0;
    double remainingCount = rowCount;
    // A rank that is a power of two stands for the ranks up to the next one.
    for (int rank = 1;
        remainingCount > 0 && rank <= source.getManifest().partitions().size() / 2;
        rank *= 2) {
      double size =
          Math.min(
              remainingCount,
              source.getMaxRowCount(source.getProfile().getRankedSummary(rank), Extent.ROOT_KEY));
      double count = Math.min(remainingCount, rank * size);
      squares += count * size;
      remainingCount -= count;
    }
    squares += remainingCount * Math.min(remainingCount, getRowsPerRootKey());
    return Math.max(1, squares / Math.max(1, rowCount));
  }

  /** The moments of groups do not show how many of them one family adds to. */
  private double getMaxFamilySize() {
    return Math.max(
        1, source.getMaxRowCount(source.getProfile().getOverallSummary(), Extent.ROOT_KEY));
  }

  private double getRowsPerRootKey() {
    return Math.max(1, source.getMaxRowCount(sample.getTypicalSummary(), Extent.ROOT_KEY));
  }

  /**
   * Describes the unseen groups of {@code aggregate}, which resemble the rarest of {@code seen}.
   */
  public UnseenRows describeGroups(
      PlanNode.Aggregate aggregate, Set<Expression> smoothExpressions, GroupEstimator seen) {
    int singletonCount = seen.countSingletons();
    Map<Expression, Range> ranges = describeValues(aggregate.keys(), sample.getMissingSummary());
    for (AggregateCall call : aggregate.calls()) {
      boolean isCount = call.function() == AggregateFunction.COUNT;
      boolean skipsRows =
          call.filter() != null
              || call.arguments().stream().anyMatch(source.getProperties()::isNullable);
      Range values =
          isCount
              ? new Range(1, 1)
              : source.getRange(call.arguments().getFirst(), sample.getMissingSummary());
      Range range = values;
      if ((isCount || call.function() == AggregateFunction.SUM) && !values.isEmpty()) {
        range =
            seen.findUnseenRange(call.output())
                .orElseGet(() -> boundUnseenTotal(TotalBounds.getBounds(call, sample)));
        if (isCount && !skipsRows) {
          // Only the manifest can prove that the group has exactly one row.
          double maxCount = TotalBounds.getBounds(call, sample).getHardRange().high();
          range = new Range(1, Math.max(Math.clamp(maxCount, 1, 2), range.high()));
        }
      }
      ranges.put(call.output(), range);
      ranges.put(createIsNull(call.output()), new Range(0, skipsRows && !isCount ? 1 : 0));
    }
    KnownFormulas formulas = new KnownFormulas(aggregate, source);
    smoothExpressions.forEach(expression -> ranges.put(expression, formulas.findRange(expression)));
    smoothExpressions.forEach(expression -> ranges.remove(expression, Range.UNBOUNDED));
    return new UnseenRows(
        ranges,
        estimateFrequency(
            singletonCount,
            boundClusterSize(singletonCount),
            sample.getMissingOutliers().size(),
            false),
        null);
  }

  /** Bounds a total of an unseen group without the evidence of the seen groups. */
  private Range boundUnseenTotal(TotalBounds bounds) {
    return interval == null
        ? bounds.getHardRange()
        : new UnseenAllowance(bounds, sample.getRowWeights(), 1, new double[0], interval)
            .getLargestAmount()
            .spanRange(bounds.sumLargestContributions(1))
            .intersectRange(bounds.getHardRange());
  }

  private Map<Expression, Range> describeValues(
      List<Variable> variables, PartitionSummary summary) {
    Map<Expression, Range> ranges = new HashMap<>();
    for (Variable variable : variables) {
      ranges.put(variable, source.getRange(variable, summary));
      ranges.put(
          createIsNull(variable),
          new Range(0, source.getProperties().isNullable(variable) ? 1 : 0));
    }
    return ranges;
  }

  private UnseenRows.Frequency estimateFrequency(
      int singletonCount, double clusterSize, double outlierCount, boolean isSample) {
    double hardCount =
        sample
            .getHardRange((summary, extent) -> new Range(0, source.getMaxRowCount(summary, extent)))
            .high();
    if (interval == null) {
      return UnseenRows.Frequency.createLimited(hardCount);
    }
    double ratio = isSample ? sample.getPooledRatio() : sample.getRowWeights().ratio();
    double unusualCount = outlierCount + sample.getCutOffCount();
    // A small ratio normally shows that a given family, and so its groups, are rarely missing.
    boolean understatesRisk =
        sample.getCutOffCount() > 0
            || (interval.isRare(ratio)
                && !interval.isRare(sample.getRowWeights().getMissingShare()));
    if (understatesRisk) {
      unusualCount = Math.max(unusualCount, sample.countUnrepresentedRows(interval));
    }
    double maxCount =
        interval.computeCountLimit(singletonCount, ratio, clusterSize)
            + Math.max(unusualCount, isSample ? 0 : sample.countUnrepresentedRows(interval));
    return new UnseenRows.Frequency(
            maxCount,
            singletonCount * ratio,
            ratio,
            unusualCount,
            isSample ? clusterSize : getMaxFamilySize(),
            isSample)
        .limitCount(hardCount);
  }
}
