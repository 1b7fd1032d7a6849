package dev.cohash.planner.subquery;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The rows of a correlated plan for all outer rows at once. Those for one outer row are the rows in
 * which each bound variable is not distinct from the outer variable that it stands for.
 *
 * @param bindings for each outer variable on which the rows depend, the output that stands for it
 * @param order the order that the correlated plan gave the rows of one outer row
 */
record Decorrelated(PlanNode plan, Map<Variable, Variable> bindings, List<SortKey> order) {
  Decorrelated replacePlan(PlanNode replacement) {
    return new Decorrelated(replacement, bindings, order);
  }

  /** Returns {@code expression} with its outer variables replaced by their bindings. */
  Expression bindExpression(Expression expression) {
    Map<Variable, Expression> replacements = new LinkedHashMap<>();
    bindings.forEach(
        (outer, inner) -> replacements.put(outer, Expressions.createCast(inner, outer.type())));
    return Expressions.substituteVariables(expression, replacements);
  }

  /** Compares each binding with that in {@code others}, or else with the outer variable itself. */
  List<Expression> matchBindings(Map<Variable, Variable> others) {
    return bindings.entrySet().stream()
        .map(
            binding ->
                Expressions.createComparison(
                    ScalarFunction.IS_NOT_DISTINCT,
                    others.getOrDefault(binding.getKey(), binding.getKey()),
                    binding.getValue()))
        .toList();
  }

  /** Returns the bound variables, followed by {@code variables}, without duplicates. */
  List<Variable> prependBindings(List<Variable> variables) {
    return Stream.concat(bindings.values().stream(), variables.stream()).distinct().toList();
  }

  /** Aggregates separately for each outer row. An outer row without rows gets no group. */
  Decorrelated aggregateRows(List<Variable> keys, List<AggregateCall> calls) {
    return new Decorrelated(
        new PlanNode.Aggregate(plan, prependBindings(keys), calls), bindings, List.of());
  }
}
