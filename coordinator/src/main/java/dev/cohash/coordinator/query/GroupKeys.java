package dev.cohash.coordinator.query;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the columns that depend on an inner aggregate, but by which an outer one groups. */
public final class GroupKeys {
  private GroupKeys() {}

  public static Set<Integer> listColumnIndexes(QueryPlan plan) {
    return listKeyIndexes(plan.root()).stream()
        .filter(index -> plan.columns().get(index).dependsOnAggregate())
        .collect(Collectors.toSet());
  }

  private static List<Integer> listKeyIndexes(PlanNode node) {
    Set<Variable> keys = listKeys(node);
    List<Variable> outputs = node.getOutputs();
    return IntStream.range(0, outputs.size())
        .filter(index -> keys.contains(outputs.get(index)))
        .boxed()
        .toList();
  }

  /** Returns the variables that derive only from the keys of the outermost aggregations. */
  private static Set<Variable> listKeys(PlanNode node) {
    Set<Variable> keys = new HashSet<>();
    switch (node) {
      case PlanNode.Aggregate aggregate when !aggregate.calls().isEmpty() ->
          keys.addAll(aggregate.keys());
      case PlanNode.Project project -> {
        Set<Variable> inputKeys = listKeys(project.input());
        for (Assignment assignment : project.assignments()) {
          Set<Variable> sources = Expressions.getVariables(assignment.expression());
          if (!sources.isEmpty() && inputKeys.containsAll(sources)) {
            keys.add(assignment.output());
          }
        }
      }
      case PlanNode.UnionAll union ->
          union
              .inputs()
              .forEach(
                  input ->
                      listKeyIndexes(input).forEach(index -> keys.add(union.outputs().get(index))));
      default -> node.getInputs().forEach(input -> keys.addAll(listKeys(input)));
    }
    return keys;
  }
}
