package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.BoundedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Appends columns to a plan. Bounds use each operand several times, so an operand is bound to a
 * variable first; otherwise expressions would grow exponentially with their depth.
 */
public final class ProjectionBuilder {
  private final BoundingContext context;
  private final Map<Expression, Variable> variablesByExpression = new HashMap<>();
  private final Map<Variable, Integer> depths = new HashMap<>();
  private final List<List<Assignment>> layers = new ArrayList<>();

  public ProjectionBuilder(BoundingContext context) {
    this.context = context;
  }

  /** Returns a variable or literal that equals {@code expression}. */
  public Expression bindExpression(Expression expression) {
    return expression instanceof Literal ? expression : bindVariable(expression);
  }

  public Variable bindVariable(Expression expression) {
    if (expression instanceof Variable variable) {
      return variable;
    }
    Variable variable = variablesByExpression.get(expression);
    if (variable == null) {
      variable = context.createVariable("bound", expression.type());
      assignVariable(variable, expression);
      variablesByExpression.put(expression, variable);
    }
    return variable;
  }

  public void assignVariable(Variable variable, Expression expression) {
    int depth = 0;
    for (Variable operand : Expressions.getVariables(expression)) {
      depth = Math.max(depth, depths.getOrDefault(operand, 0));
    }
    if (depth == layers.size()) {
      layers.add(new ArrayList<>());
    }
    layers.get(depth).add(new Assignment(variable, expression));
    depths.put(variable, depth + 1);
  }

  public BoundedValue bindValue(BoundedValue value) {
    return BoundedValue.fromParts(value.getParts().stream().map(this::bindExpression).toList());
  }

  public RowState bindState(RowState state) {
    return state.replaceParts(state.getParts().stream().map(this::bindExpression).toList());
  }

  /** Returns {@code input} with every variable bound so far. */
  public PlanNode buildPlan(PlanNode input) {
    PlanNode plan = input;
    for (List<Assignment> layer : layers) {
      plan = Plans.appendAssignments(plan, layer);
    }
    return plan;
  }
}
