package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.planner.support.PlannerContext;
import java.util.List;

/**
 * Makes the order of a sorted subquery explicit where it is read: by an array aggregate or a window
 * that has no order, by a limit, and by the client. SQL leaves it open, but queries written for
 * PostgreSQL rely on it. Once it is explicit, decorrelation and distribution keep it, and
 * estimation knows when it depends on estimates.
 */
public final class OrderInheritance {
  /** Without an order all rows are peers, so a RANGE frame is this one. */
  private static final WindowCall.Frame ALL_ROWS =
      new WindowCall.Frame(
          WindowCall.Unit.ROWS,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null));

  private final PlannerContext context;

  private OrderInheritance(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode inheritOrders(PlanNode plan, PlannerContext context) {
    OrderInheritance rule = new OrderInheritance(context);
    return rule.restoreOrder(rule.rewritePlan(plan));
  }

  private PlanNode rewritePlan(PlanNode plan) {
    return Plans.transformBottomUp(
        plan, node -> rewriteNode(Plans.mapExpressions(node, this::rewriteSubqueries)));
  }

  private Expression rewriteSubqueries(Expression expression) {
    return Expressions.mapSubqueryPlans(expression, this::rewritePlan);
  }

  private PlanNode rewriteNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate
          when aggregate.calls().stream().anyMatch(OrderInheritance::needsOrder) ->
          SortedPlan.exposeOrder(aggregate.input(), context)
              .map(input -> orderArrays(aggregate, input))
              .orElse(node);
      case PlanNode.Window window when needsOrder(window) ->
          SortedPlan.exposeOrder(window.input(), context)
              .map(input -> orderWindow(window, input))
              .orElse(node);
      case PlanNode.Limit _ -> Plans.mapInputs(node, this::restoreOrder);
      default -> node;
    };
  }

  /** Sorts the rows of {@code node} again if an operator above their Sort loses its order. */
  private PlanNode restoreOrder(PlanNode node) {
    return SortedPlan.exposeOrder(node, context)
        .filter(sorted -> !sorted.isPreserved())
        .map(
            sorted ->
                Plans.selectOutputs(
                    new PlanNode.Sort(sorted.plan(), sorted.keys()), node.getOutputs()))
        .orElse(node);
  }

  private static boolean needsOrder(AggregateCall call) {
    return call.function() == AggregateFunction.ARRAY_AGG && call.orderBy().isEmpty();
  }

  private static boolean needsOrder(PlanNode.Window window) {
    boolean readsPositions = false;
    for (WindowCall call : window.calls()) {
      switch (call.function()) {
        // An order would change their result, in which all rows tie.
        case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> {
          return false;
        }
        case COUNT, SUM, MIN, MAX -> readsPositions |= call.frame().unit() == WindowCall.Unit.ROWS;
        case ROW_NUMBER, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
            readsPositions = true;
      }
    }
    return readsPositions && window.orderBy().isEmpty();
  }

  private static PlanNode orderArrays(PlanNode.Aggregate aggregate, SortedPlan input) {
    List<AggregateCall> calls =
        aggregate.calls().stream()
            .map(
                call ->
                    needsOrder(call)
                        ? new AggregateCall(
                            call.output(),
                            call.function(),
                            call.arguments(),
                            call.distinct(),
                            call.filter(),
                            input.keys())
                        : call)
            .toList();
    return new PlanNode.Aggregate(input.plan(), aggregate.keys(), calls);
  }

  private static PlanNode orderWindow(PlanNode.Window window, SortedPlan input) {
    List<WindowCall> calls =
        window.calls().stream()
            .map(
                call ->
                    call.frame().unit() == WindowCall.Unit.ROWS
                        ? call
                        : new WindowCall(
                            call.output(), call.function(), call.arguments(), ALL_ROWS))
            .toList();
    return Plans.selectOutputs(
        new PlanNode.Window(input.plan(), window.partitionBy(), input.keys(), calls),
        window.getOutputs());
  }
}
