package dev.cohash.estimation.round;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.TypeKind;
import dev.cohash.estimation.manifest.PlanFacts;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds out whether one value of a query depends on comparisons of many estimated groups, as their
 * maximum or the number above a threshold does. One interval that misses can make its bounds wrong.
 */
final class GroupComparisons {
  private final PlanNode.Aggregate groups;

  /** The estimates of {@link #groups}, and the variables that are computed from them. */
  private final Set<Variable> estimates = new HashSet<>();

  private boolean hasComparison;
  private boolean combinesComparisons;

  private GroupComparisons(PlanNode.Aggregate groups) {
    this.groups = groups;
    groups.calls().stream()
        .filter(call -> call.function() != AggregateFunction.ANY_VALUE)
        .forEach(call -> estimates.add(call.output()));
  }

  static boolean needsSimultaneousIntervals(PlanNode query, PlanNode.Aggregate groups) {
    GroupComparisons comparisons = new GroupComparisons(groups);
    return comparisons.visitAncestors(query) && comparisons.combinesComparisons;
  }

  /** Visits the operators above the groups bottom-up; returns whether {@code node} reads them. */
  private boolean visitAncestors(PlanNode node) {
    if (node.equals(groups)) {
      return true;
    }
    boolean readsGroups = false;
    for (PlanNode input : node.getInputs()) {
      readsGroups |= visitAncestors(input);
    }
    if (readsGroups) {
      hasComparison |=
          listComparedValues(node).anyMatch(this::isEstimate)
              || Plans.getExpressions(node).stream()
                  .anyMatch(root -> Expressions.containsMatch(root, this::isComparison));
      combinesComparisons |=
          hasComparison && (node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window);
      // A rank compares two intervals, so by itself it is wrong only if both are far off.
      hasComparison |=
          node instanceof PlanNode.Window window
              && Plans.getSortVariables(window.orderBy()).stream().anyMatch(this::isEstimate);
      addEstimates(node);
    }
    return readsGroups;
  }

  private static Stream<? extends Expression> listComparedValues(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate ->
          Stream.concat(
              aggregate.keys().stream(),
              aggregate.calls().stream()
                  .flatMap(
                      call ->
                          switch (call.function()) {
                            case MIN, MAX, PERCENTILE_CONT, PERCENTILE_DISC ->
                                call.arguments().stream().limit(1);
                            default -> Stream.empty();
                          }));
      case PlanNode.Window window ->
          Stream.concat(
              window.partitionBy().stream(),
              window.calls().stream()
                  .<Expression>flatMap(
                      call ->
                          switch (call.function()) {
                            case MIN, MAX -> call.arguments().stream();
                            case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                                Plans.getSortVariables(window.orderBy()).stream();
                            default -> Stream.empty();
                          }));
      case PlanNode.Sort sort -> Plans.getSortVariables(sort.keys()).stream();
      default -> Stream.empty();
    };
  }

  private boolean isComparison(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case GREATEST, LEAST, ABS, SIGN, FLOOR, CEIL, TRUNC -> true;
          default -> call.type().kind() == TypeKind.BOOLEAN;
        }
        && isEstimate(call);
  }

  private void addEstimates(PlanNode node) {
    if (node instanceof PlanNode.Project project) {
      project.assignments().stream()
          .filter(assignment -> isEstimate(assignment.expression()))
          .forEach(assignment -> estimates.add(assignment.output()));
    } else {
      Set<Variable> defined = new HashSet<>(node.getOutputs());
      node.getInputs().forEach(input -> input.getOutputs().forEach(defined::remove));
      if (node instanceof PlanNode.UnionAll || node instanceof PlanNode.Expand) {
        defined.removeIf(
            output ->
                PlanFacts.getBranchValues(node, node.getOutputs().indexOf(output)).stream()
                    .noneMatch(this::isEstimate));
      }
      estimates.addAll(defined);
    }
  }

  private boolean isEstimate(Expression expression) {
    return Expressions.containsMatch(expression, estimates::contains);
  }
}
