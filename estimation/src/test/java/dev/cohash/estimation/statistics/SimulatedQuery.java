package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.statistics.SimulatedSales.EXECUTION;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.Engine;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Estimates one expression over aggregates of {@link SimulatedSales} on many seeded samples. */
final class SimulatedQuery {
  private static final int DRAW_COUNT = 200;

  record Interval(int draw, double estimate, double low, double high, double truth) {
    Interval addInterval(Interval other) {
      return new Interval(
          draw, estimate + other.estimate, low + other.low, high + other.high, truth + other.truth);
    }
  }

  /** The intervals of all groups in all samples. */
  record Intervals(List<Interval> all) {
    double getCoverage() {
      return getMean(item -> item.low() <= item.truth() && item.truth() <= item.high() ? 1 : 0);
    }

    /** Returns the sum of the intervals of each draw. */
    Intervals sumGroups() {
      Map<Integer, Interval> sums = new HashMap<>();
      all.forEach(item -> sums.merge(item.draw(), item, Interval::addInterval));
      return new Intervals(List.copyOf(sums.values()));
    }

    /** Returns the median half-width, relative to the true value. */
    double getHalfWidth() {
      return findPercentile(item -> (item.high() - item.low()) / 2 / item.truth(), 50);
    }

    /** Returns the half-width relative to the one that would just cover. */
    double getWidthRatio() {
      return getHalfWidth()
          / findPercentile(item -> Math.abs(item.estimate() / item.truth() - 1), 95);
    }

    double getMean(ToDoubleFunction<Interval> statistic) {
      return all.stream().mapToDouble(statistic).average().orElseThrow();
    }

    private double findPercentile(ToDoubleFunction<Interval> statistic, int percent) {
      return all.stream().mapToDouble(statistic).sorted().toArray()[all.size() * percent / 100];
    }
  }

  private final VariableAllocator variables = new VariableAllocator();
  private final SimulatedSales sales;
  private final Expression value;
  private final PlanNode.Aggregate aggregate;
  private final RowSource source;
  private final MomentDesign design;
  private final AggregateDecomposition decomposition;
  private final Map<Double, Double> truths = new HashMap<>();
  private boolean isSummedAgain;

  /**
   * @param value the output of one of {@code calls}, or a smooth expression over several
   */
  SimulatedQuery(
      SimulatedSales sales,
      Expression filter,
      boolean groupsByProduct,
      Expression value,
      AggregateCall... calls) {
    this.sales = sales;
    this.value = value;
    PlanNode rows = Plans.createFilter(SimulatedSales.SCAN, filter);
    aggregate =
        new PlanNode.Aggregate(
            rows, groupsByProduct ? List.of(PRODUCT) : List.of(), List.of(calls));
    source = new RowSource(rows, sales.getCatalog(), sales.getManifest(), Map.of());
    List<AggregateCall> totals =
        aggregate.calls().stream()
            .filter(
                call ->
                    call.function() == AggregateFunction.SUM
                        || (call.function() == AggregateFunction.COUNT && !call.distinct()))
            .toList();
    design = MomentDesign.designMoments(source, aggregate, totals, selectValues(aggregate, value));
    decomposition =
        new AggregateDecomposition(
            aggregate, _ -> false, _ -> Optional.empty(), false, design, variables);
    FragmentResult complete =
        runFragment(sales.drawPartitions(100, new SplittableRandom(0)), MissingReason.DOWN);
    double[][] columns =
        readValues(
            decomposition.createFinalPlan(
                new PlanNode.Values(
                    decomposition.getFragmentPlan().getOutputs(),
                    complete.partialResults().getFirst())),
            value);
    IntStream.range(0, columns[0].length)
        .forEach(row -> truths.put(columns[0][row], columns[1][row]));
  }

  /** Makes the query add up the bounds of its groups, and returns it. */
  SimulatedQuery sumAgain() {
    isSummedAgain = true;
    return this;
  }

  Intervals drawSamples(double percent) {
    return drawSamples(random -> sales.drawPartitions(percent, random), MissingReason.DOWN);
  }

