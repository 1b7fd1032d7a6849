package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.BroadcastChooser;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Groups one input of an aggregated inner join by the join keys, to broadcast fewer rows. Groups
 * that span partitions are estimates when one is missing, so they are used only if both inputs are
 * too large otherwise. See journal/fact-joins.md.
 */
public final class BroadcastAggregation {
  /** About as many rows of a few columns as one fragment can hold. */
  private static final double MAX_BROADCAST_ROW_COUNT = 8_000_000;

  /** Exchanging the rows of smaller groups costs less than grouping them in two phases. */
  private static final int MIN_EXCHANGED_GROUP_SIZE = 16;

  /**
   * {@code maxLocalGroupCount} is infinite if the groups span partitions or have no known bound.
   */
  private record Candidate(PlanNode plan, double groupCount, double maxLocalGroupCount) {
    boolean isBetterThanRows(double rowCount, boolean canExchangeRows) {
      return rowCount > MAX_BROADCAST_ROW_COUNT
          ? groupCount * (canExchangeRows ? MIN_EXCHANGED_GROUP_SIZE : 1) < rowCount
          : 2 * maxLocalGroupCount < rowCount;
    }
  }

  private final PlannerContext context;
  private final PlanNode input;
  private final List<AggregateCall> partialCalls = new ArrayList<>();

  private BroadcastAggregation(PlanNode input, PlannerContext context) {
    this.input = input;
    this.context = context;
  }

