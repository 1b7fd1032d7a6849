package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.DoubleExpressions.selectCase;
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
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.BoundedPlan;
import dev.cohash.estimation.bounds.BoundedValue;
import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.ValueEncoding;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RoundScheduler;
import dev.cohash.estimation.round.Stage;
import dev.cohash.estimation.statistics.SimulatedQuery.Interval;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates of product totals, and percentiles, on data that each need one term of the margin. */
final class SecondLevelTest {
  private static final int PARTITION_COUNT = 200;
  private static final int DRAW_COUNT = 100;

  private final VariableAllocator variables = new VariableAllocator();
  private final Variable total = variables.createVariable("total", DataType.DOUBLE);
  private final Variable count = variables.createVariable("count", DataType.BIGINT);
  private final List<AggregateCall> calls = new ArrayList<>();
  private final List<Sale> sales = new ArrayList<>();

  @Test
  void coversIndependentErrorsThatACommonShiftCancels() {
    addProducts(40, _ -> 50);
    Expression sign = selectCase(isLess(PRODUCT, createDouble(20)), ONE, createDouble(-1));
    assertCovers(addCall(AggregateFunction.SUM, createProduct(total, sign)), 90);
  }

  @Test
  void coversCustomersWhoSpanGroups() {
    for (int customer = 0; customer < 200; customer++) {
      for (int product = 0; product < 15; product++) {
        sales.add(new Sale(customer, product + 15 * (customer % 2), 1, 1));
      }
    }
    assertCovers(
        addCall(AggregateFunction.SUM, keepWhere(isLess(PRODUCT, createDouble(15)), total)), 90);
  }

  @Test
  void coversCountsWhoseCommonShiftIsLessThanOne() {
    addProducts(400, _ -> 5);
    IntStream.range(0, 450)
        .forEach(index -> sales.add(new Sale(-1 - index / 15, index % 100, 1, 1)));
    Expression value = Expressions.createCast(count, DataType.DOUBLE);
    assertCovers(
        addCall(AggregateFunction.SUM, keepWhere(isLess(PRODUCT, createDouble(100)), value)), 99.5);
  }

  @Test
  void coversGroupsThatVanishTogether() {
    addProducts(20, _ -> 600);
    IntStream.range(0, 570)
        .forEach(index -> sales.add(new Sale(-1 - index / 19, 20 + index, 1, 1)));
    assertCovers(addCall(AggregateFunction.COUNT), 99.5);
  }

  @Test
  void coversTheBiasOfASpreadThatIsAllNoise() {
    addProducts(400, _ -> 20);
    assertCovers(addCall(AggregateFunction.SUM, createGreatest(total, createDouble(20))), 70);
  }

  @Test
  void coversSparseGroupsThatScalingMovesPastAThreshold() {
    addProducts(400, product -> product < 350 ? 12 : 6);
    assertCovers(countGroupsAbove(6.1), 95);
  }

  @Test
  void coversTotalsThatMayLoseTheirOnlyContribution() {
    IntStream.range(0, 4000)
        .forEach(index -> sales.add(new Sale(index, index % 200, 1, index < 100 ? 1 : 0)));
    assertCovers(countGroupsAbove(0), 95);
  }

  @Test
  void coversAMedianOfGroupsInAllOfWhichAMissingCustomerBuys() {
    addProducts(60, product -> 30 + product);
    IntStream.range(0, 60)
        .forEach(product -> sales.add(new Sale(-1, product, product == 0 ? 900 : 10, 1)));
    assertCovers(addCall(AggregateFunction.PERCENTILE_DISC, total, createDouble(0.5)), 85);
  }

  @Test
  void coversAMissingOutlier() {
    addProducts(40, _ -> 50);
    sales.add(new Sale(-1, 0, 1000, 1));
    assertCovers(addCall(AggregateFunction.SUM, total), 80);
  }

  @Test
  void coversACountOfGroupsThatAreAllNearTheThreshold() {
    addProducts(100, _ -> 40);
    assertCovers(countGroupsAbove(40.5), 50);
  }

