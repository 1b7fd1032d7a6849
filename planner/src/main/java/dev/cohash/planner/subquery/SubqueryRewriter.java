package dev.cohash.planner.subquery;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.rewrite.ExpressionSimplifier;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Replaces every subquery and lateral reference by joins, innermost first. While an inner level is
 * rewritten, the variables of levels further out are constants, so any depth of correlation works.
 */
public final class SubqueryRewriter {
  private final PlannerContext context;

  private SubqueryRewriter(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode rewriteSubqueries(PlanNode plan, PlannerContext context) {
    return new SubqueryRewriter(context).rewritePlan(plan);
  }

  static boolean containsSubquery(Expression expression) {
    return Expressions.containsMatch(expression, Subquery.class::isInstance);
  }

  private PlanNode rewritePlan(PlanNode plan) {
    return Plans.transformBottomUp(plan, this::rewriteNode);
  }

  private PlanNode rewriteNode(PlanNode original) {
    PlanNode node = Plans.mapExpressions(original, this::rewriteNestedPlans);
    if (node instanceof PlanNode.Join join) {
      return Plans.selectOutputs(rewriteJoin(join), node.getOutputs());
    }
    if (Plans.getExpressions(node).stream().noneMatch(SubqueryRewriter::containsSubquery)) {
      return node;
    }
    if (node instanceof PlanNode.Filter filter) {
      return rewriteFilter(filter.input(), filter.predicate());
    }
    SubqueryJoiner joiner = new SubqueryJoiner(node.getInputs().getFirst(), context);
    PlanNode rewritten = Plans.mapExpressions(node, joiner::replaceSubqueries);
    return Plans.selectOutputs(
        rewritten.replaceInputs(List.of(joiner.getPlan())), node.getOutputs());
  }

  private Expression rewriteNestedPlans(Expression expression) {
    return Expressions.mapSubqueryPlans(
        ExpressionSimplifier.simplifyExpression(expression), this::rewritePlan);
  }

  private PlanNode rewriteFilter(PlanNode input, Expression predicate) {
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    Expression plainPredicate =
        Expressions.createAnd(conjuncts.stream().filter(item -> !containsSubquery(item)).toList());
    SubqueryJoiner joiner = new SubqueryJoiner(Plans.createFilter(input, plainPredicate), context);
    conjuncts.stream().filter(SubqueryRewriter::containsSubquery).forEach(joiner::applyFilter);
    return Plans.selectOutputs(joiner.getPlan(), input.getOutputs());
  }

  private PlanNode rewriteJoin(PlanNode.Join join) {
    boolean lateral =
        !Collections.disjoint(Plans.getFreeVariables(join.right()), join.left().getOutputs());
    if (!lateral && !containsSubquery(join.condition())) {
      return join;
    }
    if (join.type() == JoinType.INNER) {
      SubqueryJoiner joiner = new SubqueryJoiner(join.left(), context);
      joiner.joinLateral(JoinType.INNER, join.right(), Literal.TRUE);
      return rewriteFilter(joiner.getPlan(), join.condition());
    }
    SubqueryJoiner left = new SubqueryJoiner(join.left(), context);
    SubqueryJoiner right = new SubqueryJoiner(join.right(), context);
    Expression condition = replaceSingleInputSubqueries(join.condition(), left, right);
    if (!lateral && !containsSubquery(condition)) {
      return Joins.createUnkeyedJoin(
          join.type(), left.getPlan(), right.getPlan(), List.of(condition));
    }
    if (join.type() == JoinType.FULL) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a subquery in the condition of a FULL JOIN that reads both inputs is not supported",
          "Write the join as a LEFT JOIN, UNION ALL the unmatched rows of the other input.");
    }
    if (containsSubquery(condition)) {
      left.joinLateral(join.type(), rewriteFilter(right.getPlan(), condition), Literal.TRUE);
    } else {
      left.joinLateral(join.type(), right.getPlan(), condition);
    }
    return left.getPlan();
  }

  /** Joins each subquery of an outer join's condition to the only input that it reads. */
  private static Expression replaceSingleInputSubqueries(
      Expression condition, SubqueryJoiner left, SubqueryJoiner right) {
    if (!(condition instanceof Subquery)) {
      return Expressions.mapOperands(
          condition, operand -> replaceSingleInputSubqueries(operand, left, right));
    }
    Set<Variable> variables = Expressions.getVariables(condition);
    if (Collections.disjoint(variables, left.getPlan().getOutputs())) {
      return right.replaceSubqueries(condition);
    }
    return Collections.disjoint(variables, right.getPlan().getOutputs())
        ? left.replaceSubqueries(condition)
        : condition;
  }
}
