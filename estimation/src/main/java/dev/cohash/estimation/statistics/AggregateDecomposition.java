package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createCoalesce;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.toLiteral;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.aggregate.PackedValues;
import dev.cohash.estimation.bounds.aggregate.Reduction;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.Covariate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits an Aggregate into a plan for the nodes and mergeable columns. Each partition aggregates
 * its own rows, and a second Aggregate reduces those results to totals and moments.
 *
 * <p>A DISTINCT or percentile call needs every value. For each such argument the rows are repeated
 * as a <em>value set</em>, grouped also by that value; set 0 holds the other calls. Integers that
 * are only counted are packed into {@link ValueCounters}, and the values of a percentile are
 * grouped into the bins of a {@link Histogram}.
 */
public final class AggregateDecomposition {
  /** A column that merges: {@code partial} on the nodes, and {@code output} in the final result. */
  private record MergedColumn(Variable output, Variable partial, AggregateFunction mergeFunction) {}

  /**
   * The distinct values of one argument.
   *
   * @param column the value, its bin, or if the set is packed, the key of its counters; all sets of
   *     one type share it, so that a row does not grow with their number
   * @param value that column in the rows of this set, and NULL in the others
   * @param rowCount the number of rows with a value, or null without moments
   */
  record ValueSet(
      Variable column,
      Expression value,
      boolean isPacked,
      @Nullable Histogram histogram,
      @Nullable Variable rowCount) {
    Expression getLeastValue() {
      return histogram == null ? value : histogram.min();
    }

    Expression getGreatestValue() {
      return histogram == null ? value : histogram.max();
    }
  }

  private record ValueSetKey(Expression argument, boolean isPacked, boolean isBinned) {}

  private final PlanNode.Aggregate aggregate;
  private final VariableAllocator variables;
  private final @Nullable MomentDesign design;
  private final boolean hasCoarseBins;
  private final List<AggregateCall> partitionCalls = new ArrayList<>();
  private final Map<ValueSetKey, ValueSet> valueSets = new LinkedHashMap<>();
  private final Map<Variable, ValueSet> valueSetsByOutput = new HashMap<>();
  private final Map<DataType, Variable> valueColumns = new LinkedHashMap<>();
  private final List<AggregateCall> valueCalls = new ArrayList<>();
  private final List<MergedColumn> columns = new ArrayList<>();
  private final List<Variable> partialKeys = new ArrayList<>();
  private final Map<Variable, Measure> measures = new LinkedHashMap<>();
  private final Map<Set<Variable>, Variable> products = new HashMap<>();
  private final Variable setIndex;
  private final Variable valueWeight;
  private final Variable valueCounters;
  private final Variable support;
  private final @Nullable Variable rowCount;
  private final PlanNode.Aggregate fragmentPlan;
  private @Nullable UnitBlocks blocks;

  /**
   * @param aggregate its input is the plan of one partition
   * @param isLocal tells the DISTINCT calls each of whose values is in one partition
   * @param binnedRanges returns the range of a percentile's values, unless they must not be binned
   * @param design null if the answer must be exact, so that no moments are needed
   */
  public AggregateDecomposition(
      PlanNode.Aggregate aggregate,
      Predicate<AggregateCall> isLocal,
      Function<AggregateCall, Optional<Range>> binnedRanges,
      boolean hasCoarseBins,
      @Nullable MomentDesign design,
      VariableAllocator variables) {
    this.aggregate = aggregate;
    this.variables = variables;
    this.design = design;
    this.hasCoarseBins = hasCoarseBins;
    setIndex = variables.createVariable("set_index", DataType.BIGINT);
    valueWeight = variables.createVariable("weight", DataType.BIGINT);
    valueCounters = variables.createVariable("counters", DataType.BIGINT);
    support = variables.createVariable("partitions", DataType.BIGINT);
    aggregate.calls().forEach(call -> addCall(call, isLocal, binnedRanges));
    // Without keys, a partition returns a row whether or not it has any input.
    rowCount =
        design != null && aggregate.keys().isEmpty() && valueSets.isEmpty() ? findRowCount() : null;
    fragmentPlan = createFragmentPlan();
  }

  public boolean hasValueSets() {
    return !valueSets.isEmpty();
  }

