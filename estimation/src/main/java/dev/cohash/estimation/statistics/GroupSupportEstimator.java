package dev.cohash.estimation.statistics;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.types.GroupSupport;
import dev.cohash.estimation.types.RowType;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Derives the {@link GroupSupport} of an Aggregate from the number of units that have each group.
 */
public final class GroupSupportEstimator {
  /** With fewer units, the relative error of a group's total exceeds a third. */
  static final int MIN_DENSE_SUPPORT = 9;

  /** The most unseen groups that are expected of {@link RowType#COMPLETE}. */
  private static final double MAX_NEGLIGIBLE_COUNT = 0.1;

  /** The most unseen groups per seen one that are expected of {@link RowType#MOST_GROUPS}. */
  public static final double MAX_UNSEEN_SHARE = 0.02;

  private static final double MAX_ROUNDING_BIAS = 0.03;

  private final AggregateDecomposition decomposition;
  private final PartitionSample sample;
  private final GroupColumns groups;
  private final double[] supports;
  private final UnseenValues unseenGroups;

  public GroupSupportEstimator(
      AggregateDecomposition decomposition,
      PlanNode mergedRows,
      PartitionSample sample,
      BoundingContext context) {
    this.decomposition = decomposition;
    this.sample = sample;
    PlanNode rows = decomposition.readGroupRows(mergedRows);
    groups = new GroupColumns(rows.getOutputs(), context.executePlan(rows));
    supports = groups.readSums(decomposition.getPartial(decomposition.getSupport()));
    unseenGroups = new UnseenValues(countGroups(1), countGroups(2), sample);
  }

  /** Returns the seen groups, which start with their keys. */
  public Batch getGroups() {
    return groups.rows();
  }

  /** Returns the true groups per seen group, unless the estimate of that may be biased. */
  public OptionalDouble estimateGroupWeight() {
    return supports.length > 0
            && sample.isRepresentative()
            && classifyRows() != RowType.COMPLETE
            && unseenGroups.hasSmallBias(supports.length, Double.POSITIVE_INFINITY)
        ? OptionalDouble.of(1 + unseenGroups.estimateCount() / supports.length)
        : OptionalDouble.empty();
  }

  public RowType classifyRows() {
    double unseenCount = unseenGroups.estimateMaxCount();
    if (supports.length == 0
        || unseenCount > Math.max(MAX_NEGLIGIBLE_COUNT, MAX_UNSEEN_SHARE * supports.length)) {
      return RowType.SEEN_GROUPS;
    }
    return unseenCount > MAX_NEGLIGIBLE_COUNT ? RowType.MOST_GROUPS : RowType.COMPLETE;
  }

  /** {@code origins} returns the call of the query whose estimate reads a call. */
  public GroupSupport describeSupport(RowType rows, UnaryOperator<AggregateCall> origins) {
    Set<Variable> totals = new HashSet<>();
    Set<Variable> sparseTotals = new HashSet<>();
    Set<Variable> zeroTotals = new HashSet<>();
    Set<Variable> roundedTotals = new HashSet<>();
    Set<Variable> distinctCounts = new HashSet<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      Optional<Measure> measure = decomposition.findMeasure(call.output());
      if (measure.isPresent() || ValueSetEstimator.countsSplitKeys(call, sample)) {
        totals.add(call.output());
        measure
            .map(this::countContributors)
            .filter(this::isSparse)
            .ifPresent(_ -> sparseTotals.add(call.output()));
        measure.filter(this::hasZeroTotal).ifPresent(_ -> zeroTotals.add(call.output()));
        measure
            .filter(this::hasRoundingBias)
            .ifPresent(_ -> roundedTotals.add(origins.apply(call).output()));
      } else if (call.function() == AggregateFunction.COUNT) {
        distinctCounts.add(call.output());
      }
    }
    return new GroupSupport(
        rows, isSparse(supports), totals, sparseTotals, zeroTotals, roundedTotals, distinctCounts);
  }

  /** If little is missing, even the estimates from one unit are mostly right. */
  private boolean isSparse(double[] unitCounts) {
    return sample.getRowWeights().getMissingShare() > MAX_UNSEEN_SHARE
        && Arrays.stream(unitCounts).anyMatch(count -> !(count >= MIN_DENSE_SUPPORT));
  }

  /** Returns the effective number of units in each total, (Σy)²/Σy². */
  private double[] countContributors(Measure measure) {
    double[] counts = groups.readSums(decomposition.getPartial(measure.total()));
    double[] squares = groups.readSums(decomposition.getPartial(measure.squares()));
    Arrays.setAll(counts, group -> counts[group] * counts[group] / squares[group]);
    return counts;
  }

  private boolean hasZeroTotal(Measure measure) {
    return measure.contributingUnitCount() != null
        && Arrays.stream(groups.readValues(decomposition.getPartial(measure.total())))
            .anyMatch(total -> total == 0);
  }

  private int countGroups(int unitCount) {
    return (int) Arrays.stream(supports).filter(support -> support == unitCount).count();
  }

  /** With 70% of the data, every count of 1 is scaled to 1.43, and rounded to 1 again. */
  private boolean hasRoundingBias(Measure measure) {
    if (!measure.total().type().hasLongEncoding() || measure.total().type().scale() > 0) {
      return false;
    }
    double factor = 1 + sample.getWeights(measure.covariate()).ratio();
    double sum = 0;
    double error = 0;
    for (double total : groups.readSums(decomposition.getPartial(measure.total()))) {
      double scaled = Math.abs(factor * total);
      sum += scaled;
      error += Math.rint(scaled) - scaled;
    }
    return Math.abs(error) > MAX_ROUNDING_BIAS * sum;
  }
}
