package dev.cohash.engine.rewrite;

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
import dev.cohash.engine.scan.VirtualColumns;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a parent's row decide whether its value counts in a distinct count over its children. A
 * count of customers over lines then tests for NULL and split keys once per order, and each line
 * fetches a flag and a value that are never NULL, in 32 bits.
 */
final class ParentValueRewriter {
  /** These cannot fail, so they may be evaluated for a parent that has no children. */
  private static final Set<ScalarFunction> SAFE_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.IS_NULL,
          ScalarFunction.IN);

  /** {@code value} counts in the rows in which {@code filter} is true. */
  private record GuardedValue(Expression filter, Expression value) {}

  private final SyntheticVariables variables;
  private final Map<Expression, Variable> pushedExpressions = new HashMap<>();
  private PlanNode rows;

  private ParentValueRewriter(PlanNode rows, SyntheticVariables variables) {
    this.rows = rows;
    this.variables = variables;
  }

  /** Returns an equivalent plan with the same outputs. Follows {@link OrdinalRewriter}. */
  static PlanNode rewritePlan(PlanNode plan, SyntheticVariables variables) {
    return Plans.transformBottomUp(
        plan,
        node -> {
          if (!(node instanceof PlanNode.Aggregate aggregate)) {
            return node;
          }
          return aggregate.input() instanceof PlanNode.Expand expand
              ? new ParentValueRewriter(expand.input(), variables).rewriteSets(aggregate, expand)
              : new ParentValueRewriter(aggregate.input(), variables).rewriteCalls(aggregate);
        });
  }

  private PlanNode rewriteCalls(PlanNode.Aggregate aggregate) {
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    calls.replaceAll(
        call -> pushCall(call).map(pushed -> replaceInputs(call, pushed)).orElse(call));
    return new PlanNode.Aggregate(rows, aggregate.keys(), calls);
  }

  /** Rewrites the guarded values of all sets, and the calls that only the first set has. */
  private PlanNode rewriteSets(PlanNode.Aggregate aggregate, PlanNode.Expand expand) {
    List<Variable> outputs = new ArrayList<>(expand.outputs());
    List<List<Expression>> projections = new ArrayList<>();
    for (List<Expression> projection : expand.projections()) {
      projections.add(new ArrayList<>(projection));
      projections.getLast().replaceAll(item -> Expressions.transformBottomUp(item, this::pushCase));
    }
    Map<Variable, Expression> firstSet = new HashMap<>();
    for (int index = 0; index < expand.outputs().size(); index++) {
      firstSet.put(outputs.get(index), expand.projections().getFirst().get(index));
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      GuardedValue pushed =
          readsOnlyFirstSet(call, expand)
              ? pushCall(
                      Plans.mapExpressions(
                          call, item -> Expressions.substituteVariables(item, firstSet)))
                  .orElse(null)
              : null;
      calls.add(
          pushed == null
              ? call
              : replaceInputs(
                  call,
                  new GuardedValue(
                      addOutput(pushed.filter(), outputs, projections),
                      addOutput(pushed.value(), outputs, projections))));
    }
    return new PlanNode.Aggregate(
        new PlanNode.Expand(rows, outputs, projections), aggregate.keys(), calls);
  }

  private static boolean readsOnlyFirstSet(AggregateCall call, PlanNode.Expand expand) {
    int index =
        call.arguments().size() == 1 ? expand.outputs().indexOf(call.arguments().get(0)) : -1;
    return index >= 0
        && expand.projections().stream().skip(1).allMatch(set -> isNull(set.get(index)));
  }

  private Variable addOutput(
      Expression value, List<Variable> outputs, List<List<Expression>> projections) {
    outputs.add(variables.createVariable("parent_value", value.type()));
    projections.getFirst().add(value);
    projections.stream().skip(1).forEach(set -> set.add(Expressions.createNull(value.type())));
    return outputs.getLast();
  }

  private static AggregateCall replaceInputs(AggregateCall call, GuardedValue inputs) {
    return new AggregateCall(
        call.output(), call.function(), List.of(inputs.value()), true, inputs.filter(), List.of());
  }

  private Optional<GuardedValue> pushCall(AggregateCall call) {
    return call.function() == AggregateFunction.COUNT
            && call.distinct()
            && call.arguments().size() == 1
        ? pushValue(call.filter(), call.arguments().getFirst())
        : Optional.empty();
  }

  private Expression pushCase(Expression expression) {
    return expression instanceof Call call
            && call.function() == ScalarFunction.CASE
            && call.arguments().size() == 3
            && isNull(call.arguments().getLast())
            && call.arguments().get(1).type().equals(call.type())
        ? pushValue(call.arguments().getFirst(), call.arguments().get(1))
            .map(pushed -> Expressions.createGuardedValue(pushed.filter(), pushed.value()))
            .orElse(expression)
        : expression;
  }

  /** Returns an equivalent of an integer and its filter, if the integer is a parent's column. */
  private Optional<GuardedValue> pushValue(@Nullable Expression filter, Expression argument) {
    PlanNode.Join join =
        argument instanceof Variable value && value.type().kind().isInteger()
            ? findParentJoin(rows, value)
            : null;
    if (join == null) {
      return Optional.empty();
    }
    List<Expression> parentTests = new ArrayList<>(List.of(Expressions.createIsNotNull(argument)));
    List<Expression> tests = new ArrayList<>();
    for (Expression test :
        filter == null ? List.<Expression>of() : Expressions.splitConjuncts(filter)) {
      (canPush(test, join) ? parentTests : tests).add(test);
    }
    Variable source = (Variable) argument;
    tests.addFirst(
        pushExpression(
            Expressions.createCoalesce(Expressions.createAnd(parentTests), Literal.FALSE), source));
    Expression value = Expressions.createCoalesce(argument, new Literal(argument.type(), 0L));
    return Optional.of(
        new GuardedValue(Expressions.createAnd(tests), pushExpression(value, source)));
  }

  private static boolean canPush(Expression test, PlanNode.Join join) {
    return !Expressions.containsMatch(
        test,
        part ->
            !switch (part) {
              case Literal _ -> true;
              case Variable variable -> join.right().getOutputs().contains(variable);
              case Call call -> SAFE_FUNCTIONS.contains(call.function());
              default -> false;
            });
  }

  /**
   * Returns the join by ordinal whose right input supplies {@code value}. The ordinal itself is
   * left alone, since a morsel confines it.
   */
  private static PlanNode.@Nullable Join findParentJoin(PlanNode node, Variable value) {
    return switch (node) {
      case PlanNode.Join join when join.right().getOutputs().contains(value) ->
          join.type() == JoinType.INNER
                  && join.keys().size() == 1
                  && !join.keys().getFirst().right().equals(value)
                  && isRowOrdinal(join.right(), join.keys().getFirst().right())
              ? join
              : null;
      case PlanNode.Join join ->
          join.type() == JoinType.FULL ? null : findParentJoin(join.left(), value);
      case PlanNode.Filter _,
          PlanNode.Project _,
          PlanNode.ForEachBucket _,
          PlanNode.ForEachPartition _ ->
          node.getInputs().getFirst().getOutputs().contains(value)
              ? findParentJoin(node.getInputs().getFirst(), value)
              : null;
      default -> null;
    };
  }

  private static boolean isRowOrdinal(PlanNode node, Variable key) {
    return switch (node) {
      case PlanNode.Scan scan ->
          scan.outputs().contains(key)
              && scan.columnIndexes().get(scan.outputs().indexOf(key))
                  == VirtualColumns.ROW_ORDINAL;
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          isRowOrdinal(node.getInputs().getFirst(), key);
      default -> false;
    };
  }

  /** Computes {@code expression} in the right input of the join that supplies {@code source}. */
  private Variable pushExpression(Expression expression, Variable source) {
    return pushedExpressions.computeIfAbsent(
        expression,
        _ -> {
          Variable output = variables.createVariable("parent_value", expression.type());
          rows = insertAssignment(rows, new Assignment(output, expression), source);
          return output;
        });
  }

  private static PlanNode insertAssignment(PlanNode node, Assignment assignment, Variable source) {
    if (node instanceof PlanNode.Join join && join.right().getOutputs().contains(source)) {
      return join.replaceInputs(
          List.of(join.left(), Plans.appendAssignments(join.right(), List.of(assignment))));
    }
    List<PlanNode> inputs = new ArrayList<>(node.getInputs());
    inputs.set(0, insertAssignment(inputs.getFirst(), assignment, source));
    if (node instanceof PlanNode.Project project) {
      List<Assignment> assignments = new ArrayList<>(project.assignments());
      assignments.add(new Assignment(assignment.output(), assignment.output()));
      return new PlanNode.Project(inputs.getFirst(), assignments);
    }
    return node.replaceInputs(inputs);
  }

  private static boolean isNull(Expression expression) {
    return expression instanceof Literal(_, Object value) && value == null;
  }
}
