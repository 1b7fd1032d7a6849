package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.ParsedExpression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The calls of {@code random()} in one query level. Each is a variable, which is computed for the
 * rows of the first step that reads it, such as WHERE before the grouping and HAVING after it.
 */
final class RandomCalls {
  private final StatementContext context;
  private final Map<Long, Variable> variablesBySeed = new LinkedHashMap<>();
  private final Set<Variable> computedVariables = new HashSet<>();

  RandomCalls(StatementContext context) {
    this.context = context;
  }

  static SqlException createPositionError(String position) {
    return createUnsupportedError(
        "random() in " + position,
        "Compute it as a column of a WITH query, or of a subquery in the outermost FROM.");
  }

  /** Returns whether a node of {@code plan} that passes {@code filter} computes a random number. */
  static boolean containsCall(PlanNode plan, Predicate<PlanNode> filter) {
    return Plans.containsNestedMatch(
        plan,
        node ->
            Plans.getExpressions(node).stream()
                    .anyMatch(
                        expression ->
                            Expressions.containsMatch(
                                expression,
                                operand ->
                                    operand instanceof Call call
                                        && call.function() == ScalarFunction.RANDOM))
                && filter.test(node));
  }

  Variable addCall(ParsedExpression.FunctionCall call) {
    return variablesBySeed.computeIfAbsent(
        context.getRandomSeed(call), _ -> context.createVariable("random", DataType.DOUBLE));
  }

  boolean isEmpty() {
    return variablesBySeed.isEmpty();
  }

  /** Returns {@code input} with the numbers that {@code readers} need and no earlier step has. */
  PlanNode appendNumbers(PlanNode input, Iterable<? extends Expression> readers) {
    if (isEmpty()) {
      return input;
    }
    Set<Variable> required = new HashSet<>();
    readers.forEach(reader -> Expressions.collectVariables(reader, required));
    required.retainAll(Set.copyOf(variablesBySeed.values()));
    required.removeAll(computedVariables);
    if (required.isEmpty()) {
      return input;
    }
    computedVariables.addAll(required);
    IdentifiedRows rows = IdentifiedRows.identifyRows(context, input);
    List<Assignment> assignments = new ArrayList<>();
    variablesBySeed.forEach(
        (seed, variable) -> {
          if (required.contains(variable)) {
            assignments.add(new Assignment(variable, rows.createRandomNumber(seed)));
          }
        });
    return Plans.appendAssignments(rows.plan(), assignments);
  }

  /** Returns {@code input} with every number that no earlier step has. */
  PlanNode appendRemainingNumbers(PlanNode input) {
    return appendNumbers(input, variablesBySeed.values());
  }

  /** A correlated {@code plan} would repeat its numbers for each outer row. */
  static void checkUncorrelated(PlanNode plan) {
    if (!Plans.getFreeVariables(plan).isEmpty()) {
      throw createPositionError("a correlated subquery");
    }
  }
}
