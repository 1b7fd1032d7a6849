package dev.cohash.planner.support;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A copy of a plan without subqueries that defines new variables. Free variables are kept. */
public final class PlanCopy {
  private final PlannerContext context;
  private final Map<Variable, Variable> copies = new HashMap<>();
  private final PlanNode plan;

  public PlanCopy(PlanNode original, PlannerContext context) {
    this.context = context;
    this.plan = Plans.transformBottomUp(original, this::copyNode);
  }

  public PlanNode getPlan() {
    return plan;
  }

  /** Returns the variable of the copy that corresponds to {@code original}. */
  public Variable getVariable(Variable original) {
    return copies.getOrDefault(original, original);
  }

  public List<Variable> getVariables(Collection<Variable> originals) {
    return originals.stream().map(this::getVariable).toList();
  }

  public Expression getExpression(Expression original) {
    return Expressions.substituteVariables(original, copies);
  }

  /** Returns assignments that give each of {@code originals} the value of its copy. */
  public List<Assignment> restoreOutputs(List<Variable> originals) {
    return Rewrites.createAssignments(originals, getVariables(originals));
  }

  private PlanNode copyNode(PlanNode original) {
    context.recordCopiedNode();
    return Plans.mapVariables(
        Plans.mapExpressions(original, this::getExpression), this::defineVariable);
  }

  private Variable defineVariable(Variable original) {
    return copies.computeIfAbsent(original, context::copyVariable);
  }
}
