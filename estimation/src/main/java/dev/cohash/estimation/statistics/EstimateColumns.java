package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Collects the columns of the estimated groups, and presents them as a {@link BoundedPlan}. */
final class EstimateColumns {
  private final BoundingContext context;
  private final int groupCount;
  private final List<Variable> variables = new ArrayList<>();
  private final List<Vector> vectors = new ArrayList<>();
  private final Map<Expression, BoundedValue> values = new LinkedHashMap<>();

  EstimateColumns(BoundingContext context, int groupCount) {
    this.context = context;
    this.groupCount = groupCount;
  }

  void addCertainColumn(Variable variable, Vector vector) {
    variables.add(variable);
    vectors.add(vector);
  }

  /**
   * Adds an uncertain column.
   *
   * @param ranges the bounds of each group; an empty range stands for NULL
   * @param isUnseen whether the only group, that of an Aggregate without keys, was not seen
   */
  void addBoundedColumn(
      Expression key,
      DataType type,
      Vector estimates,
      IntFunction<Range> ranges,
      boolean isUnseen,
      IntPredicate isUnvalidated,
      Expression support) {
    double[] lows = new double[groupCount];
    double[] highs = new double[groupCount];
    boolean[] areNull = new boolean[groupCount];
    for (int group = 0; group < groupCount; group++) {
      Range range = ranges.apply(group);
      lows[group] = range.low();
      highs[group] = range.high();
      areNull[group] = range.isEmpty();
    }
    Variable estimate = addColumn("estimate", type, estimates);
    values.put(
        key,
        new BoundedValue(
            estimate,
            addColumn("low", DataType.DOUBLE, new DoubleVector(lows, areNull)),
            addColumn("high", DataType.DOUBLE, new DoubleVector(highs, areNull)),
            estimates.nulls() == null ? Literal.FALSE : createIsNull(estimate),
            toLiteral(isUnseen),
            addFlag(isUnvalidated),
            support));
  }

  /** Returns a {@link BoundedValue#support} with the given values, which are at most 1. */
  Expression addSupport(double[] supports) {
    return Arrays.stream(supports).allMatch(support -> support == 1)
        ? ONE
        : addColumn("support", DataType.DOUBLE, new DoubleVector(supports, null));
  }

  Expression findLeastSupport(Collection<Variable> keys) {
    return BoundedValue.findLeastSupport(
        keys.stream().map(key -> requireNonNull(values.get(key)).support()));
  }

  private Expression addFlag(IntPredicate isSet) {
    long[] flags =
        IntStream.range(0, groupCount).mapToLong(group -> isSet.test(group) ? 1 : 0).toArray();
    return Longs.contains(flags, 1)
        ? addColumn("flag", DataType.BOOLEAN, new LongVector(flags, null))
        : Literal.FALSE;
  }

  BoundedPlan createPlan(List<UnseenRows> unseenRows) {
    Batch rows = new Batch(variables.stream().map(Variable::type).toList(), vectors, groupCount);
    return new BoundedPlan(
        new PlanNode.Values(variables, rows), values, RowState.CERTAIN, unseenRows, List.of());
  }

  private Variable addColumn(String name, DataType type, Vector vector) {
    Variable variable = context.createVariable(name, type);
    addCertainColumn(variable, vector);
    return variable;
  }
}
