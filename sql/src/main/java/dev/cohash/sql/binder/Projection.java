package dev.cohash.sql.binder;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns expressions into variables, for the plan nodes whose keys are variables. */
final class Projection {
  private final StatementContext context;
  private final PlanNode input;
  private final Set<Variable> inputVariables;
  private final Map<Expression, Variable> addedVariables = new LinkedHashMap<>();

  Projection(StatementContext context, PlanNode input) {
    this.context = context;
    this.input = input;
    this.inputVariables = new HashSet<>(input.getOutputs());
  }

  /** Returns a variable of {@link #buildPlan} that equals {@code expression}. */
  Variable addExpression(Expression expression, String name) {
    if (expression instanceof Variable variable && inputVariables.contains(variable)) {
      return variable;
    }
    return addedVariables.computeIfAbsent(
        context.getCoercer().resolveUnknown(expression),
        typed -> context.deriveVariable(name, typed.type(), List.of(typed)));
  }

  /** Returns the variable that was added for {@code expression}, or else that itself. */
  Expression findVariable(Expression expression) {
    Variable variable = addedVariables.get(expression);
    return variable == null ? expression : variable;
  }

  /** Returns one variable for each distinct expression. */
  List<Variable> addKeys(List<Expression> expressions) {
    return expressions.stream().map(item -> addExpression(item, "key")).distinct().toList();
  }

  List<SortKey> addSortKeys(List<SortExpression> order) {
    Map<Variable, SortKey> keys = new LinkedHashMap<>();
    for (SortExpression item : order) {
      Variable variable = addExpression(item.value(), "sort_key");
      keys.putIfAbsent(variable, new SortKey(variable, item.descending(), item.nullsFirst()));
    }
    return List.copyOf(keys.values());
  }

  /** Replaces subqueries by variables, so that an expression that is used twice has no plan. */
  Expression extractSubqueries(Expression expression) {
    return expression instanceof Subquery
        ? addExpression(expression, "subquery")
        : Expressions.mapOperands(expression, this::extractSubqueries);
  }

  /** Returns the input with the added variables. */
  PlanNode buildPlan() {
    List<Assignment> assignments = new ArrayList<>();
    addedVariables.forEach((value, variable) -> assignments.add(new Assignment(variable, value)));
    return Plans.appendAssignments(input, assignments);
  }
}
