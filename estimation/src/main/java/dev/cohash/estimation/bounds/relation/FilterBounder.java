package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createAnd;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.estimation.bounds.value.Truth;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Bounds a Filter: a row stays while its predicate may be true. */
public final class FilterBounder {
  private FilterBounder() {}

  /**
   * Keeps the rows that may satisfy {@code predicate}.
   *
   * @param recordsSelection whether the share of the kept rows lowers the error rate
   */
  public static BoundedPlan boundFilter(
      BoundedPlan input, Expression predicate, boolean recordsSelection, BoundingContext context) {
    List<UnseenRows> unseenRows =
        input.unseenRows().stream().flatMap(rows -> rows.applyFilter(predicate).stream()).toList();
    Map<Boolean, List<Expression>> conjunctsByUncertainty =
        Expressions.splitConjuncts(predicate).stream()
            .collect(Collectors.partitioningBy(input::isUncertain));
    Expression uncertainPart = createAnd(requireNonNull(conjunctsByUncertainty.get(true)));
    PlanNode node =
        Plans.createFilter(
            input.node(), createAnd(requireNonNull(conjunctsByUncertainty.get(false))));
    if (uncertainPart.equals(Literal.TRUE)) {
      return input.replaceNode(node).replaceUnseenRows(unseenRows);
    }
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Truth truth =
        new ExpressionBounder(input, columns::bindExpression).boundPredicate(uncertainPart);
    RowState state =
        columns.bindState(
            input.state().restrictRows(truth.isEstimatedTrue(), truth.isCertainlyTrue()));
    BoundedPlan result =
        new BoundedPlan(columns.buildPlan(node), input.values(), state, unseenRows, input.order());
    if (recordsSelection && context.measuresSelection()) {
      result = context.materializePlan(result);
      // Even an interval that decides a row may have ignored the rare event by which it is
      // selected.
      context.recordSelection(
          context.countRows(result.node(), state.estimated()),
          context.countRows(result.node(), input.state().estimated()));
    }
    return result.replaceNode(Plans.createFilter(result.node(), truth.mayBeTrue()));
  }
}
