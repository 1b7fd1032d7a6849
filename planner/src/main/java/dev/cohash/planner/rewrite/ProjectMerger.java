package dev.cohash.planner.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.Rewrites;
import java.util.Map;

/**
 * Merges adjacent Projects unless that repeats a computation, removes those that change nothing,
 * and moves Limits below Projects, so that a top-N is always a Limit directly above a Sort.
 */
public final class ProjectMerger {
  private ProjectMerger() {}

  public static PlanNode mergeProjects(PlanNode plan) {
    return Plans.transformBottomUp(plan, ProjectMerger::rewriteNode);
  }

  private static PlanNode rewriteNode(PlanNode node) {
    if (node instanceof PlanNode.Limit limit
        && !Barriers.isBarrier(limit)
        && limit.input() instanceof PlanNode.Project project) {
      return new PlanNode.Project(
          rewriteNode(new PlanNode.Limit(project.input(), limit.offset(), limit.count())),
          project.assignments());
    }
    if (!(node instanceof PlanNode.Project project)) {
      return node;
    }
    if (project.input() instanceof PlanNode.Project inner) {
      Map<Variable, Expression> definitions = Rewrites.getDefinitions(inner);
      if (!repeatsComputation(project, definitions)) {
        return rewriteNode(
            Plans.mapExpressions(
                new PlanNode.Project(inner.input(), project.assignments()),
                expression -> Expressions.substituteVariables(expression, definitions)));
      }
    }
    return project
            .assignments()
            .equals(Plans.createIdentityAssignments(project.input().getOutputs()))
        ? project.input()
        : project;
  }

  private static boolean repeatsComputation(
      PlanNode.Project project, Map<Variable, Expression> definitions) {
    Multiset<Variable> references = HashMultiset.create();
    project.assignments().forEach(item -> countReferences(item.expression(), references));
    return references.entrySet().stream()
        .anyMatch(
            entry -> entry.getCount() > 1 && definitions.get(entry.getElement()) instanceof Call);
  }

  private static void countReferences(Expression expression, Multiset<Variable> references) {
    if (expression instanceof Variable variable) {
      references.add(variable);
    }
    Expressions.getOperands(expression).forEach(operand -> countReferences(operand, references));
  }
}