  public static PlanNode aggregateInputs(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> aggregateInputs(input, context));
    if (!(node instanceof PlanNode.Aggregate aggregate)) {
      return node;
    }
    PlanNode.Project project =
        aggregate.input() instanceof PlanNode.Project input
            ? input
            : new PlanNode.Project(
                aggregate.input(), Plans.createIdentityAssignments(aggregate.input().getOutputs()));
    RelationEstimator estimator = new RelationEstimator(context);
    if (!(project.input() instanceof PlanNode.Join join)
        || join.type() != JoinType.INNER
        || join.keys().isEmpty()
        || !estimator.needsBroadcast(join)) {
      return node;
    }
    double rowCount =
        Math.min(estimator.estimateRowCount(join.left()), estimator.estimateRowCount(join.right()));
    return Stream.of(0, 1)
        .filter(_ -> rowCount > BroadcastChooser.SMALL_ROW_COUNT)
        .flatMap(
            index ->
                new BroadcastAggregation(join.getInputs().get(index), context)
                    .rewriteAggregate(aggregate, project, join, index).stream())
        .filter(candidate -> candidate.isBetterThanRows(rowCount, context.plansShuffle()))
        .min(Comparator.comparingDouble(Candidate::groupCount))
        .map(Candidate::plan)
        .orElse(node);
  }

  private Optional<Candidate> rewriteAggregate(
      PlanNode.Aggregate aggregate, PlanNode.Project project, PlanNode.Join join, int inputIndex) {
    Map<Variable, Expression> definitions = Rewrites.getDefinitions(project);
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall original : aggregate.calls()) {
      Optional<AggregateCall> call =
          rewriteCall(
              Plans.mapExpressions(
                  original, item -> Expressions.substituteVariables(item, definitions)));
      if (call.isEmpty()) {
        return Optional.empty();
      }
      if (call.get().function() == original.function()) {
        calls.add(call.get());
      } else {
        calls.add(call.get().replaceOutput(context.copyVariable(original.output())));
        counts.add(
            new Assignment(
                original.output(),
                Expressions.createCoalesce(calls.getLast().output(), Expressions.createBigint(0))));
      }
    }
    List<Assignment> computedKeys =
        project.assignments().stream()
            .filter(
                item ->
                    aggregate.keys().contains(item.output())
                        && !item.output().equals(item.expression()))
            .toList();
    Set<Variable> required =
        Plans.getReferencedVariables(new PlanNode.Aggregate(join, aggregate.keys(), calls));
    required.addAll(Plans.getReferencedVariables(join));
    computedKeys.forEach(item -> Expressions.collectVariables(item.expression(), required));
    List<Variable> keys = input.getOutputs().stream().filter(required::contains).toList();
    if (!keys.stream().allMatch(key -> key.type().hasIdenticalEquals())) {
      return Optional.empty();
    }

    List<PlanNode> inputs = new ArrayList<>(join.getInputs());
    inputs.set(inputIndex, new PlanNode.Aggregate(input, keys, partialCalls));
    PlanNode groups =
        new PlanNode.Aggregate(
            Plans.appendAssignments(join.replaceInputs(inputs), computedKeys),
            aggregate.keys(),
            calls);
    RelationEstimator estimator = new RelationEstimator(context);
    return Optional.of(
        new Candidate(
            Plans.appendAssignments(groups, counts),
            estimator.estimateGroupCount(input, keys),
            estimator.isLocal(inputs.get(inputIndex))
                ? estimator.countCombinations(input, keys)
                : Double.POSITIVE_INFINITY));
  }

  /** Returns {@code call} over the grouped input; a count becomes a sum, which may be NULL. */
  private Optional<AggregateCall> rewriteCall(AggregateCall call) {
    AggregateFunction function = call.function();
    boolean isExtreme = function == AggregateFunction.MIN || function == AggregateFunction.MAX;
    boolean isTotal =
        function == AggregateFunction.COUNT
            || (function == AggregateFunction.SUM && call.output().type().kind().isNumber());
    if (!isExtreme && !isTotal) {
      return Optional.empty();
    }
    if (call.distinct()) {
      return Optional.of(call);
    }
    Expression argument =
        call.arguments().isEmpty() ? Expressions.createBigint(1) : call.arguments().getFirst();
    Expression term;
    if (isExtreme) {
      term = isPushable(argument) ? addPartial(function, call.output().type(), argument) : argument;
    } else {
      term =
          function == AggregateFunction.SUM
              ? rewriteSum(argument, call.output().type())
              : rewriteCount(argument);
    }
    return Optional.of(
        new AggregateCall(
            call.output(),
            isExtreme ? function : AggregateFunction.SUM,
            List.of(term),
            false,
            call.filter(),
            List.of()));
  }

  private Expression rewriteCount(Expression argument) {
    if (isPushable(argument) && context.getProperties(input).isNullable(argument)) {
      return addPartial(AggregateFunction.COUNT, DataType.BIGINT, argument);
    }
    return Expressions.createCase(
        Expressions.createIsNull(argument),
        Expressions.createBigint(0),
        addPartial(AggregateFunction.COUNT, DataType.BIGINT));
  }

  /** The terms have {@code type}, that of the sum, so they overflow only where it would. */
  private Expression rewriteSum(Expression argument, DataType type) {
    if (isPushable(argument)) {
      return addPartial(AggregateFunction.SUM, type, argument);
    }
    if (argument instanceof Call product
        && product.function() == ScalarFunction.MULTIPLY
        && type.hasLongEncoding()) {
      for (List<Expression> factors :
          List.of(product.arguments(), product.arguments().reversed())) {
        Expression factor = factors.getFirst();
        if (isPushable(factor) && factor.type().hasLongEncoding()) {
          DataType sumType = DataType.createNumeric(DataType.UNSPECIFIED, factor.type().scale());
          return multiplyValues(
              addPartial(AggregateFunction.SUM, sumType, factor), factors.getLast(), type);
        }
      }
    }
    return multiplyValues(
        Expressions.createCast(argument, type),
        addPartial(AggregateFunction.COUNT, DataType.BIGINT),
        type);
  }

  private static Expression multiplyValues(Expression left, Expression right, DataType type) {
    return Expressions.createCast(
        Expressions.createArithmetic(ScalarFunction.MULTIPLY, left, right), type);
  }

  /** A pushed expression is evaluated for the rows without a match too. */
  private boolean isPushable(Expression expression) {
    return Joins.readsOnly(expression, input.getOutputs()) && !ErrorAnalysis.canFail(expression);
  }

  private Variable addPartial(AggregateFunction function, DataType type, Expression... arguments) {
    for (AggregateCall call : partialCalls) {
      if (call.output().type().equals(type)
          && call.equals(AggregateCall.createCall(call.output(), function, arguments))) {
        return call.output();
      }
    }
    partialCalls.add(
        AggregateCall.createCall(context.createVariable("partial", type), function, arguments));
    return partialCalls.getLast().output();
  }
}
