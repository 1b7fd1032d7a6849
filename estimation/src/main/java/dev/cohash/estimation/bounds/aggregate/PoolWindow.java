package dev.cohash.estimation.bounds.aggregate;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import java.util.List;

/**
 * Gives each group the <em>pool</em> of the rows with uncertain keys that may belong to it. With
 * one uncertain integer key, such as a tile, those are only the rows of the nearby groups.
 *
 * @param keyedRows the rows of {@code input}, with the estimate of each of {@code keys}
 * @param hasCertainKeys whether the keys of one of {@code keyedRows} are certain
 */
record PoolWindow(
    List<Variable> keys,
    BoundedPlan input,
    PlanNode keyedRows,
    Expression hasCertainKeys,
    BoundingContext context) {
  /** Returns {@code groups} with {@code calls}, whose frames are the whole window partition. */
  PlanNode appendCalls(PlanNode groups, List<WindowCall> calls) {
    List<Variable> certainKeys = keys.stream().filter(key -> !input.isUncertain(key)).toList();
    List<Variable> uncertainKeys = keys.stream().filter(input::isUncertain).toList();
    Variable key = uncertainKeys.getFirst();
    double maxDistance =
        context.canExecute() && uncertainKeys.size() == 1 && key.type().kind().isInteger()
            ? measureMaxDistance(key)
            : Double.POSITIVE_INFINITY;
    if (!Double.isFinite(maxDistance)) {
      return new PlanNode.Window(groups, certainKeys, List.of(), calls);
    }
    Variable position = context.createVariable("position", DataType.DOUBLE);
    WindowCall.Frame frame =
        new WindowCall.Frame(
            WindowCall.Unit.RANGE,
            new WindowCall.Bound(
                WindowCall.BoundKind.PRECEDING,
                createDifference(position, createDouble(maxDistance))),
            new WindowCall.Bound(
                WindowCall.BoundKind.FOLLOWING, createSum(position, createDouble(maxDistance))));
    return new PlanNode.Window(
        Plans.appendAssignments(
            groups, List.of(new Assignment(position, createCast(key, DataType.DOUBLE)))),
        certainKeys,
        List.of(new SortKey(position, false, false)),
        calls.stream()
            .map(call -> new WindowCall(call.output(), call.function(), call.arguments(), frame))
            .toList());
  }

  /** Returns the most by which the estimated {@code key} of a row and that of its group differ. */
  private double measureMaxDistance(Variable key) {
    BoundedValue value = RoundingErrors.widenBounds(input.getValue(key));
    Expression estimate = createCast(key, DataType.DOUBLE);
    AggregateCall distance =
        createCall(
            AggregateFunction.MAX,
            selectCase(
                hasCertainKeys,
                ZERO,
                selectCase(
                    createOr(value.isNullPossible(), isAbsent(key)),
                    PLUS_INFINITY,
                    createGreatest(
                        createDifference(value.high(), estimate),
                        createDifference(estimate, value.low())))));
    // A group without a row of certain keys represents a true group that is itself displaced.
    AggregateCall factor =
        createCall(
            AggregateFunction.MIN, selectCase(hasCertainKeys, createDouble(1), createDouble(2)));
    Batch maxima =
        context.executePlan(
            new PlanNode.Aggregate(
                new PlanNode.Aggregate(keyedRows, keys, List.of(distance, factor)),
                List.of(),
                List.of(
                    createCall(AggregateFunction.MAX, distance.output()),
                    createCall(AggregateFunction.MAX, factor.output()))));
    return maxima.getValue(0, 0) instanceof Double maxDistance
            && maxima.getValue(0, 1) instanceof Double maxFactor
        ? maxDistance * maxFactor
        : Double.POSITIVE_INFINITY;
  }

  private AggregateCall createCall(AggregateFunction function, Expression argument) {
    return AggregateCall.createCall(
        context.createVariable("distance", DataType.DOUBLE), function, argument);
  }
}
