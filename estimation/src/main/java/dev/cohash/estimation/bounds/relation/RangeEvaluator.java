package dev.cohash.estimation.bounds.relation;

import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNull;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.MonthIntervals;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.RoundingErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds expressions whose variables are known only by their ranges. */
public final class RangeEvaluator {
  private RangeEvaluator() {}

  /**
   * Returns the range of the non-NULL values of {@code expression}. A variable may be NULL unless
   * {@code ranges} maps its IS NULL test to zero.
   */
  public static Range evaluateRange(Expression expression, Map<Expression, Range> ranges) {
    Range known = ranges.get(expression);
    if (known != null) {
      return known;
    }
    if (MonthIntervals.hasMonthLiteral(expression)) {
      return Range.UNBOUNDED;
    }
    Map<Expression, BoundedValue> values = new HashMap<>();
    ranges.forEach(
        (key, range) -> {
          if (key instanceof Call && key.type().kind() != TypeKind.BOOLEAN) {
            values.put(key, BoundedValue.createInRange(NULL_DOUBLE, range));
          }
        });
    for (Variable variable : Expressions.getVariables(expression)) {
      Range range = ranges.getOrDefault(variable, Range.UNBOUNDED);
      BoundedValue value = BoundedValue.createInRange(createNull(variable.type()), range);
      values.put(
          variable,
          Range.ZERO.equals(ranges.get(createIsNull(variable)))
              ? BoundedValue.createBounded(value.estimate(), value.low(), value.high())
              : value);
    }
    try {
      BoundedValue value =
          new ExpressionBounder(values, RangeEvaluator::foldConstant).boundExpression(expression);
      return ConstantEvaluator.evaluateConstant(value.low()) instanceof Double low
              && ConstantEvaluator.evaluateConstant(value.high()) instanceof Double high
          ? RoundingErrors.widenRange(expression.type(), new Range(low, high))
          : Range.EMPTY;
    } catch (SqlException overflow) {
      // A bound left the domain of a function. That says nothing about the rows themselves.
      return Range.UNBOUNDED;
    }
  }

  /** Runs {@code plan} to find the range of each of {@code variables}, unseen rows included. */
  public static Map<Expression, Range> measureRanges(
      BoundedPlan plan, List<Variable> variables, BoundingContext context) {
    List<Variable> measured =
        variables.stream().filter(variable -> !ValueEncoding.isOpaque(variable.type())).toList();
    Map<Expression, Range> ranges = new HashMap<>();
    if (measured.isEmpty()) {
      return ranges;
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (Variable variable : measured) {
      // Encoding preserves the order, so only the extremes of a certain column need it.
      boolean encodesRows =
          plan.isUncertain(variable)
              || !(variable.type().hasLongEncoding() || variable.type().kind() == TypeKind.NUMERIC);
      BoundedValue value = MonthIntervals.openForMerging(plan.getValue(variable));
      for (AggregateFunction function : List.of(AggregateFunction.MIN, AggregateFunction.MAX)) {
        Expression bound = function == AggregateFunction.MIN ? value.low() : value.high();
        Expression argument = encodesRows ? bound : variable;
        calls.add(
            AggregateCall.createCall(
                context.createVariable("end", argument.type()), function, argument));
      }
    }
    Batch ends = context.executePlan(new PlanNode.Aggregate(plan.node(), List.of(), calls));
    for (int index = 0; index < measured.size(); index++) {
      Range range = readRange(ends, 2 * index, measured.get(index).type());
      for (UnseenRows unseen : plan.unseenRows()) {
        range = range.spanRange(unseen.getRange(measured.get(index)));
      }
      ranges.put(measured.get(index), range);
    }
    return ranges;
  }

  /** Reads the least and the greatest value of {@code type} from adjacent columns. */
  private static Range readRange(Batch ends, int lowIndex, DataType type) {
    Object least = ends.getValue(0, lowIndex);
    Object greatest = ends.getValue(0, lowIndex + 1);
    if (least == null || greatest == null) {
      return Range.EMPTY;
    }
    DataType endType = ends.types().get(lowIndex);
    Range range =
        new Range(
            ValueEncoding.encodeValue(endType, least),
            ValueEncoding.encodeValue(endType, greatest));
    // A numeric beyond the range of a double is not infinite.
    return type.kind() == TypeKind.NUMERIC
            && (range.low() == Double.POSITIVE_INFINITY || range.high() == Double.NEGATIVE_INFINITY)
        ? Range.UNBOUNDED
        : RoundingErrors.widenRange(type, range);
  }

  private static Expression foldConstant(Expression expression) {
    return expression instanceof Literal
        ? expression
        : new Literal(expression.type(), ConstantEvaluator.evaluateConstant(expression));
  }
}
