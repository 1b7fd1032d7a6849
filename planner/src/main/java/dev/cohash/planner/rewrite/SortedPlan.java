package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A plan above a Sort, with the order in which PostgreSQL would return its rows.
 *
 * @param plan outputs the variables of {@code keys}
 * @param isPreserved whether the engine returns the rows in that order without a further Sort
 */
record SortedPlan(PlanNode plan, List<SortKey> keys, boolean isPreserved) {
  /** Returns {@code node} with its sort keys among its outputs, or empty if it has no order. */
  static Optional<SortedPlan> exposeOrder(PlanNode node, PlannerContext context) {
    return switch (node) {
      case PlanNode.Sort sort -> Optional.of(new SortedPlan(sort, sort.keys(), true));
      case PlanNode.Join join when join.type() == JoinType.FULL -> Optional.empty();
      case PlanNode.Filter _,
          PlanNode.Limit _,
          PlanNode.Project _,
          PlanNode.Window _,
          PlanNode.Join _ ->
          exposeOrder(node.getInputs().getFirst(), context).map(input -> input.applyOperator(node));
      case PlanNode.UnionAll union -> concatenateOrders(union, context);
      default -> Optional.empty();
    };
  }

  /** Returns {@code operator} with this plan as its first input. */
  private SortedPlan applyOperator(PlanNode operator) {
    List<PlanNode> inputs = new ArrayList<>(operator.getInputs());
    inputs.set(0, plan);
    PlanNode result = operator.replaceInputs(inputs);
    // A subquery becomes a join.
    boolean staysPreserved =
        isPreserved
            && Plans.getExpressions(operator).stream()
                .noneMatch(item -> Expressions.containsMatch(item, Subquery.class::isInstance));
    return switch (operator) {
      case PlanNode.Project project -> {
        Set<Assignment> assignments = new LinkedHashSet<>(project.assignments());
        assignments.addAll(Plans.createIdentityAssignments(Plans.getSortVariables(keys)));
        yield new SortedPlan(
            new PlanNode.Project(plan, List.copyOf(assignments)), keys, staysPreserved);
      }
      case PlanNode.Window window -> new SortedPlan(result, prependKeys(window), false);
      case PlanNode.Join _ -> new SortedPlan(result, keys, false);
      default -> new SortedPlan(result, keys, staysPreserved);
    };
  }

  /** A window sorts by its own keys, which leaves only their ties in the order of its input. */
  private List<SortKey> prependKeys(PlanNode.Window window) {
    Map<Variable, SortKey> merged = new LinkedHashMap<>();
    window.partitionBy().forEach(key -> merged.put(key, new SortKey(key, false, false)));
    window.orderBy().forEach(key -> merged.put(key.variable(), key));
    keys.forEach(key -> merged.putIfAbsent(key.variable(), key));
    return List.copyOf(merged.values());
  }

  /** Orders by the index of the branch, and then by its keys, which are NULL in other branches. */
  private static Optional<SortedPlan> concatenateOrders(
      PlanNode.UnionAll union, PlannerContext context) {
    List<SortedPlan> branches =
        union.inputs().stream()
            .map(
                input -> exposeOrder(input, context).orElse(new SortedPlan(input, List.of(), true)))
            .toList();
    List<SortKey> branchKeys = branches.stream().flatMap(item -> item.keys().stream()).toList();
    if (branchKeys.isEmpty()) {
      return Optional.empty();
    }
    List<SortKey> keys = new ArrayList<>();
    keys.add(new SortKey(context.createVariable("branch", DataType.BIGINT), false, false));
    for (SortKey key : branchKeys) {
      keys.add(
          new SortKey(context.copyVariable(key.variable()), key.descending(), key.nullsFirst()));
    }
    List<PlanNode> inputs = new ArrayList<>();
    for (int index = 0; index < branches.size(); index++) {
      List<Expression> values = new ArrayList<>(List.of(Expressions.createBigint(index)));
      for (int other = 0; other < branches.size(); other++) {
        for (Variable key : Plans.getSortVariables(branches.get(other).keys())) {
          values.add(other == index ? key : Expressions.createNull(key.type()));
        }
      }
      List<Assignment> assignments =
          new ArrayList<>(Plans.createIdentityAssignments(union.inputs().get(index).getOutputs()));
      assignments.addAll(
          Rewrites.createAssignments(
              keys.stream().map(key -> context.copyVariable(key.variable())).toList(), values));
      inputs.add(new PlanNode.Project(branches.get(index).plan(), assignments));
    }
    List<Variable> outputs = new ArrayList<>(union.outputs());
    outputs.addAll(Plans.getSortVariables(keys));
    return Optional.of(new SortedPlan(new PlanNode.UnionAll(inputs, outputs), keys, false));
  }
}