  @Test
  void coversACountOfGroupsOfWhichMostAreUnseen() {
    addProducts(2000, _ -> 1);
    assertCovers(addCall(AggregateFunction.COUNT), 5);
  }

  @ParameterizedTest
  @ValueSource(doubles = {50, 98})
  void coversTheLeastOfEqualTotals(double percent) {
    addProducts(40, _ -> 200);
    assertCovers(addCall(AggregateFunction.MIN, total), percent);
  }

  @Test
  void coversAnOuterPercentileOfEqualTotals() {
    addProducts(100, _ -> 50);
    assertCovers(addCall(AggregateFunction.PERCENTILE_DISC, total, createDouble(0.001)), 99);
  }

  @Test
  void coversAMaximumWhoseLargeCustomerIsMissing() {
    addProducts(300, _ -> 10);
    IntStream.range(0, 400).forEach(index -> sales.add(new Sale(-1 - index, index % 300, 5, 1)));
    sales.add(new Sale(-1000, 0, 90, 1));
    assertCovers(addCall(AggregateFunction.MAX, total), 80);
  }

  @Test
  void coversAMissingOutlierInTheMeanOfAGroup() {
    addProducts(100, _ -> 20);
    sales.add(new Sale(-1, 0, 1000, 1));
    Expression mean = createQuotient(total, Expressions.createCast(count, DataType.DOUBLE));
    assertCovers(addCall(AggregateFunction.SUM, mean), 80);
  }

  @Test
  void coversAMissingOutlierInTheSquareOfTheLargestGroup() {
    addProducts(300, product -> product == 150 ? 2000 : 10);
    sales.add(new Sale(-1, 150, 1000, 1));
    assertCovers(addCall(AggregateFunction.SUM, createProduct(total, total)), 85);
  }

  @ParameterizedTest
  @EnumSource(names = {"MAX", "PERCENTILE_DISC"})
  void coversASumOfValuesThatAreEachRarelyWrong(AggregateFunction function) {
    IntStream.range(0, 1500).forEach(index -> sales.add(new Sale(index, index / 3, 1, index % 3)));
    AggregateCall call =
        function == AggregateFunction.MAX
            ? AggregateCall.createCall(total, function, PRICE)
            : AggregateCall.createCall(total, function, PRICE, createDouble(0.9));
    PlanNode groups =
        new PlanNode.Aggregate(
            new PlanNode.Gather(SimulatedSales.SCAN), List.of(PRODUCT), List.of(call));
    assertThat(drawSamples(groups, addCall(AggregateFunction.SUM, total), 99.5).getCoverage())
        .isGreaterThanOrEqualTo(0.93);
  }

  @Test
  void coversASpreadOfWhichSeveralLargeContributionsAreMissing() {
    addProducts(200, product -> 5 + product / 4);
    IntStream.range(0, 4)
        .forEach(index -> sales.add(new Sale(-1 - index, 199 - index, 100 >> index, 1)));
    assertCovers(addVariance(total), 90);
  }

  @Test
  void boundsASmallSpreadOfLargeTotalsNarrowly() {
    addProducts(1000, product -> 1 + product % 5);
    Expression variance = addVariance(createSum(total, createDouble(100)));
    assertThat(drawSamples(aggregateGroups(), variance, 99).getHalfWidth()).isLessThan(0.2);
  }

  @Test
  void coversAPercentileWithinItsBin() {
    addPrices(2000, customer -> customer == 0 ? 0 : 1e6 + customer / 10.0);
    assertCoversPercentile(0.5, 99);
  }

  @Test
  void coversAPercentileWhoseTailHasTheLargestCustomers() {
    addPrices(5000, customer -> customer / 100.0);
    IntStream.range(0, 400).forEach(index -> sales.add(new Sale(-1 - index / 4, 0, 1, 50 + index)));
    assertCoversPercentile(0.95, 98.5);
  }

