package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the rare events on whose absence one value of a query may rest. An interval may assume
 * that an extreme or a neighbor is not missing, or that a group lacks no row. If an expression
 * reads several such intervals, their miss rates add up.
 */
final class CombinedEstimates {
  /** The events of each variable. An event is identified by the output that it changes. */
  private final Map<Variable, Set<Variable>> eventsByVariable = new HashMap<>();

  private int maxEventCount = 1;

  private CombinedEstimates() {}

  /**
   * Returns the most events, at least 1, that one expression of {@code query} depends on, and one
   * for each further limit.
   */
  static int countEvents(PlanNode query) {
    CombinedEstimates estimates = new CombinedEstimates();
    estimates.visitNode(query, false);
    return estimates.maxEventCount + Math.max(0, countLimits(query) - 1);
  }

  /** Returns the limits of gathered rows. Each of them can make a row of {@code query} wrong. */
  private static int countLimits(PlanNode query) {
    boolean isLimit =
        query instanceof PlanNode.Limit
            && Plans.containsMatch(query, PlanNode.Gather.class::isInstance);
    return (isLimit ? 1 : 0)
        + query.getInputs().stream().mapToInt(CombinedEstimates::countLimits).sum();
  }

  /** {@code isCombined} states that an aggregate or a window reads the rows of {@code node}. */
  private void visitNode(PlanNode node, boolean isCombined) {
    boolean combinesInputs =
        isCombined || node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window;
    node.getInputs().forEach(input -> visitNode(input, combinesInputs));
    for (Expression expression : Plans.getExpressions(node)) {
      maxEventCount = Math.max(maxEventCount, collectEvents(List.of(expression)).size());
    }
    switch (node) {
      case PlanNode.Project project ->
          project
              .assignments()
              .forEach(
                  item ->
                      eventsByVariable.put(
                          item.output(), collectEvents(List.of(item.expression()))));
      case PlanNode.Aggregate aggregate -> addCalls(aggregate);
      case PlanNode.Window window -> addCalls(window);
      case PlanNode.UnionAll _, PlanNode.Expand _ -> {
        // A row comes from only one branch, but an aggregate reads them all.
        for (int index = 0; index < node.getOutputs().size(); index++) {
          List<Expression> values = List.copyOf(Plans.getBranchValues(node, index));
          eventsByVariable.put(
              node.getOutputs().get(index),
              isCombined
                  ? collectEvents(values)
                  : values.stream()
                      .map(value -> collectEvents(List.of(value)))
                      .max(Comparator.comparingInt(Set::size))
                      .orElse(Set.of()));
        }
      }
      default -> {}
    }
  }

  private void addCalls(PlanNode.Aggregate aggregate) {
    // All totals of a group change by the same event, the loss of one of its units.
    Variable firstTotal = null;
    for (AggregateCall call : aggregate.calls()) {
      Set<Variable> events = collectEvents(call.arguments());
      if (aggregate.input() instanceof PlanNode.Gather) {
        if (ExtremeCalls.isExtreme(call)) {
          events.add(call.output());
        } else {
          firstTotal = firstTotal == null ? call.output() : firstTotal;
          events.add(firstTotal);
        }
      }
      eventsByVariable.put(call.output(), events);
    }
  }

  private void addCalls(PlanNode.Window window) {
    boolean readsGatheredRows = Plans.containsMatch(window, PlanNode.Gather.class::isInstance);
    for (WindowCall call : window.calls()) {
      Set<Variable> events = collectEvents(call.arguments());
      if (readsGatheredRows
          && call.function() != WindowCall.Function.SUM
          && call.function() != WindowCall.Function.COUNT) {
        events.add(call.output());
      }
      eventsByVariable.put(call.output(), events);
    }
  }

  private Set<Variable> collectEvents(Collection<Expression> expressions) {
    Set<Variable> events = new HashSet<>();
    for (Expression expression : expressions) {
      Expressions.getVariables(expression)
          .forEach(variable -> events.addAll(eventsByVariable.getOrDefault(variable, Set.of())));
    }
    return events;
  }
}
