package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNotNull;
import static dev.cohash.common.plan.Expressions.createNull;
import static dev.cohash.common.plan.Expressions.createOr;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isAbsent;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;

import com.google.common.collect.Streams;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ExtremeCalls;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.RowState;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds exact percentiles in the histograms of all partitions. While a bin at the rank of a
 * percentile holds several values, a further round divides it.
 */
public final class PercentileSelector {
  /** A round divides its bins into about this many in all. */
  public static final int MAX_BIN_COUNT = 1 << 17;

  private static final int MIN_ADDED_BIT_COUNT = 8;

  /** Leaves most of a fragment's size limit to its other inputs. */
  private static final int MAX_TARGET_BYTES = 4 << 20;

  /** Runs a further round. */
  public interface RoundRunner {
    /** Returns the merged rows, or empty unless every bucket was counted in time. */
    Optional<Batch> runRound(PlanNode plan, PlanNode mergePlan, List<Batch> inputs);
  }

  /**
   * Merged rows with finer bins.
   *
   * @param isExact whether they determine every percentile
   */
  public record Selection(PlanNode mergedRows, boolean isExact) {}

  private final AggregateDecomposition decomposition;
  private final List<Batch> inputs;
  private final BoundingContext context;
  private final RoundRunner runner;
  private final List<Variable> keys;
  private final Variable weight;
  private PlanNode rows;

  /**
   * @param mergedRows the result of the fragment of {@code decomposition} on every bucket
   * @param inputs the inputs of that fragment
   */
  public PercentileSelector(
      AggregateDecomposition decomposition,
      PlanNode mergedRows,
      List<Batch> inputs,
      BoundingContext context,
      RoundRunner runner) {
    this.decomposition = decomposition;
    this.inputs = inputs;
    this.context = context;
    this.runner = runner;
    rows = mergedRows;
    keys = mergedRows.getOutputs().subList(0, decomposition.getAggregate().keys().size());
    weight = decomposition.getValueWeight();
  }

  public Selection selectPercentiles() {
    for (Histogram histogram : decomposition.listHistograms()) {
      if (!refineHistogram(histogram)) {
        return new Selection(rows, false);
      }
    }
    return new Selection(rows, true);
  }

