package dev.cohash.planner.rewrite;

import com.google.common.collect.Maps;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes assignments that only rename a variable, by defining the new variable where the old one
 * was. Estimation then sees that a ratio above a join reads the totals of an aggregate below it.
 */
public final class AliasRemover {
  private AliasRemover() {}

  public static PlanNode removeAliases(PlanNode plan) {
    Map<Variable, Variable> replacements = new HashMap<>();
    collectAliases(plan, replacements);
    return Plans.transformBottomUp(
        plan,
        node ->
            Plans.mapVariables(
                Plans.mapExpressions(
                    node, item -> Expressions.substituteVariables(item, replacements)),
                variable -> replacements.getOrDefault(variable, variable)));
  }

  /**
   * Makes projections read an aggregate's output instead of a copy, such as the count that a mean
   * and a variance share. Pruning then removes the copy.
   */
  public static PlanNode replaceCopies(PlanNode plan) {
    Map<Variable, Variable> originals = new HashMap<>();
    return Plans.transformBottomUp(
        plan,
        node -> {
          if (!(node instanceof PlanNode.Project project)) {
            return node;
          }
          List<Variable> inputs = project.input().getOutputs();
          Map<Variable, Variable> available = Maps.filterValues(originals, inputs::contains);
          PlanNode replaced =
              Plans.mapExpressions(
                  project,
                  item ->
                      item instanceof Call
                          ? Expressions.substituteVariables(item, available)
                          : item);
          if (project.input() instanceof PlanNode.Aggregate) {
            collectCopies(project, originals);
          }
          return replaced;
        });
  }

  private static void collectCopies(PlanNode.Project project, Map<Variable, Variable> originals) {
    for (Assignment item : project.assignments()) {
      if (item.expression() instanceof Variable source
          && source.type().equals(item.output().type())
          && project.assignments().contains(new Assignment(source, source))) {
        originals.put(item.output(), source);
      }
    }
  }

  private static void collectAliases(PlanNode node, Map<Variable, Variable> replacements) {
    if (node instanceof PlanNode.Project project) {
      for (Assignment assignment : project.assignments()) {
        Variable alias = assignment.output();
        if (assignment.expression() instanceof Variable source
            && !source.equals(alias)
            && source.type().equals(alias.type())
            && project.assignments().stream()
                    .filter(item -> item.expression().equals(source))
                    .count()
                == 1) {
          replacements.put(source, replacements.getOrDefault(alias, alias));
        }
      }
    }
    node.getInputs().forEach(input -> collectAliases(input, replacements));
  }
}
