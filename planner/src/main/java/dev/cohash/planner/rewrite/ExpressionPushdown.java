package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ExpressionPrinter;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves an expression that reads only a parent or a dimension into that input of the join, where it
 * is evaluated once per row of that table and not once per child row.
 */
public final class ExpressionPushdown {
  /** Each pushed expression is a further column that the join gathers for every row. */
  private static final int MAX_PUSHED_EXPRESSION_COUNT = 32;

  private final PlannerContext context;
  private final Map<Expression, Variable> pushedExpressions = new HashMap<>();
  private PlanNode input;

  private ExpressionPushdown(PlanNode input, PlannerContext context) {
    this.input = input;
    this.context = context;
  }

  public static PlanNode pushExpressions(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> pushExpressions(input, context));
    if (node instanceof PlanNode.Join join) {
      // The condition is evaluated for pairs of rows, as a filter above a cross join would be.
      ExpressionPushdown pushdown =
          new ExpressionPushdown(
              new PlanNode.Join(
                  JoinType.INNER, join.left(), join.right(), join.keys(), Literal.TRUE),
              context);
      return Plans.mapExpressions(join, pushdown::replaceLargestExpressions)
          .replaceInputs(pushdown.input.getInputs());
    }
    if (node.getInputs().size() != 1) {
      return node;
    }
    ExpressionPushdown pushdown = new ExpressionPushdown(node.getInputs().getFirst(), context);
    PlanNode rewritten = Plans.mapExpressions(node, pushdown::replaceLargestExpressions);
    return rewritten.replaceInputs(List.of(pushdown.input));
  }

  private Expression replaceLargestExpressions(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression;
    }
    return pushExpression(call)
        .or(() -> ThresholdRounding.roundThreshold(call, this::pushExpression))
        .orElseGet(() -> Expressions.mapOperands(call, this::replaceLargestExpressions));
  }

  /** Returns a variable for {@code expression}, if an input of a join below can compute it. */
  private Optional<Expression> pushExpression(Expression expression) {
    if (pushedExpressions.size() < MAX_PUSHED_EXPRESSION_COUNT
        && !pushedExpressions.containsKey(expression)
        && !ErrorAnalysis.canFail(expression)) {
      String name =
          expression instanceof Call call
              ? ExpressionPrinter.getFunctionName(call.function())
              : "value";
      Variable output = context.createVariable(name, expression.type());
      pushAssignment(input, output, expression)
          .ifPresent(
              rewritten -> {
                input = rewritten;
                pushedExpressions.put(expression, output);
              });
    }
    return Optional.ofNullable(pushedExpressions.get(expression));
  }

  /** Returns {@code node} with a further output, if a join in it has an input that computes it. */
  private Optional<PlanNode> pushAssignment(PlanNode node, Variable output, Expression expression) {
    return switch (node) {
      case PlanNode.Filter filter ->
          pushAssignment(filter.input(), output, expression)
              .map(rewritten -> new PlanNode.Filter(rewritten, filter.predicate()));
      case PlanNode.Project project -> {
        Expression inlined =
            Expressions.substituteVariables(expression, Rewrites.getDefinitions(project));
        if (!Rewrites.canInline(inlined) || ErrorAnalysis.canFail(inlined)) {
          yield Optional.empty();
        }
        List<Assignment> assignments = new ArrayList<>(project.assignments());
        assignments.add(new Assignment(output, output));
        yield pushAssignment(project.input(), output, inlined)
            .map(rewritten -> new PlanNode.Project(rewritten, assignments));
      }
      case PlanNode.Join join when join.type() != JoinType.FULL ->
          pushIntoJoin(join, output, expression);
      default -> Optional.empty();
    };
  }

  private Optional<PlanNode> pushIntoJoin(
      PlanNode.Join join, Variable output, Expression expression) {
    if (Joins.readsOnly(expression, join.left().getOutputs())) {
      return pushAssignment(join.left(), output, expression)
          .map(left -> join.replaceInputs(List.of(left, join.right())));
    }
    List<Variable> rightOutputs = join.right().getOutputs();
    if (!Joins.readsOnly(expression, rightOutputs)
        || !(join.type() == JoinType.INNER || NullAnalysis.propagatesNull(expression, rightOutputs))
        || !context.getProperties(join.right()).hasOneMatch(join)) {
      return Optional.empty();
    }
    PlanNode right =
        pushAssignment(join.right(), output, expression)
            .orElseGet(
                () ->
                    Plans.appendAssignments(
                        join.right(), List.of(new Assignment(output, expression))));
    return Optional.of(join.replaceInputs(List.of(join.left(), right)));
  }
}
