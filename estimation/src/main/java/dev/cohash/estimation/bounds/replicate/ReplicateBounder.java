package dev.cohash.estimation.bounds.replicate;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createLeast;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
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
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds an Aggregate of estimated groups by replicates, in which their errors partly cancel as the
 * true errors do. A row for which replicates are unreliable gets its worst-case bounds.
 */
public record ReplicateBounder(
    PlanNode.Aggregate aggregate,
    Function<PlanNode, @Nullable Source> sources,
    BoundingContext context) {

  public BoundedPlan boundAggregate(Supplier<BoundedPlan> boundWorstCase) {
    Supplier<BoundedPlan> worstCase = () -> boundWorstCase.get().markUnvalidated();
    if (!context.canExecute() || context.requiresHardBounds()) {
      return worstCase.get();
    }
    // A fixed seed gives the same sample the same answer.
    RandomGenerator random = new SplittableRandom(0);
    ReplicatePlan plan = ReplicatePlan.createPlan(aggregate, sources, context, random).orElse(null);
    if (plan == null) {
      return worstCase.get();
    }

    ReplicateEnvelope envelope =
        plan.results().stream().allMatch(result -> dependsOnOneGroup(result, plan))
            ? null
            : runVariants(() -> new ReplicateEnvelope(plan, 1, context)).orElse(null);
    if (envelope == null) {
      return worstCase.get();
    }
    int[] reliableRows =
        IntStream.range(0, envelope.getEstimates().rowCount())
            .filter(envelope::isReliable)
            .toArray();
    // The worst case of a spread takes many times as long as its estimate, and hardly bounds it.
    if (envelope.isSampled()
        && plan.measuresSpread()
        && reliableRows.length < envelope.getEstimates().rowCount()) {
      BoundedPlan rows =
          collectRows(
              plan,
              envelope,
              IntStream.range(0, envelope.getEstimates().rowCount()).toArray(),
              aggregate.keys());
      return addUnseenRows(rows, UnseenRows.UNKNOWN);
    }
    int[] boundedRows =
        IntStream.range(0, envelope.getEstimates().rowCount())
            .filter(envelope::hasBoundedResult)
            .toArray();
    if (boundedRows.length == 0) {
      return worstCase.get();
    }
    if (reliableRows.length < envelope.getEstimates().rowCount()
        || plan.results().stream().anyMatch(result -> dependsOnOneGroup(result, plan))) {
      List<Variable> keys =
          aggregate.keys().stream()
              .map(key -> context.createVariable(key.name(), key.type()))
              .toList();
      return replaceRows(worstCase.get(), collectRows(plan, envelope, boundedRows, keys), keys);
    }
    BoundedPlan rows = collectRows(plan, envelope, reliableRows, aggregate.keys());
    // Further rows cannot be ruled out, but none is expected beside rows that never vanish.
    return addUnseenRows(
        rows, new UnseenRows(Map.of(), UnseenRows.Frequency.createLimited(0), null));
  }

  /** An Aggregate without keys has exactly one row. */
  private BoundedPlan addUnseenRows(BoundedPlan rows, UnseenRows unseenRows) {
    return aggregate.keys().isEmpty()
        ? new BoundedPlan(rows.node(), rows.values(), RowState.CERTAIN, List.of(), List.of())
        : rows.addUnseenRows(unseenRows);
  }

  public static <T> Optional<T> runVariants(Supplier<T> execution) {
    try {
      return Optional.of(execution.get());
    } catch (SqlException error) {
      // A variant may leave the domain of a function although the true values do not.
      if (error.getSqlState().getCode().startsWith("22")) {
        return Optional.empty();
      }
      throw error;
    }
  }

  private BoundedPlan collectRows(
      ReplicatePlan plan, ReplicateEnvelope envelope, int[] rows, List<Variable> keys) {
    Batch estimates = envelope.getEstimates().selectRows(rows);
    List<Variable> outputs = new ArrayList<>(keys);
    List<Vector> vectors = new ArrayList<>(estimates.columns().subList(0, keys.size()));
    Map<Expression, BoundedValue> values = new LinkedHashMap<>();
    for (Expression result :
        Iterables.filter(plan.results(), item -> !dependsOnOneGroup(item, plan))) {
      int index = plan.results().indexOf(result);
      List<Range> ranges =
          Arrays.stream(rows)
              .mapToObj(
                  row -> envelope.computeInterval(index, row).intersectRange(getDomain(result)))
              .toList();
      Variable estimate =
          context.createVariable(
              "estimate", result instanceof Variable ? result.type() : DataType.DOUBLE);
      Variable low = context.createVariable("low", DataType.DOUBLE);
      Variable high = context.createVariable("high", DataType.DOUBLE);
      Variable mayBeBiased = context.createVariable("may_be_biased", DataType.BOOLEAN);
      outputs.addAll(List.of(estimate, low, high, mayBeBiased));
      vectors.add(
          ValueEncoding.decodeColumn(
              estimate.type(), ValueEncoding.encodeColumn(estimates, keys.size() + index)));
      vectors.add(new DoubleVector(ranges.stream().mapToDouble(Range::low).toArray(), null));
      vectors.add(new DoubleVector(ranges.stream().mapToDouble(Range::high).toArray(), null));
      vectors.add(createFlags(rows, row -> !envelope.hasSmallBias(index, row)));
      values.put(
          result,
          new BoundedValue(
              estimate, low, high, isAbsent(estimate), Literal.FALSE, mayBeBiased, ONE));
    }
    Variable isReliable = context.createVariable("is_reliable", DataType.BOOLEAN);
    outputs.add(isReliable);
    vectors.add(createFlags(rows, envelope::isReliable));
    Batch batch = new Batch(outputs.stream().map(Variable::type).toList(), vectors, rows.length);
    return new BoundedPlan(
        new PlanNode.Values(outputs, batch),
        values,
        new RowState(Literal.TRUE, isReliable, ZERO),
        List.of(),
        List.of());
  }

  private static Vector createFlags(int[] rows, IntPredicate isSet) {
    return new LongVector(
        Arrays.stream(rows).mapToLong(row -> isSet.test(row) ? 1 : 0).toArray(), null);
  }

  /**
   * Returns whether {@code result} reads an extreme. Its group may be the one with the largest of
   * all errors, which replicates do not repeat.
   */
  private static boolean dependsOnOneGroup(Expression result, ReplicatePlan plan) {
    return !Collections.disjoint(plan.extremes(), Expressions.getVariables(result));
  }

  private Range getDomain(Expression result) {
    return aggregate.calls().stream()
            .anyMatch(
                call -> call.function() == AggregateFunction.COUNT && call.output().equals(result))
        ? new Range(0, Double.POSITIVE_INFINITY)
        : Range.UNBOUNDED;
  }

  /** Returns {@code worstCase} with the values of {@code replicated} in the rows that it has. */
  private BoundedPlan replaceRows(
      BoundedPlan worstCase, BoundedPlan replicated, List<Variable> replicatedKeys) {
    PlanNode joined = joinOnKeys(worstCase, replicated.node(), replicatedKeys);
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Expression isReliable = columns.bindExpression(isTrue(replicated.state().certain()));
    Expression isReplicated =
        columns.bindExpression(
            negatePredicate(isAbsent(replicated.values().values().iterator().next().low())));
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(worstCase.values());
    replicated
        .values()
        .forEach(
            (result, value) -> {
              // An expression without an estimate is bounded through its operands.
              BoundedValue fallback =
                  result instanceof Variable output
                      ? intersectBounds(worstCase.getValue(output), value)
                      : BoundedValue.createUnbounded(NULL_DOUBLE).replaceUnvalidated(Literal.TRUE);
              List<Expression> parts =
                  Streams.zip(
                          value.getParts().stream(),
                          fallback.getParts().stream(),
                          (part, other) ->
                              selectCase(
                                  result instanceof Variable ? isReliable : isReplicated,
                                  part,
                                  createCast(other, part.type())))
                      .toList();
              values.put(result, columns.bindValue(BoundedValue.fromParts(parts)));
            });
    RowState state =
        columns.bindState(
            new RowState(
                createOr(isReplicated, worstCase.state().estimated()),
                createOr(isReliable, worstCase.state().certain()),
                ZERO));
    return new BoundedPlan(
        columns.buildPlan(joined), values, state, worstCase.unseenRows(), List.of());
  }

  /** The bounds of {@code replicated} are NULL or infinite in the rows that it does not bound. */
  private static BoundedValue intersectBounds(BoundedValue worstCase, BoundedValue replicated) {
    UnaryOperator<Expression> confine =
        end -> createLeast(createGreatest(end, worstCase.low()), worstCase.high());
    Expression isUnchanged = createOr(isAbsent(worstCase.low()), isAbsent(replicated.low()));
    return worstCase.replaceBounds(
        selectCase(isUnchanged, worstCase.low(), confine.apply(replicated.low())),
        selectCase(isUnchanged, worstCase.high(), confine.apply(replicated.high())));
  }

  private PlanNode joinOnKeys(BoundedPlan left, PlanNode right, List<Variable> rightKeys) {
    List<JoinKey> keys =
        Streams.zip(
                aggregate.keys().stream(),
                rightKeys.stream(),
                (leftKey, rightKey) ->
                    new JoinKey((Variable) left.getValue(leftKey).estimate(), rightKey, true))
            .toList();
    return new PlanNode.Join(JoinType.LEFT, left.node(), right, keys, Literal.TRUE);
  }
}
