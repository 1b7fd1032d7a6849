package dev.cohash.planner.distribution;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Aggregates an outer join from a replicated table, such as "every product with its sales", in one
 * scan. If unmatched rows add nothing to any aggregate, they only make their groups exist, so the
 * result is all groups of the replicated table, left-joined with the aggregated matches.
 */
final class DimensionAggregation {
  private DimensionAggregation() {}

  /** Returns a global plan for {@code aggregate}, which is logical, if this rule applies to it. */
  static Optional<PlanNode> aggregateMatches(
      PlanNode.Aggregate aggregate, SplitPlan input, PlannerContext context) {
    if (!input.hasBothParts()
        || !aggregate.calls().stream().allMatch(call -> ignoresGlobalRows(call, input))) {
      return Optional.empty();
    }
    PlanNode matches = aggregate.replaceInputs(List.of(input.removeGlobal().mergeParts(context)));
    if (aggregate.keys().isEmpty()) {
      return Optional.of(matches);
    }
    PlanNode groupSource = removeOptionalInputs(aggregate.input(), Set.copyOf(aggregate.keys()));
    if (context.getProperties(groupSource).isPartitioned()) {
      return Optional.empty();
    }
    PlanNode groups =
        context.getProperties(groupSource).isUnique(aggregate.keys())
            ? Plans.selectOutputs(groupSource, aggregate.keys())
            : new PlanNode.Aggregate(groupSource, aggregate.keys(), List.of());
    PlanCopy copy = new PlanCopy(matches, context);
    List<JoinKey> keys =
        aggregate.keys().stream()
            .map(
                key ->
                    new JoinKey(
                        key, copy.getVariable(key), context.getProperties(groups).isNullable(key)))
            .toList();
    List<Assignment> results = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable value = copy.getVariable(call.output());
      results.add(
          new Assignment(
              call.output(),
              call.function() == AggregateFunction.COUNT
                  ? Expressions.createCoalesce(value, Expressions.createBigint(0))
                  : value));
    }
    PlanNode joined =
        new PlanNode.Join(
            JoinType.LEFT, Sites.moveToCoordinator(groups), copy.getPlan(), keys, Literal.TRUE);
    return Optional.of(Plans.appendAssignments(joined, results));
  }

  private static boolean ignoresGlobalRows(AggregateCall call, SplitPlan input) {
    if (call.filter() != null && NullAnalysis.rejectsNull(call.filter(), input.nullInGlobal())) {
      return true;
    }
    return switch (call.function()) {
      case COUNT, SUM, MIN, MAX, PERCENTILE_CONT, PERCENTILE_DISC ->
          !call.arguments().isEmpty()
              && NullAnalysis.propagatesNull(call.arguments().getFirst(), input.nullInGlobal());
      case ANY_VALUE, SINGLE_VALUE, ARRAY_AGG, REPRODUCIBLE_SUM, BIT_OR, COUNTER_SUM -> false;
    };
  }

  /** Returns a plan with the same distinct values of {@code variables}, and fewer left joins. */
  private static PlanNode removeOptionalInputs(PlanNode node, Set<Variable> variables) {
    if (node instanceof PlanNode.Project project) {
      List<Assignment> assignments =
          project.assignments().stream().filter(item -> variables.contains(item.output())).toList();
      Set<Variable> sources = new HashSet<>();
      assignments.forEach(item -> Expressions.collectVariables(item.expression(), sources));
      return new PlanNode.Project(removeOptionalInputs(project.input(), sources), assignments);
    }
    if (node instanceof PlanNode.Join join
        && join.type() == JoinType.LEFT
        && Collections.disjoint(join.right().getOutputs(), variables)) {
      return removeOptionalInputs(join.left(), variables);
    }
    return node;
  }
}