  public PlanNode getFragmentPlan() {
    return fragmentPlan;
  }

  public PlanNode createMergePlan() {
    return createMergePlan(fragmentPlan);
  }

  PlanNode createMergePlan(PlanNode.Aggregate partial) {
    List<AggregateCall> calls =
        partial.calls().stream()
            .map(
                call ->
                    AggregateCall.createCall(
                        copyVariable(call.output()), getMergeFunction(call), call.output()))
            .toList();
    return new PlanNode.Aggregate(
        new PlanNode.Input(0, partial.getOutputs()), partial.keys(), calls);
  }

  /** Returns the result of the Aggregate over the included partitions, with the moments. */
  public PlanNode createFinalPlan(PlanNode mergedRows) {
    return finishRows(readRows(mergedRows), List.of());
  }

  /** Returns the merged rows, under the keys of the original Aggregate. */
  PlanNode readRows(PlanNode mergedRows) {
    UnaryOperator<Variable> renameKey =
        variable -> {
          int index = partialKeys.subList(0, aggregate.keys().size()).indexOf(variable);
          return index < 0 ? variable : aggregate.keys().get(index);
        };
    return Plans.transformBottomUp(mergedRows, node -> Plans.mapVariables(node, renameKey));
  }

  /** Reduces the value sets in {@code rows} to one row per group, with {@code extraCalls}. */
  PlanNode finishRows(PlanNode rows, List<AggregateCall> extraCalls) {
    if (valueSets.isEmpty()) {
      return rows;
    }
    List<AggregateCall> calls = new ArrayList<>(valueCalls);
    calls.addAll(extraCalls);
    for (MergedColumn column : columns) {
      if (describesValues(column.output())) {
        continue;
      }
      calls.add(
          new AggregateCall(
              column.output(),
              column.mergeFunction(),
              List.of(column.partial()),
              false,
              isGroupRow(),
              List.of()));
    }
    // A count that is computed as a sum is NULL where it has no terms.
    Set<Variable> counts =
        Stream.concat(partitionCalls.stream(), aggregate.calls().stream())
            .filter(call -> call.function() == AggregateFunction.COUNT)
            .map(AggregateCall::output)
            .collect(Collectors.toSet());
    List<Assignment> zeroCounts = new ArrayList<>();
    calls.replaceAll(
        call -> {
          if (call.function() != AggregateFunction.SUM || !counts.contains(call.output())) {
            return call;
          }
          Variable sum = copyVariable(call.output());
          zeroCounts.add(new Assignment(call.output(), createCoalesce(sum, createBigint(0))));
          return call.replaceOutput(sum);
        });
    return Plans.appendAssignments(
        new PlanNode.Aggregate(rows, aggregate.keys(), calls), zeroCounts);
  }

  PlanNode.Aggregate getAggregate() {
    return aggregate;
  }

  /** Returns the number of sampling units in which a group, or a value of a set, was seen. */
  Variable getSupport() {
    return support;
  }

  public long countGroups(PlanNode mergedRows, BoundingContext context) {
    return context.countRows(readGroupRows(mergedRows), Literal.TRUE);
  }

  /** Returns the one of {@link #readRows} per group that has its totals. */
  PlanNode readGroupRows(PlanNode mergedRows) {
    return Plans.createFilter(readRows(mergedRows), hasValueSets() ? isGroupRow() : Literal.TRUE);
  }

  /** Returns the predicate that holds in one row of {@link #readRows} per group. */
  private Expression isGroupRow() {
    return isEqual(setIndex, createBigint(0));
  }

  /** See {@link MomentDesign#unlimitedTotals}. */
  boolean isUnlimited(Variable total) {
    return design != null && design.unlimitedTotals().contains(total);
  }

  /** Returns the number of rows that have a value of a set. */
  Variable getValueWeight() {
    return valueWeight;
  }

  /**
   * Returns the column of {@link #readRows} that {@link #finishRows} merges into {@code output}.
   */
  Variable getPartial(Variable output) {
    return columns.stream()
        .filter(column -> column.output().equals(output))
        .findFirst()
        .orElseThrow()
        .partial();
  }

  Optional<ValueSet> findValueSet(AggregateCall call) {
    return Optional.ofNullable(valueSetsByOutput.get(call.output()));
  }

