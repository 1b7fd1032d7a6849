package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The groups of an Aggregate over uncertain rows that its seen rows do not form. */
record UnseenGroups(PlanNode.Aggregate aggregate, BoundedPlan input, BoundingContext context) {
  /** Returns the groups that consist only of {@code rows}. */
  UnseenRows aggregateUnseenRows(UnseenRows rows) {
    Map<Expression, Range> ranges = new HashMap<>();
    aggregate.keys().forEach(key -> ranges.put(key, rows.getRange(key)));
    double count = Math.max(1, rows.frequency().maxCount());
    for (AggregateCall call : aggregate.calls()) {
      Expression argument = Reduction.getAggregatedValue(call.arguments(), call.filter());
      Range range = rows.getRange(argument);
      ranges.put(
          call.output(),
          switch (call.function()) {
            case COUNT -> new Range(0, count);
            case SUM -> range.isEmpty() ? range : range.spanRange(range.scaleRange(count));
            default -> range;
          });
      ranges.put(
          createIsNull(call.output()),
          call.function() == AggregateFunction.COUNT
              ? Range.ZERO
              : rows.getRange(createIsNull(argument)));
    }
    return new UnseenRows(ranges, rows.frequency().dropSample(), null);
  }

  /**
   * Returns the estimated keys that get bounds. A broadcast join needs exact keys to hash, so for
   * it each other value of the key is an unseen group.
   */
  List<Variable> listBoundedKeys() {
    return listEstimatedKeys().stream().filter(key -> !context.isBroadcastJoinKey(key)).toList();
  }

  /** Returns the uncertain keys that depend on an aggregate or a window function. */
  private List<Variable> listEstimatedKeys() {
    return aggregate.keys().stream()
        .filter(
            key ->
                input.isUncertain(key) && dependsOnAggregate(key, new PlanFacts(aggregate.input())))
        .toList();
  }

  private static boolean dependsOnAggregate(Expression value, PlanFacts facts) {
    return Expressions.getVariables(facts.inlineProjections(value)).stream()
        .anyMatch(
            variable -> {
              PlanNode node = facts.getDefiningNode(variable);
              return switch (node) {
                case PlanNode.Aggregate _, PlanNode.Window _ -> true;
                case PlanNode.Broadcast(PlanNode rows) ->
                    dependsOnAggregate(variable, new PlanFacts(rows));
                case PlanNode.UnionAll _, PlanNode.Expand _ ->
                    Plans.getBranchValues(node, node.getOutputs().indexOf(variable)).stream()
                        .anyMatch(branchValue -> dependsOnAggregate(branchValue, facts));
                default -> false;
              };
            });
  }

  /**
   * Describes the groups that the true keys of {@code keyedRows} may form, and their estimated keys
   * do not.
   */
  Optional<UnseenRows> describeRegroupedRows(PlanNode keyedRows, Expression hasCertainKeys) {
    PlanNode rows = Plans.createFilter(keyedRows, negatePredicate(hasCertainKeys));
    UnseenRows groups = UnseenRows.UNKNOWN.addRanges(boundCounts());
    if (context.canExecute()) {
      long rowCount = context.countRows(rows, Literal.TRUE);
      if (rowCount == 0) {
        return Optional.empty();
      }
      Map<Expression, Range> ranges =
          RangeEvaluator.measureRanges(
              input.replaceNode(rows).replaceUnseenRows(List.of()),
              List.copyOf(Plans.getReferencedVariables(aggregate)),
              context);
      groups =
          aggregateUnseenRows(
              new UnseenRows(ranges, UnseenRows.Frequency.createLimited((double) rowCount), null));
    }
    if (context.requiresHardBounds()
        || input.state().isWeighted()
        || !listBoundedKeys().equals(listEstimatedKeys())) {
      return Optional.of(groups);
    }
    // Unless these rows stand for the missing rows of a broadcast, the bounds of the seen groups
    // allow for them. A later aggregate also depends on the number of groups.
    double groupCount = 0;
    if (context.isAggregated(aggregate) && !listEstimatedKeys().isEmpty()) {
      groupCount =
          context.canExecute()
              ? (double) countMergedRows(keyedRows, hasCertainKeys)
              : Double.POSITIVE_INFINITY;
    }
    return Optional.of(groups.replaceFrequency(UnseenRows.Frequency.createLimited(groupCount)));
  }

  /** Counts the rows with uncertain keys, less one for each group that has no other kind of row. */
  private long countMergedRows(PlanNode keyedRows, Expression hasCertainKeys) {
    Variable isKnown = context.createVariable("is_known", DataType.BOOLEAN);
    PlanNode groups =
        new PlanNode.Aggregate(
            keyedRows,
            aggregate.keys(),
            List.of(AggregateCall.createCall(isKnown, AggregateFunction.MAX, hasCertainKeys)));
    return context.countRows(keyedRows, negatePredicate(hasCertainKeys))
        - context.countRows(groups, negatePredicate(isKnown));
  }

  /** A distinct count of listed values, such as the split keys, is at most their number. */
  double getMaxCount(AggregateCall count) {
    return count.distinct() && count.arguments().getFirst() instanceof Variable value
        ? context.getMaxGroupCount(aggregate.input(), List.of(value))
        : Double.POSITIVE_INFINITY;
  }

  private Map<Variable, Range> boundCounts() {
    Map<Variable, Range> ranges = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      if (call.function() == AggregateFunction.COUNT) {
        ranges.put(call.output(), new Range(0, getMaxCount(call)));
      }
    }
    return ranges;
  }

  /**
   * A branch of a UnionAll that is grouped by the same keys has one row per group, so a group that
   * has a seen row from that branch has no unseen one.
   */
  Map<UnseenRows, Expression> findExclusions() {
    IdentityHashMap<UnseenRows, Expression> exclusions = new IdentityHashMap<>();
    for (UnseenRows rows : input.unseenRows()) {
      UnseenRows.Branch branch = rows.branch();
      if (branch != null
          && aggregate.input() instanceof PlanNode.UnionAll union
          && !rows.frequency().isSample()) {
        PlanNode branchPlan = union.inputs().get(branch.index());
        List<Variable> branchKeys =
            aggregate.keys().stream()
                .map(key -> branchPlan.getOutputs().get(union.outputs().indexOf(key)))
                .toList();
        if (context.isUnique(branchPlan, branchKeys)) {
          // Only the true rows are unique, so one that may not belong excludes nothing.
          exclusions.put(
              rows,
              createAnd(
                  input.state().certain(), isEqual(branch.column(), createBigint(branch.index()))));
        }
      }
    }
    return exclusions;
  }
}
