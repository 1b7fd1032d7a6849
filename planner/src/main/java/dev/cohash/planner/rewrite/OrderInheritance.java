package dev.cohash.planner.rewrite;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Subquery;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Gives an array aggregate or a window that has no order the order of its sorted input. SQL leaves
 * it open, but queries written for PostgreSQL rely on it. Once it is explicit, decorrelation and
 * distribution keep it, and estimation knows when it depends on estimates.
 */
public final class OrderInheritance {
  /** Without an order all rows are peers, so a RANGE frame is this one. */
  private static final WindowCall.Frame ALL_ROWS =
      new WindowCall.Frame(
          WindowCall.Unit.ROWS,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null));

  /** {@code plan} outputs the variables of {@code keys}. */
  private record SortedPlan(PlanNode plan, List<SortKey> keys) {}

  private OrderInheritance() {}

  public static PlanNode inheritOrders(PlanNode plan) {
    return Plans.transformBottomUp(
        plan, node -> rewriteNode(Plans.mapExpressions(node, OrderInheritance::rewriteSubqueries)));
  }

  private static Expression rewriteSubqueries(Expression expression) {
    return Expressions.transformBottomUp(
        expression,
        operand ->
            operand instanceof Subquery subquery
                ? subquery.replacePlan(inheritOrders(subquery.plan()))
                : operand);
  }

  private static PlanNode rewriteNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate
          when aggregate.calls().stream().anyMatch(OrderInheritance::needsOrder) ->
          exposeOrder(aggregate.input()).map(input -> orderArrays(aggregate, input)).orElse(node);
      case PlanNode.Window window when needsOrder(window) ->
          exposeOrder(window.input()).map(input -> orderWindow(window, input)).orElse(node);
      default -> node;
    };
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

  /** Returns {@code node} with its sort keys among its outputs, or empty if it is not sorted. */
  private static Optional<SortedPlan> exposeOrder(PlanNode node) {
    return switch (node) {
      case PlanNode.Sort sort -> Optional.of(new SortedPlan(sort, sort.keys()));
      case PlanNode.Filter _, PlanNode.Limit _ ->
          exposeOrder(node.getInputs().getFirst())
              .map(
                  input -> new SortedPlan(node.replaceInputs(List.of(input.plan())), input.keys()));
      case PlanNode.Project project ->
          exposeOrder(project.input()).map(input -> projectKeys(project, input));
      default -> Optional.empty();
    };
  }

  private static SortedPlan projectKeys(PlanNode.Project project, SortedPlan input) {
    Set<Assignment> assignments = new LinkedHashSet<>(project.assignments());
    assignments.addAll(Plans.createIdentityAssignments(Plans.getSortVariables(input.keys())));
    return new SortedPlan(
        new PlanNode.Project(input.plan(), List.copyOf(assignments)), input.keys());
  }
}
