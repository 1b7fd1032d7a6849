package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAtMost;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;

import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Bounds the bias that the branch of the split and NULL keys gives a sum over all keys. */
record BranchBias(PlanBounder bounder, BoundingContext context) {
  /**
   * Returns whether that bias is negligible in every group of {@code aggregate}.
   *
   * @param aggregate its input is a UnionAll of {@code branch} and the branches of the other keys
   * @param outputIndex the summed output of each branch
   */
  boolean isNegligible(PlanNode.Aggregate aggregate, PlanNode branch, int outputIndex) {
    PlanNode union = aggregate.input();
    List<Integer> keyIndexes = aggregate.keys().stream().map(union.getOutputs()::indexOf).toList();
    List<PlanNode> terms = new ArrayList<>();
    for (PlanNode input : union.getInputs()) {
      BoundedPlan rows = bounder.boundPlan(input);
      BoundedValue value = rows.getValue(input.getOutputs().get(outputIndex));
      Expression estimate = createCoalesce(ValueEncoding.encodeExpression(value.estimate()), ZERO);
      Stream<Expression> columns =
          Stream.concat(
              keyIndexes.stream()
                  .map(index -> rows.getValue(input.getOutputs().get(index)).estimate()),
              Stream.of(
                  estimate, input.equals(branch) ? boundBias(branch, value, estimate) : ZERO));
      terms.add(
          new PlanNode.Project(
              rows.node(),
              columns
                  .map(
                      column ->
                          new Assignment(context.createVariable("term", column.type()), column))
                  .toList()));
    }
    return countBiasedGroups(aggregate.keys(), terms) == 0;
  }

  /** Each of {@code terms} has the keys, an estimate, and the limit of its bias. */
  private long countBiasedGroups(List<Variable> keys, List<PlanNode> terms) {
    Variable estimate = context.createVariable("estimate", DataType.DOUBLE);
    Variable bias = context.createVariable("bias", DataType.DOUBLE);
    Variable estimateSum = context.createVariable("estimate", DataType.DOUBLE);
    Variable biasSum = context.createVariable("bias", DataType.DOUBLE);
    PlanNode sums =
        new PlanNode.Aggregate(
            new PlanNode.UnionAll(
                terms, Stream.concat(keys.stream(), Stream.of(estimate, bias)).toList()),
            keys,
            List.of(
                AggregateCall.createCall(estimateSum, AggregateFunction.SUM, estimate),
                AggregateCall.createCall(biasSum, AggregateFunction.SUM, bias)));
    return context.countRows(
        sums,
        isLess(
            createProduct(
                applyFunction(ScalarFunction.ABS, estimateSum),
                createDouble(SupportThresholds.MAX_RELATIVE_BIAS)),
            biasSum));
  }

  /**
   * A key's true first rows are among its seen first rows unless they are missing. The missing ones
   * are therefore expected to hold at most r times the sum of those, if no value is negative.
   */
  private Expression boundBias(PlanNode branch, BoundedValue value, Expression estimate) {
    Expression distance =
        createGreatest(
            createDifference(value.high(), estimate), createDifference(estimate, value.low()));
    double ratio = findFirstRowRatio(branch);
    return Double.isFinite(ratio)
        ? createLeast(
            distance,
            keepWhere(isAtMost(ZERO, value.low()), createProduct(estimate, createDouble(ratio))))
        : distance;
  }

  /** Returns r if {@code node} sums the first rows of a sample, and otherwise infinity. */
  private double findFirstRowRatio(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate _, PlanNode.Project _ ->
          findFirstRowRatio(node.getInputs().getFirst());
      case PlanNode.Filter(PlanNode.Window window, Expression predicate)
          when window.input() instanceof PlanNode.Gather rows
              && RankLimit.findLimit(window, Expressions.splitConjuncts(predicate)) != null ->
          bounder.boundPlan(rows).unseenRows().stream()
              .mapToDouble(unseen -> unseen.frequency().ratio())
              .max()
              .orElse(Double.POSITIVE_INFINITY);
      default -> Double.POSITIVE_INFINITY;
    };
  }
}