  Intervals drawSamples(Function<SplittableRandom, List<Unit>> samples, MissingReason reason) {
    SplittableRandom random = new SplittableRandom(1);
    List<Interval> intervals = new ArrayList<>();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      FragmentResult result = runFragment(samples.apply(random), reason);
      BoundedPlan groups =
          new GroupEstimator(
                  decomposition,
                  new PlanNode.Values(
                      decomposition.getFragmentPlan().getOutputs(),
                      result.partialResults().getFirst()),
                  new PartitionSample(source, result, design.outliers()),
                  Function.identity(),
                  isSummedAgain,
                  createContext())
              .estimateGroups(design.smoothExpressions());
      BoundedValue bounded = requireNonNull(groups.values().get(value));
      double[][] columns =
          readValues(groups.node(), bounded.estimate(), bounded.low(), bounded.high());
      for (int row = 0; row < columns[0].length; row++) {
        double truth = requireNonNull(truths.get(columns[0][row]));
        intervals.add(new Interval(draw, columns[1][row], columns[2][row], columns[3][row], truth));
      }
    }
    return new Intervals(intervals);
  }

  GroupErrors describeErrors(List<Unit> units) {
    FragmentResult result = runFragment(units, MissingReason.DOWN);
    return GroupErrorEstimator.describeErrors(
            decomposition,
            result.partialResults().getFirst(),
            new PartitionSample(source, result, design.outliers()),
            design.smoothExpressions(),
            false,
            createContext())
        .orElseThrow();
  }

  /** Returns the scaled row count of one sample whose rows were gathered. */
  double estimateRowCount(double percent) {
    List<Unit> units = sales.drawPartitions(percent, new SplittableRandom(1));
    int seenCount = units.stream().mapToInt(unit -> sales.getSales(unit.partition()).size()).sum();
    PartitionSample sample =
        new PartitionSample(source, runFragment(units, MissingReason.DOWN), design.outliers());
    double ratio =
        new UnseenRowEstimator(sample, createContext())
            .describeRows(List.of(), seenCount)
            .frequency()
            .ratio();
    return seenCount * (1 + ratio);
  }

  /** Returns the error per standard error of each group that one sample shows in several units. */
  double[] drawStandardizedErrors(double percent) {
    GroupErrors errors = describeErrors(sales.drawPartitions(percent, new SplittableRandom(1)));
    GroupErrors.Column column = requireNonNull(errors.columns().get(value));
    double[] keys = ValueEncoding.encodeColumn(errors.certainColumns().rows(), 0);
    return IntStream.range(0, keys.length)
        .filter(group -> errors.supports()[group] > 1)
        .mapToDouble(
            group ->
                (column.estimates()[group] - requireNonNull(truths.get(keys[group])))
                    / column.standardErrors()[group])
        .toArray();
  }

  private BoundingContext createContext() {
    return new BoundingContext(
        variables,
        new PropertyDeriver(sales.getCatalog(), sales.getManifest()),
        new QueryScope(
            decomposition.getAggregate(), variables, sales.getCatalog(), sales.getManifest(), true),
        node -> Engine.executePlan(node, List.of(), EXECUTION),
        BoundingContext.ERROR_RATE);
  }

  private FragmentResult runFragment(List<Unit> units, MissingReason reason) {
    return sales.runFragment(decomposition.getFragmentPlan(), units, reason);
  }

  /** Returns the column of the group key, and then one for each of {@code values}. */
  private double[][] readValues(PlanNode groups, Expression... values) {
    Batch rows = Engine.executePlan(selectValues(groups, values), List.of(), EXECUTION);
    return IntStream.rangeClosed(0, values.length)
        .mapToObj(column -> ValueEncoding.encodeColumn(rows, column))
        .toArray(double[][]::new);
  }

  private PlanNode selectValues(PlanNode groups, Expression... values) {
    List<Expression> outputs = new ArrayList<>(List.of(values));
    outputs.addFirst(aggregate.keys().isEmpty() ? ZERO : PRODUCT);
    return new PlanNode.Project(
        groups,
        outputs.stream()
            .map(
                output -> new Assignment(variables.createVariable("output", output.type()), output))
            .toList());
  }
}
