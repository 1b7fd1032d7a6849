package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import dev.cohash.estimation.round.StageEstimator;
import dev.cohash.estimation.statistics.SimulatedQuery.Interval;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Builds sales and an Aggregate above other operators, and draws its intervals. */
@Execution(ExecutionMode.CONCURRENT)
abstract class SecondLevelFixture {
  static final int PARTITION_COUNT = 200;
  static final int DRAW_COUNT = 100;
  static final double MIN_COVERAGE = 0.93;

  final VariableAllocator variables = new VariableAllocator();
  final Variable total = variables.createVariable("total", DataType.DOUBLE);
  final Variable count = variables.createVariable("count", DataType.BIGINT);
  final Variable units = variables.createVariable("units", DataType.DOUBLE);
  final List<AggregateCall> calls = new ArrayList<>();
  final List<Sale> sales = new ArrayList<>();

  /** Each sale has its own customer, and the amount 1. */
  void addProducts(int productCount, IntUnaryOperator saleCounts) {
    for (int product = 0; product < productCount; product++) {
      for (int index = 0; index < saleCounts.applyAsInt(product); index++) {
        sales.add(new Sale(sales.size(), product, 1, 1));
      }
    }
  }

  void addPrices(int customerCount, IntToDoubleFunction prices) {
    IntStream.range(0, customerCount)
        .forEach(customer -> sales.add(new Sale(customer, 0, 1, prices.applyAsDouble(customer))));
  }

  Variable addCall(AggregateFunction function, Expression... arguments) {
    Variable output =
        variables.createVariable(
            "output", function == AggregateFunction.COUNT ? DataType.BIGINT : DataType.DOUBLE);
    calls.add(AggregateCall.createCall(output, function, arguments));
    return output;
  }

  Expression getCountAsDouble() {
    return Expressions.createCast(count, DataType.DOUBLE);
  }

  /** Computes only the columns that {@link #calls} read. */
  PlanNode aggregateGroups() {
    return aggregateGroups(
        Stream.of(
                AggregateCall.createCall(
                    total, AggregateFunction.SUM, createProduct(QUANTITY, PRICE)),
                AggregateCall.createCall(units, AggregateFunction.SUM, QUANTITY),
                AggregateCall.createCall(count, AggregateFunction.COUNT))
            .filter(groupCall -> isRead(groupCall.output()))
            .toArray(AggregateCall[]::new));
  }

  static PlanNode aggregateGroups(AggregateCall... groupCalls) {
    return new PlanNode.Aggregate(
        new PlanNode.Gather(SimulatedSales.SCAN), List.of(PRODUCT), List.of(groupCalls));
  }

  boolean isRead(Variable column) {
    return calls.stream()
        .flatMap(call -> call.arguments().stream())
        .anyMatch(argument -> Expressions.getVariables(argument).contains(column));
  }

  void assertCovers(Expression result, double percent) {
    assertCovers(aggregateGroups(), result, percent);
  }

  void assertCovers(PlanNode input, Expression result, double percent) {
    assertThat(drawSamples(input, result, percent).getCoverage())
        .isGreaterThanOrEqualTo(MIN_COVERAGE);
  }

  Intervals drawSamples(PlanNode input, Expression result, double percent) {
    return drawSamples(input, result, percent, OptionalDouble.empty());
  }

  /** Without {@code expected}, the true value is the answer from all partitions. */
  Intervals drawSamples(
      PlanNode input, Expression result, double percent, OptionalDouble expected) {
    SimulatedSales table = new SimulatedSales(PARTITION_COUNT, sales);
    PlanNode query =
        new PlanNode.Project(
            new PlanNode.Aggregate(input, List.of(), calls),
            List.of(new Assignment(variables.createVariable("result", result.type()), result)));
    SplittableRandom random = new SplittableRandom(1);
    double truth =
        expected.orElse(executeQuery(query, table, table.drawPartitions(100, random))[0]);
    List<Interval> intervals = new ArrayList<>();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      double[] values = executeQuery(query, table, table.drawPartitions(percent, random));
      intervals.add(new Interval(draw, values[0], values[1], values[2], truth));
    }
    return new Intervals(intervals);
  }

  /** Returns the estimate and the two bounds of the only value of {@code query}. */
  double[] executeQuery(PlanNode query, SimulatedSales table, List<Unit> units) {
    StageEstimator stage = table.runGathers(query, variables, units);
    BoundingContext context = stage.createContext(BoundingContext.ERROR_RATE);
    BoundedPlan rows = stage.computeEstimates();
    BoundedValue value = rows.getValue(query.getOutputs().getFirst());
    List<Assignment> parts =
        Stream.of(value.estimate(), value.low(), value.high())
            .map(part -> new Assignment(variables.createVariable("part", part.type()), part))
            .toList();
    Batch row = context.executePlan(new PlanNode.Project(rows.node(), parts));
    return IntStream.range(0, parts.size())
        .mapToDouble(column -> ValueEncoding.encodeColumn(row, column)[0])
        .toArray();
  }
}
