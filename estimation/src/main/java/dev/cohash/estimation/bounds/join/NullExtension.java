package dev.cohash.estimation.bounds.join;

import static dev.cohash.common.plan.Expressions.createNull;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.BoundedValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The NULLs of the unmatched rows of an outer join that is planned as the union of an inner and an
 * anti join. In a row that may match an unseen one, they stand for unseen values.
 *
 * @param input the rows of the anti join, with a variable for each NULL
 * @param assignments read those variables
 */
public record NullExtension(BoundedPlan input, List<Assignment> assignments) {

  /**
   * Changes nothing unless {@code project} extends an anti join. An Aggregate needs no such values,
   * since it allows for the unseen rows of the inner join.
   */
  public static NullExtension describeNulls(
      PlanNode.Project project, BoundedPlan input, BoundingContext context) {
    if (input.state().isCertain()
        || !isAntiJoin(project.input())
        || context.isAggregated(project)) {
      return new NullExtension(input, project.assignments());
    }
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(input.values());
    Expression mayMatch = negatePredicate(input.state().certain());
    List<Assignment> assignments =
        project.assignments().stream()
            .map(
                item ->
                    new Assignment(
                        item.output(), replaceNulls(item.expression(), mayMatch, values, context)))
            .toList();
    return new NullExtension(
        new BoundedPlan(input.node(), values, input.state(), input.unseenRows(), input.order()),
        assignments);
  }

  private static boolean isAntiJoin(PlanNode node) {
    return node instanceof PlanNode.Filter filter
        ? isAntiJoin(filter.input())
        : node instanceof PlanNode.Join join && join.type() == JoinType.ANTI;
  }

  /** Adds the variables that replace the NULLs of {@code expression} to {@code values}. */
  private static Expression replaceNulls(
      Expression expression,
      Expression mayMatch,
      Map<Expression, BoundedValue> values,
      BoundingContext context) {
    if (!(expression instanceof Literal literal && literal.value() == null)) {
      return Expressions.mapOperands(
          expression, operand -> replaceNulls(operand, mayMatch, values, context));
    }
    Variable variable = context.createVariable("unmatched", literal.type());
    BoundedValue any = BoundedValue.createUnbounded(createNull(literal.type()));
    values.put(
        variable,
        new BoundedValue(
            any.estimate(),
            keepWhere(mayMatch, any.low()),
            keepWhere(mayMatch, any.high()),
            Literal.TRUE,
            mayMatch));
    return variable;
  }
}