  Optional<Histogram> findHistogram(AggregateCall call) {
    return findValueSet(call).map(ValueSet::histogram);
  }

  List<Histogram> listHistograms() {
    return valueSets.values().stream().flatMap(set -> Stream.ofNullable(set.histogram())).toList();
  }

  /**
   * Returns a call of {@link #finishRows} for the percentile {@code call} of the greatest values of
   * the bins. The output of {@code call} itself is that of their least values.
   */
  AggregateCall createUpperPercentile(AggregateCall call) {
    return weightPercentile(call, findValueSet(call).orElseThrow().getGreatestValue())
        .replaceOutput(copyVariable(call.output()));
  }

  private AggregateCall weightPercentile(AggregateCall call, Expression value) {
    return AggregateCall.createCall(
        call.output(),
        call.function(),
        Expressions.createCast(value, call.arguments().getFirst().type()),
        call.arguments().get(1),
        valueWeight);
  }

  Optional<UnitBlocks> findBlocks() {
    return Optional.ofNullable(blocks);
  }

  Optional<Measure> findMeasure(Variable total) {
    return Optional.ofNullable(measures.get(total));
  }

  /** Returns the sum of the products of the per-partition values of two totals. */
  Variable getProducts(Variable first, Variable second) {
    return requireNonNull(products.get(Set.of(first, second)));
  }

  private void addCall(
      AggregateCall call,
      Predicate<AggregateCall> isLocal,
      Function<AggregateCall, Optional<Range>> binnedRanges) {
    boolean needsValues =
        switch (call.function()) {
          case COUNT, SUM -> call.distinct() && !isLocal.test(call);
          case PERCENTILE_CONT, PERCENTILE_DISC -> true;
          default -> false;
        };
    if (!needsValues) {
      partitionCalls.add(call);
      return;
    }
    Expression argument = call.arguments().getFirst();
    boolean isPercentile = call.arguments().size() > 1;
    Range binnedRange =
        isPercentile && argument.type().kind() != TypeKind.ARRAY
            ? binnedRanges.apply(call).orElse(null)
            : null;
    ValueSet set =
        valueSets.computeIfAbsent(
            new ValueSetKey(
                Reduction.getAggregatedValue(
                    List.of(binnedRange == null ? argument : Histogram.stripCast(argument)),
                    call.filter()),
                call.function() == AggregateFunction.COUNT && argument.type().kind().isInteger(),
                binnedRange != null),
            key -> createValueSet(key, binnedRange));
    valueSetsByOutput.put(call.output(), set);
    if (set.isPacked()) {
      valueCalls.add(sumCounts(call.output(), set, ValueCounters.countValues(valueCounters)));
      return;
    }
    valueCalls.add(
        isPercentile
            ? weightPercentile(call, set.getLeastValue())
            : AggregateCall.createCall(call.output(), call.function(), set.value()));
  }

  private ValueSet createValueSet(ValueSetKey key, @Nullable Range binnedRange) {
    Expression argument = key.argument();
    Histogram histogram =
        binnedRange == null
            ? null
            : Histogram.createHistogram(
                argument, binnedRange, !aggregate.keys().isEmpty(), hasCoarseBins, variables);
    DataType valueType = histogram == null ? argument.type() : histogram.binning().getBinType();
    Variable column =
        valueColumns.computeIfAbsent(
            key.isPacked() ? DataType.BIGINT : valueType,
            type -> variables.createVariable("value", type));
    Expression value =
        aggregate.calls().size() == 1
            ? column
            : keepWhere(isEqual(setIndex, createBigint(valueSets.size() + 1L)), column);
    if (design == null) {
      return new ValueSet(column, value, key.isPacked(), histogram, null);
    }
    Variable count = variables.createVariable("values", DataType.BIGINT);
    partitionCalls.add(AggregateCall.createCall(count, AggregateFunction.COUNT, argument));
    return new ValueSet(column, value, key.isPacked(), histogram, count);
  }

  /**
   * Returns a call of {@link #finishRows} that counts the values seen in {@code unitCount} units.
   */
  AggregateCall countValuesWithSupport(ValueSet set, long unitCount) {
    Variable output = variables.createVariable("values", DataType.BIGINT);
    return set.isPacked()
        ? sumCounts(output, set, ValueCounters.countValues(valueCounters, unitCount))
        : AggregateCall.createCall(
            output,
            AggregateFunction.COUNT,
            keepWhere(isEqual(getPartial(support), createBigint(unitCount)), set.value()));
  }

