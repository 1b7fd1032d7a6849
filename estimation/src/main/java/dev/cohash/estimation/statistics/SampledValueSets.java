package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.DoubleExpressions.isLess;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.BoundedPlan;
import dev.cohash.estimation.bounds.BoundedValue;
import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.DoubleExpressions;
import dev.cohash.estimation.bounds.RowState;
import dev.cohash.estimation.bounds.ValueEncoding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates an Aggregate with value sets from a hash sample of its merged rows, which has only a
 * part of each group. That gives distinct counts, and no other value.
 */
public final class SampledValueSets {
  /** A group with fewer sampled rows was probably lucky to be seen, so it is not scaled up. */
  private static final long MIN_ROW_COUNT = 10;

  private SampledValueSets() {}

  /** {@code sampledRows} are one in {@code divisor} of the merged rows. */
  public static BoundedPlan estimateGroups(
      AggregateDecomposition decomposition,
      PlanNode sampledRows,
      int divisor,
      BoundingContext context) {
    Variable rowCount = context.createVariable("sampled_rows", DataType.BIGINT);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      Variable seen = call.output();
      BoundedValue unknown = BoundedValue.createUnbounded(Expressions.createNull(seen.type()));
      if (call.function() == AggregateFunction.COUNT
          && decomposition.findValueSet(call).isPresent()) {
        Expression isUnseen =
            Expressions.createOr(
                isLess(rowCount, Expressions.createBigint(MIN_ROW_COUNT)),
                isLess(seen, Expressions.createBigint(1)));
        Expression scaled =
            Expressions.createArithmetic(
                ScalarFunction.MULTIPLY, seen, Expressions.createBigint(divisor));
        values.put(
            seen,
            new BoundedValue(
                DoubleExpressions.keepWhere(Expressions.createNot(isUnseen), scaled),
                ValueEncoding.encodeExpression(seen),
                PLUS_INFINITY,
                Literal.FALSE,
                isUnseen));
      } else {
        values.put(
            seen,
            new BoundedValue(
                unknown.estimate(), unknown.low(), unknown.high(), Literal.TRUE, Literal.TRUE));
      }
    }
    return new BoundedPlan(
        decomposition.finishRows(
            decomposition.readRows(sampledRows),
            List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT))),
        values,
        RowState.CERTAIN,
        List.of(),
        List.of());
  }
}
