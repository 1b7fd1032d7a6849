package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.List;
import java.util.Map;

/**
 * Replaces a window such as {@code avg(price) OVER (PARTITION BY product_id)} over partitioned rows
 * by a join with their aggregate. That takes a second round, but does not gather the rows.
 */
public final class WindowToJoin {
  private static final Map<WindowCall.Function, AggregateFunction> AGGREGATES =
      Map.of(
          WindowCall.Function.COUNT, AggregateFunction.COUNT,
          WindowCall.Function.SUM, AggregateFunction.SUM,
          WindowCall.Function.MIN, AggregateFunction.MIN,
          WindowCall.Function.MAX, AggregateFunction.MAX);

  private WindowToJoin() {}

  public static PlanNode replaceWindows(PlanNode plan, PlannerContext context) {
    PlanNode rewritten = rewriteNode(plan, context);
    if (rewritten.equals(plan)) {
      return plan;
    }
    if (Plans.containsMatch(plan, FloatingPointSums::hasSum)) {
      rewritten = RepeatedSubplans.addBarriers(rewritten, context);
    }
    // The predicates that a window held back can now move to the rows, though not to the aggregate.
    return NullSimplifier.removeNullTests(
        PredicatePushdown.pushPredicates(rewritten, context), context);
  }

  private static PlanNode rewriteNode(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> rewriteNode(input, context));
    RelationEstimator estimator = new RelationEstimator(context);
    if (!(node instanceof PlanNode.Window window)
        || !window.calls().stream().allMatch(call -> aggregatesWholePartition(window, call))
        || !estimator.isLocal(window.input())
        || estimator.isLocal(window)) {
      return node;
    }
    PlanCopy copy = new PlanCopy(window.input(), context);
    List<AggregateCall> calls =
        window.calls().stream()
            .map(
                call ->
                    AggregateCall.createCall(
                        call.output(),
                        AGGREGATES.getOrDefault(call.function(), AggregateFunction.COUNT),
                        call.arguments().toArray(Expression[]::new)))
            .map(call -> Plans.mapExpressions(call, copy::getExpression))
            .toList();
    PlanNode totals =
        new PlanNode.Aggregate(copy.getPlan(), copy.getVariables(window.partitionBy()), calls);
    List<Expression> conjuncts =
        window.partitionBy().stream()
            .map(
                key ->
                    Expressions.createComparison(
                        ScalarFunction.IS_NOT_DISTINCT, key, copy.getVariable(key)))
            .toList();
    return Joins.createKeyedJoin(JoinType.INNER, window.input(), totals, conjuncts, context);
  }

  private static boolean aggregatesWholePartition(PlanNode.Window window, WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean allRowsArePeers = window.orderBy().isEmpty() && frame.unit() != WindowCall.Unit.ROWS;
    return AGGREGATES.containsKey(call.function())
        && frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
        && (frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
            || (allRowsArePeers && frame.end().kind() == WindowCall.BoundKind.CURRENT_ROW));
  }
}
