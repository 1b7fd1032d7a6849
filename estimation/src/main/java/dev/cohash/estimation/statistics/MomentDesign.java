package dev.cohash.estimation.statistics;

import com.google.common.collect.Maps;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.AggregateCopies;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.source.BlockDeletions;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.GroupCountEstimator;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The choices, made before a round runs, that decide which moments the nodes compute.
 *
 * @param rowCovariate scales all totals of a smooth expression, so that their errors cancel
 * @param covariates for the totals that by themselves do not use {@code rowCovariate}
 * @param smoothExpressions need the products of each pair of their totals
 * @param conditionalTotals those to which only some rows of a group may contribute
 * @param unlimitedTotals those that keep the scale of the rows, even where the manifest limits them
 * @param hasBlocks whether each total is also computed by {@link UnitBlocks}
 * @param outliers the partitions whose totals are counted but not scaled
 * @param stratum those of {@code outliers} that are not scaled only because the sample includes
 *     them on purpose
 */
public record MomentDesign(
    Covariate rowCovariate,
    Map<Variable, Covariate> covariates,
    Set<Expression> smoothExpressions,
    Set<Variable> conditionalTotals,
    Set<Variable> unlimitedTotals,
    boolean hasBlocks,
    BitSet outliers,
    BitSet stratum) {
  /** With this many units, Student's quantile is within 5% of the normal one. */
  private static final int MIN_UNIT_COUNT = 32;

  /**
   * Chooses the moments of {@code aggregate}.
   *
   * @param totals the SUM and COUNT calls that add up over partitions, in terms of {@code source}
   * @param query the whole plan, whose expressions over the totals are linearized
   */
  public static MomentDesign designMoments(
      RowSource source, PlanNode.Aggregate aggregate, List<AggregateCall> totals, PlanNode query) {
    Set<Expression> smoothExpressions =
        findSmoothExpressions(aggregate, totals, query, SmoothFunction::combinesTotals);
    Map<Variable, Covariate> covariates = new HashMap<>();
    List<Expression> summands = new ArrayList<>();
    for (AggregateCall call : totals) {
      if (call.function() == AggregateFunction.SUM) {
        summands.add(call.arguments().getFirst());
        covariates.put(call.output(), source.getSumCovariate(summands.getLast()));
      } else if (call.distinct()) {
        covariates.put(call.output(), source.getDistinctCovariate(call.arguments().getFirst()));
      }
    }
    Set<Variable> conditionalTotals =
        totals.stream()
            .filter(call -> isConditional(call, source))
            .map(AggregateCall::output)
            .collect(Collectors.toSet());
    return new MomentDesign(
        source.getRowCovariate(),
        covariates,
        smoothExpressions,
        conditionalTotals,
        Set.of(),
        needsBlocks(source, aggregate, totals.size(), query),
        source.findOutliers(summands),
        new BitSet());
  }

  /**
   * Returns whether {@code query} may bound an Aggregate of the groups by variants of all of them.
   * The copies of a repeated subplan must have equal fragments, so this ignores which copy is
   * aggregated.
   */
  private static boolean needsBlocks(
      RowSource source, PlanNode.Aggregate aggregate, int totalCount, PlanNode query) {
    return !aggregate.keys().isEmpty()
        && hasOnlyTotals(aggregate, totalCount)
        && Plans.containsMatch(
            query,
            node ->
                node instanceof PlanNode.Aggregate outer
                    && !outer.calls().stream().allMatch(ExtremeCalls::isExtreme)
                    && readsGroups(outer.input()))
        && source.getProperties().getLocality(aggregate.keys()) instanceof Locality.Spanning
        && new GroupCountEstimator(source).estimateGroupCount(aggregate.keys())
            <= BlockDeletions.MAX_GROUP_COUNT;
  }

  /**
   * Returns whether each call of {@code aggregate} is determined by the keys, or is one of its
   * {@code totalCount} totals.
   */
  private static boolean hasOnlyTotals(PlanNode.Aggregate aggregate, int totalCount) {
    return aggregate.calls().stream()
            .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
            .count()
        == totalCount;
  }

  /** Variants pass neither through the nodes nor through an operator with branches. */
  private static boolean readsGroups(PlanNode node) {
    return switch (node) {
      case PlanNode.Gather _, PlanNode.UnionAll _, PlanNode.Expand _ -> false;
      case PlanNode.Aggregate _ -> true;
      default -> node.getInputs().stream().anyMatch(MomentDesign::readsGroups);
    };
  }

  static Set<Expression> findSmoothExpressions(
      PlanNode.Aggregate aggregate,
      List<AggregateCall> totals,
      PlanNode query,
      Predicate<Call> isSelected) {
    AggregateCopies copies = new AggregateCopies(aggregate, query);
    Set<Expression> expressions = new LinkedHashSet<>();
    for (PlanNode.Aggregate copy : copies.listCopies()) {
      Set<Variable> copiedTotals =
          IntStream.range(0, copy.calls().size())
              .filter(
                  index ->
                      totals.stream()
                          .anyMatch(
                              total ->
                                  total.output().equals(aggregate.calls().get(index).output())))
              .mapToObj(index -> copy.calls().get(index).output())
              .collect(Collectors.toSet());
      SmoothFunction.findSmoothExpressions(query, copiedTotals, isSelected)
          .forEach(expression -> expressions.add(copies.renameOutputs(expression, copy)));
    }
    return expressions;
  }

  private static boolean isConditional(AggregateCall total, RowSource source) {
    return total.filter() != null
        || (total.function() == AggregateFunction.SUM
            && mayBeZero(total.arguments().getFirst(), source))
        || total.arguments().stream().anyMatch(source.getProperties()::isNullable)
        || total.arguments().stream()
            .map(source.getFacts()::inlineProjections)
            .anyMatch(
                argument ->
                    Expressions.containsMatch(
                        argument, operand -> operand.type().equals(DataType.BOOLEAN)));
  }

  /** A column that is 0 in most rows has as few contributors as one that is NULL there. */
  private static boolean mayBeZero(Expression summand, RowSource source) {
    Range range = source.getRange(summand, source.getProfile().getOverallSummary());
    return range.low() <= 0 && range.high() >= 0 && range.getMagnitude() > 0;
  }

  /** Returns the number of units into which each of {@code partitionCount} should be divided. */
  public static int getMinUnitsPerPartition(int partitionCount) {
    return Math.ceilDiv(MIN_UNIT_COUNT, partitionCount);
  }

  /** Returns this design for groups that no variants will read. */
  public MomentDesign removeBlocks() {
    return new MomentDesign(
        rowCovariate,
        covariates,
        smoothExpressions,
        conditionalTotals,
        unlimitedTotals,
        false,
        outliers,
        stratum);
  }

  /** Returns this design with {@code totals} as its {@link #unlimitedTotals}. */
  public MomentDesign replaceUnlimitedTotals(Set<Variable> totals) {
    return new MomentDesign(
        rowCovariate,
        Map.copyOf(Maps.filterKeys(covariates, total -> !totals.contains(total))),
        smoothExpressions,
        conditionalTotals,
        totals,
        hasBlocks,
        outliers,
        stratum);
  }

  /** Returns this design for a sample that includes {@code partitions} on purpose. */
  public MomentDesign addStratum(BitSet partitions) {
    BitSet added = (BitSet) partitions.clone();
    added.andNot(outliers);
    BitSet unscaled = (BitSet) partitions.clone();
    unscaled.or(outliers);
    return new MomentDesign(
        rowCovariate,
        covariates,
        smoothExpressions,
        conditionalTotals,
        unlimitedTotals,
        hasBlocks,
        unscaled,
        added);
  }

  Covariate getCovariate(Variable total) {
    return covariates.getOrDefault(total, rowCovariate);
  }

  boolean isLinearized(Variable total) {
    return smoothExpressions.stream()
        .anyMatch(expression -> Expressions.getVariables(expression).contains(total));
  }
}