  /** Returns the groups of {@code mergedRows}, with each percentile bounded by its bins. */
  public static BoundedPlan boundByBins(
      AggregateDecomposition decomposition, PlanNode mergedRows, BoundingContext context) {
    List<AggregateCall> upperCalls = new ArrayList<>();
    ProjectionBuilder columns = new ProjectionBuilder(context);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      if (decomposition.findHistogram(call).isPresent()) {
        upperCalls.add(decomposition.createUpperPercentile(call));
        Variable estimate = context.createVariable("estimate", call.output().type());
        columns.assignVariable(estimate, call.output());
        values.put(
            call.output(),
            columns.bindValue(
                ValueEncoding.isOpaque(estimate.type())
                    ? BoundedValue.createUnbounded(estimate)
                    : BoundedValue.createBounded(
                        estimate,
                        ValueEncoding.encodeExpression(estimate),
                        ValueEncoding.encodeExpression(upperCalls.getLast().output()))));
      }
    }
    PlanNode groups = decomposition.finishRows(decomposition.readRows(mergedRows), upperCalls);
    return new BoundedPlan(
        columns.buildPlan(groups), values, RowState.CERTAIN, List.of(), List.of());
  }

  /** Returns false if a round was incomplete. */
  private boolean refineHistogram(Histogram histogram) {
    rows = materializePlan(rows);
    int precision = histogram.precision();
    for (PlanNode.Values targets = findTargets(histogram);
        targets.rows().rowCount() > 0;
        targets = findTargets(histogram)) {
      PlanNode.Values bins = listBins(histogram, targets, precision);
      if (precision == Binning.FULL_PRECISION || bins.rows().toBytes().length > MAX_TARGET_BYTES) {
        return gatherAllValues(histogram);
      }
      long rowCount = sumWeights(targets);
      int finerPrecision = choosePrecision(histogram, precision, targets.rows(), rowCount);
      Optional<PlanNode.Values> parts =
          countValues(
              histogram,
              selectRows(histogram, bins, precision),
              finerPrecision,
              Stream.concat(inputs.stream(), Stream.of(bins.rows())).toList());
      if (parts.isEmpty()) {
        return false;
      }
      // An input such as the first of tied rows may differ between executions.
      if (sumWeights(parts.get()) != rowCount) {
        return gatherAllValues(histogram);
      }
      replaceBins(removeTargets(histogram, targets), parts.get());
      precision = finerPrecision;
    }
    return true;
  }

  private int choosePrecision(Histogram histogram, int precision, Batch targets, long rowCount) {
    int addedCount = Math.getExponent((double) MAX_BIN_COUNT / targets.rowCount());
    return rowCount <= MAX_BIN_COUNT
        ? Binning.FULL_PRECISION
        : histogram
            .binning()
            .refinePrecision(
                precision,
                Math.max(MIN_ADDED_BIT_COUNT, addedCount),
                targets.selectColumns(List.of(keys.size(), keys.size() + 1)));
  }

  private boolean gatherAllValues(Histogram histogram) {
    PlanNode input =
        new PlanNode.Filter(
            decomposition.getAggregate().input(), createIsNotNull(histogram.source()));
    Optional<PlanNode.Values> values =
        countValues(histogram, input, Binning.FULL_PRECISION, inputs);
    values.ifPresent(all -> replaceBins(new PlanNode.Filter(rows, isAbsent(histogram.min())), all));
    return values.isPresent();
  }

  /** Returns the keys, both ends and the weight of the bins that a further round must divide. */
  private PlanNode.Values findTargets(Histogram histogram) {
    Variable count = context.createVariable("count", DataType.DOUBLE);
    PlanNode bins =
        Plans.appendAssignments(
            new PlanNode.Filter(rows, createIsNotNull(histogram.min())),
            List.of(new Assignment(count, ValueEncoding.encodeExpression(weight))));
    WindowCall running = createSumCall(count, WindowFrames.RUNNING);
    WindowCall total = createSumCall(count, WindowFrames.WHOLE_PARTITION);
    List<Expression> rankTests = new ArrayList<>();
    for (AggregateCall call : decomposition.getAggregate().calls()) {
      OptionalDouble fraction = ExtremeCalls.findFraction(call);
      if (fraction.isPresent()
          && decomposition.findHistogram(call).equals(Optional.of(histogram))) {
        // Every kind of percentile reads only zero-based ranks that are at most 1 from this one.
        Expression rank =
            createProduct(
                createDifference(total.output(), ONE), createDouble(fraction.getAsDouble()));
        rankTests.add(
            createAnd(
                isLess(createDifference(running.output(), count), createSum(rank, createDouble(2))),
                isLess(rank, createSum(running.output(), ONE))));
      }
    }
    PlanNode ranked =
        new PlanNode.Window(
            bins,
            keys,
            List.of(new SortKey(histogram.min(), false, false)),
            List.of(running, total));
    PlanNode targets =
        new PlanNode.Filter(
            ranked, createAnd(isLess(histogram.min(), histogram.max()), createOr(rankTests)));
    return materializePlan(
        Plans.selectOutputs(targets, appendAll(keys, histogram.min(), histogram.max(), weight)));
  }

  /** Returns the keys and the bin of each of {@code targets}. */
  private PlanNode.Values listBins(Histogram histogram, PlanNode targets, int precision) {
    Assignment bin = assignBin(histogram.createBin(histogram.min(), precision));
    return materializePlan(
        Plans.selectOutputs(
            Plans.appendAssignments(targets, List.of(bin)), appendAll(keys, bin.output())));
  }

  /** Returns the rows of a partition that are in {@code bins}, which it reads as its last input. */
  private PlanNode selectRows(Histogram histogram, PlanNode.Values bins, int precision) {
    PlanNode.Aggregate aggregate = decomposition.getAggregate();
    Assignment bin = assignBin(histogram.createBin(histogram.source(), precision));
    List<Expression> operands = new ArrayList<>(List.of(bin.expression()));
    IntStream.range(0, bins.rows().rowCount())
        .mapToObj(row -> new Literal(bin.output().type(), bins.rows().getValue(row, keys.size())))
        .distinct()
        .forEach(operands::add);
    // The list rejects most rows before their keys are looked up.
    PlanNode candidates =
        Plans.appendAssignments(
            new PlanNode.Filter(
                aggregate.input(), new Call(DataType.BOOLEAN, ScalarFunction.IN, operands)),
            List.of(bin));
    return keys.isEmpty()
        ? candidates
        : joinOnColumns(
            JoinType.SEMI,
            candidates,
            appendAll(aggregate.keys(), bin.output()),
            new PlanNode.Input(inputs.size(), bins.outputs()));
  }

  /** Runs a round that returns the keys, both ends and the weight of each bin of {@code input}. */
  private Optional<PlanNode.Values> countValues(
      Histogram histogram, PlanNode input, int precision, List<Batch> roundInputs) {
    List<Variable> groupKeys = decomposition.getAggregate().keys();
    Variable value = context.createVariable("value", histogram.source().type());
    Assignment bin = assignBin(histogram.createBin(value, precision));
    PlanNode values =
        Plans.appendAssignments(
            Plans.appendAssignments(input, List.of(new Assignment(value, histogram.source()))),
            List.of(bin));
    List<AggregateCall> calls =
        List.of(
            AggregateCall.createCall(histogram.min(), AggregateFunction.MIN, value),
            AggregateCall.createCall(histogram.max(), AggregateFunction.MAX, value),
            AggregateCall.createCall(weight, AggregateFunction.COUNT));
    PlanNode.Aggregate plan =
        new PlanNode.Aggregate(
            new PlanNode.ForEachPartition(values, List.of()),
            appendAll(groupKeys, bin.output()),
            calls);
    List<Variable> outputs =
        appendAll(keys, bin.output(), histogram.min(), histogram.max(), weight);
    return runner
        .runRound(plan, decomposition.createMergePlan(plan), roundInputs)
        .map(batch -> new PlanNode.Values(outputs, batch));
  }

  private PlanNode removeTargets(Histogram histogram, PlanNode.Values targets) {
    return joinOnColumns(
        JoinType.ANTI,
        rows,
        appendAll(keys, histogram.min()),
        new PlanNode.Values(
            targets.outputs().stream()
                .map(output -> context.createVariable(output.name(), output.type()))
                .toList(),
            targets.rows()));
  }

  private void replaceBins(PlanNode keptRows, PlanNode.Values addedBins) {
    List<Assignment> columns =
        rows.getOutputs().stream()
            .map(
                output ->
                    new Assignment(
                        output,
                        addedBins.outputs().contains(output) ? output : createNull(output.type())))
            .toList();
    Batch kept = context.executePlan(keptRows);
    Batch added = context.executePlan(new PlanNode.Project(addedBins, columns));
    rows =
        new PlanNode.Values(
            rows.getOutputs(), Batch.concatenateBatches(kept.types(), List.of(kept, added)));
  }

  /** Matches {@code columns} of {@code left} with the first outputs of {@code right}. */
  private static PlanNode joinOnColumns(
      JoinType type, PlanNode left, List<Variable> columns, PlanNode right) {
    List<JoinKey> joinKeys =
        Streams.zip(
                columns.stream(),
                right.getOutputs().stream(),
                (leftKey, rightKey) -> new JoinKey(leftKey, rightKey, true))
            .toList();
    return new PlanNode.Join(type, left, right, joinKeys, Literal.TRUE);
  }

  private static long sumWeights(PlanNode.Values bins) {
    LongVector weights = (LongVector) bins.rows().columns().getLast();
    return Arrays.stream(weights.values(), 0, bins.rows().rowCount()).sum();
  }

  private Assignment assignBin(Expression bin) {
    return new Assignment(context.createVariable("bin", bin.type()), bin);
  }

  private WindowCall createSumCall(Variable term, WindowCall.Frame frame) {
    return new WindowCall(
        context.createVariable("rank", DataType.DOUBLE),
        WindowCall.Function.SUM,
        List.of(term),
        frame);
  }

  private PlanNode.Values materializePlan(PlanNode plan) {
    return new PlanNode.Values(plan.getOutputs(), context.executePlan(plan));
  }

  private static List<Variable> appendAll(List<Variable> first, Variable... others) {
    return Stream.concat(first.stream(), Stream.of(others)).toList();
  }
}
