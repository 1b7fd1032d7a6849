package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.planner.support.PlannerContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable TieBreaker tieBreaker;

  private OrderInheritance(PlannerContext context, @Nullable TieBreaker tieBreaker) {
    this.context = context;
    this.tieBreaker = tieBreaker;
  }

  /**
   * Applies {@code tieBreaker} to each operator before one above it adds sort keys to its columns,
   * which it may do to only one of several copies.
   */
  public static PlanNode inheritOrders(
      PlanNode plan, @Nullable TieBreaker tieBreaker, PlannerContext context) {
    OrderInheritance rule = new OrderInheritance(context, tieBreaker);
    return rule.restoreOrder(rule.rewritePlan(plan, true));
  }

  private PlanNode rewritePlan(PlanNode plan, boolean isAtRoot) {
    boolean isInputAtRoot =
        isAtRoot
            && switch (plan) {
              case PlanNode.Project _, PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _ ->
                  Plans.getSubqueries(plan).isEmpty();
              default -> false;
            };
    PlanNode node =
        rewriteNode(
            Plans.mapExpressions(
                Plans.mapInputs(plan, input -> rewritePlan(input, isInputAtRoot)),
                item -> Expressions.mapSubqueryPlans(item, inner -> rewritePlan(inner, false))));
    return Plans.selectOutputs(
        tieBreaker == null ? node : tieBreaker.breakTies(node, isAtRoot, context),
        plan.getOutputs());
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
    return window.orderBy().isEmpty()
        && window.calls().stream().anyMatch(OrderInheritance::readsPositions);
  }

  private static boolean readsPositions(WindowCall call) {
    return switch (call.function()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
      case COUNT, SUM, MIN, MAX -> call.frame().unit() == WindowCall.Unit.ROWS;
      case ROW_NUMBER, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
    };
  }

  private static boolean readsPeers(WindowCall call) {
    return switch (call.function()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> true;
      default -> false;
    };
  }

  private static PlanNode orderArrays(PlanNode.Aggregate aggregate, SortedPlan input) {
    List<AggregateCall> calls =
        aggregate.calls().stream()
            .map(call -> needsOrder(call) ? call.replaceOrder(input.keys()) : call)
            .toList();
    return new PlanNode.Aggregate(input.plan(), aggregate.keys(), calls);
  }

  /**
   * An order would change a rank, for which all rows are peers, so ranks get a window of their own.
   */
  private static PlanNode orderWindow(PlanNode.Window window, SortedPlan input) {
    List<WindowCall> ranks = window.calls().stream().filter(OrderInheritance::readsPeers).toList();
    List<WindowCall> calls =
        window.calls().stream()
            .filter(call -> !readsPeers(call))
            .map(
                call ->
                    call.frame().unit() == WindowCall.Unit.ROWS
                        ? call
                        : new WindowCall(
                            call.output(), call.function(), call.arguments(), ALL_ROWS))
            .toList();
    PlanNode rows =
        ranks.isEmpty()
            ? input.plan()
            : new PlanNode.Window(input.plan(), window.partitionBy(), List.of(), ranks);
    return new PlanNode.Window(rows, window.partitionBy(), input.keys(), calls);
  }
}
