package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;

import com.google.common.collect.Lists;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RelationType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates an Aggregate with value sets from a hash sample of its merged rows, which has only a
 * part of the values of each group.
 */
public final class SampledValueSets {

  private SampledValueSets() {}

  /** Returns whether a sample of the values gives an estimate for each call that reads them. */
  public static boolean hasOnlyDistinctCounts(AggregateDecomposition decomposition) {
    return listValueCalls(decomposition).stream()
        .allMatch(call -> call.function() == AggregateFunction.COUNT);
  }

  /**
   * Corrects {@code groups}, which were estimated from their totals and one in {@code divisor} of
   * their values. The lower bound of that subset holds for all values.
   */
  public static BoundedPlan scaleDistinctCounts(
      BoundedPlan groups, AggregateDecomposition decomposition, long divisor, RowSource source) {
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(groups.values());
    for (AggregateCall call : listValueCalls(decomposition)) {
      BoundedValue subset = groups.getValue(call.output());
      Expression scaled =
          Call.createCall(
              DataType.BIGINT,
              ScalarFunction.LEAST,
              Expressions.createArithmetic(
                  ScalarFunction.MULTIPLY, subset.estimate(), Expressions.createBigint(divisor)),
              Expressions.createBigint((long) source.getDomainSize(call.arguments().getFirst())));
      Expression isSeen =
          DoubleExpressions.isTrue(isLess(Expressions.createBigint(0), subset.estimate()));
      values.put(
          call.output(),
          new BoundedValue(
                  DoubleExpressions.keepWhere(isSeen, scaled),
                  subset.low(),
                  PLUS_INFINITY,
                  Literal.FALSE,
                  Expressions.createOr(subset.unseen(), Expressions.createNot(isSeen)),
                  subset.unvalidated(),
                  subset.support())
              .limitSupport(computeSupport(subset.low(), divisor, Double.POSITIVE_INFINITY)));
    }
    List<UnseenRows> unseenRows =
        groups.unseenRows().isEmpty() ? List.of() : List.of(UnseenRows.UNKNOWN);
    return new BoundedPlan(groups.node(), values, groups.state(), unseenRows, groups.order());
  }

  /**
   * Limits the support of the distinct counts of {@code groups} by their rows in {@code
   * sampledRows}, which are one in {@code divisor}. The values that one row packs are sampled
   * together.
   */
  public static BoundedPlan requireSampledRows(
      BoundedPlan groups,
      AggregateDecomposition decomposition,
      PlanNode sampledRows,
      int divisor,
      BoundingContext context) {
    if (divisor == 1) {
      return groups;
    }
    List<Variable> keys = decomposition.getAggregate().keys();
    Variable rowCount = context.createVariable("sampled_rows", DataType.BIGINT);
    List<JoinKey> joinKeys =
        keys.stream()
            .map(key -> new JoinKey(key, context.createVariable(key.name(), key.type()), true))
            .toList();
    List<Variable> countColumns = new ArrayList<>(Lists.transform(joinKeys, JoinKey::right));
    countColumns.add(rowCount);
    PlanNode counts =
        new PlanNode.Values(
            countColumns,
            context.executePlan(
                new PlanNode.Aggregate(
                    decomposition.readRows(sampledRows),
                    keys,
                    List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT)))));
    Expression support =
        computeSupport(rowCount, divisor, (double) context.countRows(sampledRows, Literal.TRUE));
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(groups.values());
    for (AggregateCall call : listValueCalls(decomposition)) {
      values.put(call.output(), groups.getValue(call.output()).limitSupport(support));
    }
    return new BoundedPlan(
        new PlanNode.Join(JoinType.LEFT, groups.node(), counts, joinKeys, Literal.TRUE),
        values,
        groups.state(),
        groups.unseenRows(),
        List.of());
  }

  /**
   * Returns the support of a total of {@code count} of the {@code sampledCount} items, which are
   * one in {@code divisor}.
   */
  private static Expression computeSupport(Expression count, long divisor, double sampledCount) {
    return DoubleExpressions.createQuotient(
        ValueEncoding.encodeExpression(count),
        Expressions.createDouble(
            new SupportThresholds(1 - 1.0 / divisor).getMinSelectedCount(sampledCount)));
  }

  /** Returns the type of {@code groups} after their distinct counts are scaled. */
  public static RelationType deriveType(RelationType groups, AggregateDecomposition decomposition) {
    return groups.sampleValues(
        Lists.transform(listValueCalls(decomposition), AggregateCall::output));
  }

  private static List<AggregateCall> listValueCalls(AggregateDecomposition decomposition) {
    return decomposition.getAggregate().calls().stream()
        .filter(call -> decomposition.findValueSet(call).isPresent())
        .toList();
  }

  /**
   * {@code sampledRows} are one in {@code divisor} of the merged rows, those with the totals too.
   * That gives distinct counts, and no other value.
   */
  public static BoundedPlan estimateGroups(
      AggregateDecomposition decomposition,
      PlanNode sampledRows,
      int divisor,
      BoundingContext context) {
    Variable rowCount = context.createVariable("sampled_rows", DataType.BIGINT);
    double sampledCount = (double) context.countRows(sampledRows, Literal.TRUE);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      Variable seen = call.output();
      BoundedValue unknown = BoundedValue.createUnbounded(Expressions.createNull(seen.type()));
      if (call.function() == AggregateFunction.COUNT
          && decomposition.findValueSet(call).isPresent()) {
        Expression isUnseen = isLess(seen, Expressions.createBigint(1));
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
                    isUnseen)
                .limitSupport(computeSupport(rowCount, divisor, sampledCount))
                .limitSupport(computeSupport(seen, divisor, sampledCount)));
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
