package dev.cohash.estimation.bounds;

import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.MINUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.PLUS_INFINITY;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isTrue;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.negatePredicate;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.replicate.ReplicateBounder;
import dev.cohash.estimation.bounds.replicate.ReplicateEnvelope;
import dev.cohash.estimation.bounds.replicate.ReplicatePlan;
import dev.cohash.estimation.bounds.source.HeldGroups;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.DoubleExpressions;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds an Aggregate of {@link HeldGroups}. Their owners compute its estimate from all of them,
 * and replicates of their sample give the margins. Where replicates do not apply, the bounds are
 * open.
 */
record HeldAggregateBounder(
    PlanNode.Aggregate aggregate,
    Function<PlanNode, @Nullable Source> sources,
    BoundingContext context) {
  /** Returns empty unless all other inputs of the Aggregate are certain. */
  Optional<BoundedPlan> boundAggregate(PlanNode site, HeldGroups groups) {
    return readEstimates(aggregate, groups)
        .map(
            plan -> {
              // The owners work while this thread runs the replicates.
              CompletableFuture<Batch> estimates =
                  QueryThreads.forkTask(() -> context.executePlan(plan));
              List<Variable> outputs =
                  aggregate.calls().stream().map(AggregateCall::output).toList();
              List<Expression> results =
                  Stream.concat(outputs.stream(), context.findExpressions(outputs).stream())
                      .toList();
              List<List<@Nullable Object>> margins = computeMargins(site, groups, results);
              return addMargins(
                  new PlanNode.Values(plan.getOutputs(), QueryFutures.awaitResult(estimates)),
                  results,
                  margins);
            });
  }

  private Optional<PlanNode> readEstimates(PlanNode node, HeldGroups groups) {
    Source source = sources.apply(node);
    if (source != null) {
      return source
          .findHeldGroups()
          .map(HeldGroups::estimates)
          .or(
              () ->
                  Optional.of(source.boundRows(context))
                      .filter(BoundedPlan::isCertain)
                      .map(BoundedPlan::node));
    }
    List<PlanNode> inputs =
        node.getInputs().stream()
            .flatMap(
                input ->
                    readEstimates(input, groups)
                        .map(
                            rows ->
                                node instanceof PlanNode.UnionAll
                                    ? Plans.selectOutputs(rows, input.getOutputs())
                                    : rows)
                        .stream())
            .toList();
    return inputs.size() < node.getInputs().size()
        ? Optional.empty()
        : Optional.of(groups.adaptOperator(node.replaceInputs(inputs)));
  }

  /**
   * Returns, for each bounded row, its keys, whether it is reliable, and for each result its two
   * margins or NULL, and whether its bias is small.
   */
  private List<List<@Nullable Object>> computeMargins(
      PlanNode site, HeldGroups groups, List<Expression> results) {
    // Replicates would gather any other held groups.
    if (context.requiresHardBounds()
        || PlanBounder.findHeldGroups(aggregate.input(), sources).size() > 1) {
      return List.of();
    }
    ReplicatePlan plan = createPlan(site, groups, groups.sample()).orElse(null);
    if (plan == null || !plan.ignoreExtremes().isSeparable()) {
      return List.of();
    }
    ReplicateEnvelope envelope =
        ReplicateBounder.runVariants(() -> createEnvelope(site, groups, plan)).orElse(null);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int rowIndex = 0;
        envelope != null && rowIndex < envelope.getEstimates().rowCount();
        rowIndex++) {
      if (envelope.hasBoundedResult(rowIndex)) {
        List<@Nullable Object> sampled = envelope.getEstimates().getRow(rowIndex);
        List<@Nullable Object> row = new ArrayList<>(sampled.subList(0, plan.keyCount()));
        row.add(envelope.isReliable(rowIndex));
        for (Expression result : results) {
          int index = plan.results().indexOf(result);
          Range margins =
              Collections.disjoint(plan.extremes(), Expressions.getVariables(result))
                  ? envelope
                      .computeInterval(index, rowIndex)
                      .addOffset(-(Double) requireNonNull(sampled.get(plan.keyCount() + index)))
                  : null;
          row.add(margins == null ? null : margins.low());
          row.add(margins == null ? null : margins.high());
          row.add(envelope.hasSmallBias(index, rowIndex));
        }
        rows.add(row);
      }
    }
    return List.copyOf(rows);
  }

  private Optional<ReplicatePlan> createPlan(PlanNode site, HeldGroups groups, Batch rows) {
    Source subset = groups.subsets().apply(rows);
    return ReplicatePlan.createPlan(
        aggregate,
        node -> node.equals(site) ? subset : sources.apply(node),
        context,
        new SplittableRandom(0));
  }

  /** {@code sampled} reads the random sample, which mostly lacks the largest groups. */
  private ReplicateEnvelope createEnvelope(
      PlanNode site, HeldGroups groups, ReplicatePlan sampled) {
    double share = groups.sampledShare();
    Batch rows = groups.addSample(selectLargestGroups(sampled, groups), context);
    return createPlan(site, groups, rows)
        .map(ReplicatePlan::ignoreExtremes)
        .filter(plan -> ReplicateEnvelope.hasConcentratedErrors(plan, share, context))
        .map(plan -> new ReplicateEnvelope(plan, share, true, context))
        .orElseGet(() -> new ReplicateEnvelope(sampled.ignoreExtremes(), share, context));
  }

  /**
   * Orders the groups by their largest total or formula, relative to the sum of its column's
   * magnitudes in the sample.
   */
  private PlanNode selectLargestGroups(ReplicatePlan sampled, HeldGroups groups) {
    Expression size = ZERO;
    for (Map.Entry<Expression, Double> total : sampled.measureTotals().entrySet()) {
      Expression value =
          Objects.requireNonNullElse(groups.smoothColumns().get(total.getKey()), total.getKey());
      Expression magnitude =
          DoubleExpressions.applyFunction(
              ScalarFunction.ABS, ValueEncoding.encodeExpression(value));
      size =
          createGreatest(
              size,
              DoubleExpressions.createQuotient(
                  magnitude,
                  Expressions.createDouble(total.getValue() > 0 ? total.getValue() : 1)));
    }
    Variable sortKey = context.createVariable("size", DataType.DOUBLE);
    return new PlanNode.Limit(
        new PlanNode.Sort(
            Plans.appendAssignments(groups.estimates(), List.of(new Assignment(sortKey, size))),
            List.of(new SortKey(sortKey, true, false))),
        0,
        (long) ReplicateEnvelope.countLargestGroups(groups.sampledShare()));
  }

  private BoundedPlan addMargins(
      PlanNode estimates, List<Expression> results, List<List<@Nullable Object>> marginRows) {
    List<JoinKey> keys =
        aggregate.keys().stream()
            .map(key -> new JoinKey(key, context.createVariable(key.name(), key.type()), true))
            .toList();
    List<Variable> marginColumns = new ArrayList<>(keys.stream().map(JoinKey::right).toList());
    Variable isReliable = context.createVariable("is_reliable", DataType.BOOLEAN);
    marginColumns.add(isReliable);
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>();
    for (Expression result : results) {
      Variable lowMargin = context.createVariable("low_margin", DataType.DOUBLE);
      Variable highMargin = context.createVariable("high_margin", DataType.DOUBLE);
      Variable hasSmallBias = context.createVariable("has_small_bias", DataType.BOOLEAN);
      marginColumns.addAll(List.of(lowMargin, highMargin, hasSmallBias));
      // An expression without margins has no estimate of its own, and is bounded through its
      // operands.
      Expression center =
          columns.bindExpression(
              DoubleExpressions.keepWhere(
                  negatePredicate(isAbsent(lowMargin)), ValueEncoding.encodeExpression(result)));
      boolean isCount =
          aggregate.calls().stream()
              .anyMatch(
                  call ->
                      call.function() == AggregateFunction.COUNT && call.output().equals(result));
      values.put(
          result,
          columns.bindValue(
              new BoundedValue(
                  result instanceof Variable ? result : center,
                  createGreatest(createSum(center, lowMargin), isCount ? ZERO : MINUS_INFINITY),
                  createCoalesce(createSum(center, highMargin), PLUS_INFINITY),
                  isAbsent(center),
                  Literal.FALSE,
                  negatePredicate(isTrue(hasSmallBias)),
                  ONE)));
    }
    RowState state =
        columns.bindState(
            new RowState(Literal.TRUE, keys.isEmpty() ? Literal.TRUE : isTrue(isReliable), ZERO));
    PlanNode joined =
        new PlanNode.Join(
            JoinType.LEFT,
            estimates,
            Plans.createValues(marginColumns, marginRows),
            keys,
            Literal.TRUE);
    return new BoundedPlan(
            columns.buildPlan(joined),
            values,
            state,
            keys.isEmpty() ? List.of() : List.of(UnseenRows.UNKNOWN),
            List.of())
        .retainVariables(aggregate.getOutputs());
  }
}
