package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Removes the NULL tests that the schema, the manifest or an earlier filter decides. */
public final class NullSimplifier {
  private NullSimplifier() {}

  public static PlanNode removeNullTests(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> removeNullTests(input, context));
    if (node.getInputs().isEmpty()) {
      return node;
    }
    PlanNode input =
        node instanceof PlanNode.Join join
            ? Joins.createUnkeyedJoin(JoinType.INNER, join.left(), join.right(), List.of())
            : node.getInputs().getFirst();
    return switch (Plans.mapExpressions(node, item -> simplifyExpression(item, input, context))) {
      case PlanNode.Filter filter -> Plans.createFilter(filter.input(), filter.predicate());
      case PlanNode.Aggregate aggregate -> shareCalls(aggregate, context.getProperties(input));
      case PlanNode simplified -> simplified;
    };
  }

  private static Expression simplifyExpression(
      Expression expression, PlanNode input, PlannerContext context) {
    Expression simplified =
        Expressions.transformBottomUp(
            expression,
            operand -> {
              if (!(operand instanceof Call call)
                  || (call.function() != ScalarFunction.IS_NULL
                      && call.function() != ScalarFunction.COALESCE)
                  || context.getProperties(input).isNullable(call.arguments().getFirst())) {
                return operand;
              }
              return call.function() == ScalarFunction.IS_NULL
                  ? Literal.FALSE
                  : Expressions.createCast(call.arguments().getFirst(), call.type());
            });
    return simplified.equals(expression)
        ? expression
        : ExpressionSimplifier.simplifyExpression(simplified);
  }

  /** Counts rows in place of a column without NULL, and computes equal calls once. */
  private static PlanNode shareCalls(PlanNode.Aggregate aggregate, PlanProperties input) {
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> duplicates = new ArrayList<>();
    for (AggregateCall original : aggregate.calls()) {
      AggregateCall call =
          countsEveryRow(original, input)
              ? new AggregateCall(
                  original.output(),
                  AggregateFunction.COUNT,
                  List.of(),
                  false,
                  original.filter(),
                  List.of())
              : original;
      Optional<Variable> equal =
          calls.stream()
              .filter(
                  other ->
                      other.output().type().equals(call.output().type())
                          && other.replaceOutput(call.output()).equals(call))
              .map(AggregateCall::output)
              .findFirst();
      equal.ifPresentOrElse(
          output -> duplicates.add(new Assignment(call.output(), output)), () -> calls.add(call));
    }
    return Plans.appendAssignments(
        new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls), duplicates);
  }

  private static boolean countsEveryRow(AggregateCall call, PlanProperties input) {
    return call.function() == AggregateFunction.COUNT
        && call.arguments().size() == 1
        && !input.isNullable(call.arguments().getFirst())
        && (!call.distinct()
            || (call.arguments().getFirst() instanceof Variable key
                && input.isUnique(List.of(key))));
  }
}
