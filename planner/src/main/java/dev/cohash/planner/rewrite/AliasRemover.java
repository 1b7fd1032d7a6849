package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.HashMap;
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