  @Test
  void coversAPercentileOfManyRows() {
    addPrices(4000, customer -> customer);
    assertCoversPercentile(0.5, 50);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.75})
  void coversAPercentileThatAnOutlierMoves(double fraction) {
    addPrices(2000, customer -> customer);
    IntStream.range(0, 500).forEach(index -> sales.add(new Sale(-1, 0, 1, 3000)));
    assertCoversPercentile(fraction, 50);
  }

  /** Each sale has its own customer, and the amount 1. */
  private void addProducts(int productCount, IntUnaryOperator saleCounts) {
    for (int product = 0; product < productCount; product++) {
      for (int index = 0; index < saleCounts.applyAsInt(product); index++) {
        sales.add(new Sale(sales.size(), product, 1, 1));
      }
    }
  }

  private void addPrices(int customerCount, IntToDoubleFunction prices) {
    IntStream.range(0, customerCount)
        .forEach(customer -> sales.add(new Sale(customer, 0, 1, prices.applyAsDouble(customer))));
  }

  private Variable addCall(AggregateFunction function, Expression... arguments) {
    Variable output =
        variables.createVariable(
            "output", function == AggregateFunction.COUNT ? DataType.BIGINT : DataType.DOUBLE);
    calls.add(AggregateCall.createCall(output, function, arguments));
    return output;
  }

  private Variable countGroupsAbove(double threshold) {
    return addCall(AggregateFunction.COUNT, keepWhere(isLess(createDouble(threshold), total), ONE));
  }

  private Expression addVariance(Expression value) {
    Expression groupCount = addCall(AggregateFunction.SUM, ONE);
    Expression mean = createQuotient(addCall(AggregateFunction.SUM, value), groupCount);
    return createDifference(
        createQuotient(addCall(AggregateFunction.SUM, createProduct(value, value)), groupCount),
        createProduct(mean, mean));
  }

  private PlanNode aggregateGroups() {
    return new PlanNode.Aggregate(
        new PlanNode.Gather(SimulatedSales.SCAN),
        List.of(PRODUCT),
        List.of(
            AggregateCall.createCall(total, AggregateFunction.SUM, createProduct(QUANTITY, PRICE)),
            AggregateCall.createCall(count, AggregateFunction.COUNT)));
  }

  private void assertCovers(Expression result, double percent) {
    assertThat(drawSamples(aggregateGroups(), result, percent).getCoverage())
        .isGreaterThanOrEqualTo(0.93);
  }

  private void assertCoversPercentile(double fraction, double percent) {
    Variable result =
        addCall(
            AggregateFunction.PERCENTILE_CONT,
            keepWhere(isEqual(PRODUCT, ZERO), PRICE),
            createDouble(fraction));
    assertThat(drawSamples(new PlanNode.Gather(SimulatedSales.SCAN), result, percent).getCoverage())
        .isGreaterThanOrEqualTo(0.93);
  }

  private Intervals drawSamples(PlanNode input, Expression result, double percent) {
    SimulatedSales table = new SimulatedSales(PARTITION_COUNT, sales);
    PlanNode query =
        new PlanNode.Project(
            new PlanNode.Aggregate(input, List.of(), calls),
            List.of(new Assignment(variables.createVariable("result", result.type()), result)));
    SplittableRandom random = new SplittableRandom(1);
    double truth = executeQuery(query, table, table.drawPartitions(100, random))[0];
    List<Interval> intervals = new ArrayList<>();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      double[] values = executeQuery(query, table, table.drawPartitions(percent, random));
      intervals.add(new Interval(draw, values[0], values[1], values[2], truth));
    }
    return new Intervals(intervals);
  }

  /** Returns the estimate and the two bounds of the only value of {@code query}. */
  private double[] executeQuery(PlanNode query, SimulatedSales table, List<Unit> units) {
    Stage stage =
        new RoundScheduler(
                new QueryScope(query, variables, table.getCatalog(), table.getManifest(), true),
                (fragment, _) ->
                    CompletableFuture.completedFuture(
                        table.runFragment(fragment.plan(), units, MissingReason.DOWN)),
                SimulatedSales.EXECUTION,
                System.nanoTime() + TimeUnit.HOURS.toNanos(1))
            .runRounds();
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
