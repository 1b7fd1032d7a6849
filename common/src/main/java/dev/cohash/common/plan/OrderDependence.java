package dev.cohash.common.plan;

import java.util.EnumSet;
import java.util.Set;

/**
 * The ways in which the rows of an operator depend on the order of its input. That order differs
 * between replicas and between runs, so two evaluations of such an operator may disagree.
 */
public enum OrderDependence {
  /** The operator numbers, selects or lists rows in an order that may have ties. */
  TIES,
  /** The operator adds floating-point numbers. */
  ROUNDING;

  /** Returns the dependences of the operators of {@code plan} and of its subqueries. */
  public static Set<OrderDependence> findDependences(PlanNode plan) {
    Set<OrderDependence> dependences = EnumSet.allOf(OrderDependence.class);
    dependences.removeIf(
        dependence ->
            !Plans.containsNestedMatch(
                plan, node -> dependence.appliesTo(node) && readsTable(node)));
    return dependences;
  }

  /** Returns false if the rows of {@code plan} derive from constants, whose order is fixed. */
  public static boolean readsTable(PlanNode plan) {
    return Plans.containsNestedMatch(plan, PlanNode.Scan.class::isInstance);
  }

  public static boolean isFloatingPointSum(AggregateCall call) {
    return call.function() == AggregateFunction.SUM
        && call.output().type().kind().isFloatingPoint();
  }

  public static boolean isFloatingPointSum(WindowCall call) {
    return call.function() == WindowCall.Function.SUM
        && call.output().type().kind().isFloatingPoint();
  }

  /** The binder orders the elements of a DISTINCT array by their values. */
  public static boolean dependsOnTies(AggregateCall call) {
    return call.function() == AggregateFunction.ARRAY_AGG && !call.distinct();
  }

  public static boolean dependsOnTies(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    return switch (call.function()) {
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
      case ROW_NUMBER, NTILE, LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
      case COUNT, SUM, MIN, MAX ->
          isFloatingPointSum(call)
              || (frame.unit() == WindowCall.Unit.ROWS
                  && !(frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
                      && frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING));
    };
  }

  /** Returns whether {@code node} itself has this dependence, unless its keys are unique. */
  public boolean appliesTo(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> this == TIES ? dependsOnTies(call) : isFloatingPointSum(call));
      case PlanNode.Window window ->
          window.calls().stream()
              .anyMatch(call -> this == TIES ? dependsOnTies(call) : isFloatingPointSum(call));
      case PlanNode.Limit limit -> this == TIES && (limit.offset() > 0 || limit.count() != null);
      default -> false;
    };
  }
}
