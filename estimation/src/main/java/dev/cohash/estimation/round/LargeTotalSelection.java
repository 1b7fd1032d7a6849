package dev.cohash.estimation.round;

import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.manifest.RowSource;
import java.util.List;
import java.util.Optional;

/**
 * Recognizes a query that lists the groups of one Aggregate, and selects only those with large
 * totals. Such a selection favors the groups that lack little, and none that lacks much.
 *
 * @param source the input of {@code groups}
 * @param facts those of the whole query
 */
record LargeTotalSelection(PlanNode.Aggregate groups, RowSource source, PlanFacts facts) {
  /** Returns whether no operator of {@code node} selects a group because a total is small. */
  boolean prefersLargeTotals(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _, PlanNode.Sort _ -> prefersLargeTotals(node.getInputs().getFirst());
      case PlanNode.Limit(PlanNode.Sort sort, long offset, _) ->
          offset == 0
              && sort.keys().stream().allMatch(this::sortsLargeTotalsFirst)
              && prefersLargeTotals(sort);
      case PlanNode.Filter(PlanNode input, Expression predicate) ->
          Expressions.splitConjuncts(predicate).stream().allMatch(this::keepsLargeTotals)
              && prefersLargeTotals(input);
      case PlanNode.Join join ->
          join.type() == JoinType.INNER
              && Plans.getExpressions(join).stream().noneMatch(this::readsEstimate)
              && (isLookup(join.right())
                  ? prefersLargeTotals(join.left())
                  : isLookup(join.left()) && prefersLargeTotals(join.right()));
      default -> node.equals(groups);
    };
  }

  /** A total that is NULL because its rows are missing must not come first. */
  private boolean sortsLargeTotalsFirst(SortKey key) {
    return !readsEstimate(key.variable())
        || (key.descending()
            && findGrowingTotal(key.variable())
                .filter(total -> !key.nullsFirst() || !mayBeNull(total))
                .isPresent());
  }

  private boolean keepsLargeTotals(Expression conjunct) {
    return !readsEstimate(conjunct)
        || ConstantComparison.matchPredicate(conjunct)
            .filter(comparison -> comparison.isLowerBound() && !comparison.isUpperBound())
            .flatMap(comparison -> findGrowingTotal(comparison.operand()))
            .isPresent();
  }

  private Optional<AggregateCall> findGrowingTotal(Expression value) {
    Expression output = Expressions.stripLosslessCasts(facts.inlineProjections(value));
    return groups.calls().stream()
        .filter(call -> call.output().equals(output) && source.isGrowingTotal(call))
        .findFirst();
  }

  private boolean mayBeNull(AggregateCall total) {
    return total.function() == AggregateFunction.SUM
        && (total.filter() != null
            || source.getProperties().isNullable(total.arguments().getFirst()));
  }

  private boolean readsEstimate(Expression value) {
    List<Variable> estimates =
        groups.calls().stream()
            .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
            .map(AggregateCall::output)
            .toList();
    return Expressions.containsMatch(facts.inlineProjections(value), estimates::contains);
  }

  private boolean isLookup(PlanNode node) {
    return !Plans.containsMatch(
        node,
        operator ->
            operator instanceof PlanNode.Scan scan
                && !source.getCatalog().getTable(scan.tableId()).isReplicated());
  }
}