  private static AggregateCall sumCounts(Variable output, ValueSet set, Expression count) {
    return AggregateCall.createCall(
        output, AggregateFunction.SUM, keepWhere(Expressions.createIsNotNull(set.value()), count));
  }

  private boolean describesValues(Variable output) {
    return output.equals(valueWeight)
        || output.equals(valueCounters)
        || listHistograms().stream()
            .anyMatch(bins -> output.equals(bins.min()) || output.equals(bins.max()));
  }

  private Variable findRowCount() {
    for (AggregateCall call : partitionCalls) {
      if (call.arguments().isEmpty() && call.filter() == null) {
        return call.output();
      }
    }
    Variable count = variables.createVariable("rows", DataType.BIGINT);
    partitionCalls.add(AggregateCall.createCall(count, AggregateFunction.COUNT));
    return count;
  }

  private PlanNode.Aggregate createFragmentPlan() {
    PlanNode.Aggregate perPartition =
        valueSets.isEmpty()
            ? new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), partitionCalls)
            : expandValueSets();
    partialKeys.addAll(perPartition.keys());
    Map<Variable, Variable> partitionValues = new HashMap<>();
    List<AggregateCall> localCalls = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : perPartition.calls()) {
      Variable value = copyVariable(call.output());
      partitionValues.put(call.output(), value);
      localCalls.add(call.replaceOutput(value));
      addColumn(calls, call.output(), getMergeFunction(call), value, null);
    }
    if (design == null && partitionCalls.stream().noneMatch(AggregateCall::distinct)) {
      // One Aggregate over the rows of all partitions gives the same columns.
      List<AggregateCall> directCalls =
          perPartition.calls().stream()
              .map(call -> call.replaceOutput(getPartial(call.output())))
              .toList();
      return new PlanNode.Aggregate(
          new PlanNode.ForEachPartition(perPartition.input(), List.of()), partialKeys, directCalls);
    }
    PlanNode local = new PlanNode.Aggregate(perPartition.input(), partialKeys, localCalls);
    PlanNode rows =
        design == null
            ? new PlanNode.ForEachPartition(local, List.of())
            : addMoments(local, partitionValues, design, calls);
    return new PlanNode.Aggregate(rows, partialKeys, calls);
  }

  private PlanNode.Aggregate expandValueSets() {
    List<Variable> outputs =
        new ArrayList<>(aggregate.keys().stream().map(this::copyVariable).toList());
    outputs.add(setIndex);
    outputs.addAll(valueColumns.values());
    List<Variable> keys = List.copyOf(outputs);
    List<Expression> arguments = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : partitionCalls) {
      arguments.add(Reduction.getAggregatedValue(call.arguments(), null));
      Variable argument = variables.createVariable("argument", arguments.getLast().type());
      outputs.add(argument);
      if (call.filter() != null) {
        arguments.add(call.filter());
        outputs.add(variables.createVariable("filter", DataType.BOOLEAN));
      }
      calls.add(
          new AggregateCall(
              call.output(),
              call.function(),
              List.of(argument),
              call.distinct(),
              call.filter() == null ? null : outputs.getLast(),
              List.of()));
    }
    if (!valueSets.values().stream().allMatch(ValueSet::isPacked)) {
      calls.add(AggregateCall.createCall(valueWeight, AggregateFunction.COUNT));
    }
    List<Expression> values = new ArrayList<>();
    Map<Integer, Expression> binnedValues = new LinkedHashMap<>();
    List<Expression> countersBySet =
        new ArrayList<>(List.of(Expressions.createNull(DataType.BIGINT)));
    valueSets.forEach(
        (key, set) -> {
          Expression argument = key.argument();
          Histogram bins = set.histogram();
          if (bins != null) {
            binnedValues.put(values.size() + 1, argument);
            values.add(bins.createBin(argument, bins.precision()));
            outputs.add(copyVariable(bins.min()));
            calls.add(
                AggregateCall.createCall(bins.min(), AggregateFunction.MIN, outputs.getLast()));
            calls.add(
                AggregateCall.createCall(bins.max(), AggregateFunction.MAX, outputs.getLast()));
          } else {
            values.add(set.isPacked() ? PackedValues.createRowKey(argument) : argument);
          }
          countersBySet.add(
              set.isPacked() ? PackedValues.createCounters(argument) : countersBySet.getFirst());
        });
    boolean hasCounters = valueSets.values().stream().anyMatch(ValueSet::isPacked);
    if (hasCounters) {
      outputs.add(copyVariable(valueCounters));
      calls.add(
          AggregateCall.createCall(valueCounters, AggregateFunction.BIT_OR, outputs.getLast()));
    }
    List<ValueSet> sets = List.copyOf(valueSets.values());
    List<List<Expression>> projections = new ArrayList<>();
    for (int set = 0; set <= values.size(); set++) {
      List<Expression> row = new ArrayList<>(aggregate.keys());
      row.add(createBigint(set));
      for (Variable column : valueColumns.values()) {
        row.add(
            set > 0 && sets.get(set - 1).column().equals(column)
                ? values.get(set - 1)
                : Expressions.createNull(column.type()));
      }
      for (Expression argument : arguments) {
        row.add(keepWhere(toLiteral(set == 0), argument));
      }
      for (Map.Entry<Integer, Expression> binned : binnedValues.entrySet()) {
        row.add(keepWhere(toLiteral(set == binned.getKey()), binned.getValue()));
      }
      if (hasCounters) {
        row.add(countersBySet.get(set));
      }
      projections.add(row);
    }
    return new PlanNode.Aggregate(
        new PlanNode.Expand(aggregate.input(), outputs, projections), keys, calls);
  }

  /** Adds the moments to {@code calls}, and returns the rows of all partitions that they read. */
  private PlanNode addMoments(
      PlanNode local,
      Map<Variable, Variable> partitionValues,
      MomentDesign design,
      List<AggregateCall> calls) {
    MomentColumns moments =
        new MomentColumns(
            design,
            variables,
            (output, function, term) -> addColumn(calls, output, function, term, null));
    for (AggregateCall call : partitionCalls) {
      if (getMergeFunction(call.function()) == AggregateFunction.SUM
          && (!call.output().equals(rowCount) || aggregate.calls().contains(call))) {
        // The row count of a value set measures clusters, which a manifest size would explain away.
        Covariate covariate =
            valueSets.values().stream().anyMatch(set -> call.output().equals(set.rowCount()))
                ? Covariate.BUCKETS
                : design.getCovariate(call.output());
        measures.put(
            call.output(),
            moments.addMeasure(
                call, requireNonNull(partitionValues.get(call.output())), covariate));
      }
    }
    products.putAll(moments.addProducts());
    blocks = design.hasBlocks() ? moments.addBlocks() : null;
    Expression hasRows =
        rowCount == null
            ? null
            : isLess(createBigint(0), requireNonNull(partitionValues.get(rowCount)));
    addColumn(calls, support, AggregateFunction.COUNT, null, hasRows);
    return moments.readPartitions(local);
  }

  private void addColumn(
      List<AggregateCall> calls,
      Variable output,
      AggregateFunction function,
      @Nullable Expression argument,
      @Nullable Expression filter) {
    Variable partial =
        valueSets.isEmpty() || describesValues(output) ? output : copyVariable(output);
    calls.add(
        new AggregateCall(
            partial,
            function,
            argument == null ? List.of() : List.of(argument),
            false,
            filter,
            List.of()));
    columns.add(new MergedColumn(output, partial, getMergeFunction(function)));
  }

  /** The bits of packed values are merged as counters of the units that have each value. */
  private AggregateFunction getMergeFunction(AggregateCall call) {
    boolean hasPackedValues =
        call.output().equals(valueCounters)
            || columns.stream()
                .anyMatch(
                    column ->
                        column.output().equals(valueCounters)
                            && column.partial().equals(call.output()));
    return hasPackedValues ? AggregateFunction.COUNTER_SUM : getMergeFunction(call.function());
  }

  private static AggregateFunction getMergeFunction(AggregateFunction function) {
    return function == AggregateFunction.COUNT ? AggregateFunction.SUM : function;
  }

  private Variable copyVariable(Variable variable) {
    return variables.createVariable(variable.name(), variable.type());
  }
}
