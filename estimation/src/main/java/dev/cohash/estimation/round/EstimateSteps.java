package dev.cohash.estimation.round;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.SignChanges;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the steps and turning points on which each value of a query depends, over the estimates of
 * all its Aggregates. One missed interval can decide such a term, and the margins of the other
 * terms of a sum do not compensate for it.
 */
final class EstimateSteps {
  private final PlanNode.Aggregate groups;

  /** For each variable that is computed from an estimate, the steps on which it depends. */
  private final Map<Expression, Set<Call>> stepsByEstimate = new HashMap<>();

  /** The functions of those estimates that are unchanged outputs of an Aggregate on the nodes. */
  private final Map<Expression, AggregateFunction> functions = new HashMap<>();

  /** {@code groups} is an Aggregate of {@code query} that is estimated whatever its input. */
  EstimateSteps(PlanNode query, PlanNode.Aggregate groups) {
    this.groups = groups;
    addEstimates(query);
  }

  int countSteps(Expression expression) {
    return listSteps(expression).size();
  }

  /** Returns whether {@code expression} depends on a comparison, on which many groups may tie. */
  boolean hasThreshold(Expression expression) {
    return listSteps(expression).stream().anyMatch(this::isThreshold);
  }

  /** A formula is guarded against totals of 0 or 1, which few groups have. */
  static boolean hasOnlyGuardConstants(Expression condition) {
    return !Expressions.containsMatch(
        condition,
        operand ->
            operand instanceof Literal(_, Number value)
                && Double.isFinite(value.doubleValue())
                && Math.abs(value.doubleValue()) > 1);
  }

  /** Visits the operators bottom-up; returns whether {@code node} reads an estimate. */
  private boolean addEstimates(PlanNode node) {
    if (node instanceof PlanNode.Aggregate aggregate
        && (aggregate.input() instanceof PlanNode.Gather || aggregate.equals(groups))) {
      for (AggregateCall call : aggregate.calls()) {
        if (call.function() != AggregateFunction.ANY_VALUE) {
          functions.put(call.output(), call.function());
          stepsByEstimate.put(call.output(), new HashSet<>());
        }
      }
      return true;
    }
    boolean readsEstimate = false;
    for (PlanNode input : node.getInputs()) {
      readsEstimate |= addEstimates(input);
    }
    if (readsEstimate) {
      addOutputs(node);
    }
    return readsEstimate;
  }

  private void addOutputs(PlanNode node) {
    List<Variable> outputs = node.getOutputs();
    Set<Variable> inputVariables = new HashSet<>();
    node.getInputs().forEach(input -> inputVariables.addAll(input.getOutputs()));
    for (int index = 0; index < outputs.size(); index++) {
      Variable output = outputs.get(index);
      switch (node) {
        case PlanNode.Project project ->
            assignValue(output, project.assignments().get(index).expression());
        case PlanNode.UnionAll _, PlanNode.Expand _ ->
            Plans.getBranchValues(node, index).forEach(value -> assignValue(output, value));
        default -> {
          if (!inputVariables.contains(output)) {
            stepsByEstimate.putIfAbsent(output, new HashSet<>());
          }
        }
      }
    }
  }

  private void assignValue(Variable output, Expression value) {
    if (isEstimate(value)) {
      Set<Call> steps = listSteps(value);
      stepsByEstimate.computeIfAbsent(output, _ -> new HashSet<>()).addAll(steps);
      functions.computeIfAbsent(output, _ -> functions.get(value));
    }
  }

  private Set<Call> listSteps(Expression expression) {
    if (!(expression instanceof Call call)) {
      return new HashSet<>(stepsByEstimate.getOrDefault(expression, Set.of()));
    }
    Set<Call> steps = new HashSet<>();
    // The square that a variance subtracts is no turning point of that variance.
    boolean isVariance =
        call.function() == ScalarFunction.SUBTRACT && !SignChanges.mayChangeSign(call);
    for (Expression argument : call.arguments()) {
      Set<Call> argumentSteps = listSteps(argument);
      if (isVariance) {
        argumentSteps.remove(argument);
      }
      steps.addAll(argumentSteps);
    }
    // A rounding or power of other steps depends on no further interval.
    if ((isThreshold(call) || (steps.isEmpty() && isNonlinearTerm(call))) && isEstimate(call)) {
      steps.add(call);
    }
    return steps;
  }

  private boolean isThreshold(Call call) {
    return switch (call.function()) {
      case ABS, LEAST, GREATEST, SIGN -> true;
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          !hasOnlyGuardConstants(call)
              || call.arguments().stream().noneMatch(functions::containsKey)
              || call.arguments().stream().allMatch(this::isEstimate);
      default -> false;
    };
  }

  /** Returns whether {@code call} rounds, tests for a value, or has a turning point. */
  private boolean isNonlinearTerm(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case FLOOR, CEIL, ROUND, TRUNC, MODULO, WIDTH_BUCKET, POWER -> true;
      case DIVIDE -> call.type().kind().isInteger();
      case CAST -> call.type().kind().isInteger() && !ValueEncoding.isSmoothCast(call);
      case EQUAL, NOT_EQUAL, IS_NOT_DISTINCT, IN ->
          !hasOnlyGuardConstants(call)
              || Expressions.containsMatch(call, SignChanges::mayChangeSign)
              || arguments.stream().noneMatch(Literal.class::isInstance);
      case MULTIPLY ->
          Expressions.getVariables(arguments.getFirst())
                  .equals(Expressions.getVariables(arguments.getLast()))
              && !isPairCount(call);
      default -> false;
    };
  }

  /** The divisor n·n or n·(n − 1) of a variance is monotonic in n. */
  private boolean isPairCount(Call product) {
    return !Expressions.containsMatch(product, SignChanges::mayChangeSign)
        && Expressions.getVariables(product).stream()
            .allMatch(variable -> functions.get(variable) == AggregateFunction.COUNT);
  }

  private boolean isEstimate(Expression expression) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Variable && stepsByEstimate.containsKey(operand));
  }
}
