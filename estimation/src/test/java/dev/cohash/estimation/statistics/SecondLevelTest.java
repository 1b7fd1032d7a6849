package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.applyFunction;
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
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.plan.WindowCall;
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
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates of product totals, and percentiles, on data that each need one term of the margin. */
@Execution(ExecutionMode.CONCURRENT)
final class SecondLevelTest {
  private static final int PARTITION_COUNT = 200;
  private static final int DRAW_COUNT = 100;
  private static final double MIN_COVERAGE = 0.93;

  private final VariableAllocator variables = new VariableAllocator();
  private final Variable total = variables.createVariable("total", DataType.DOUBLE);
  private final Variable count = variables.createVariable("count", DataType.BIGINT);
  private final Variable units = variables.createVariable("units", DataType.DOUBLE);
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
    addCustomersOfEitherSide();
    assertCovers(
        addCall(AggregateFunction.SUM, keepWhere(isLess(PRODUCT, createDouble(15)), total)), 90);
  }

  @Test
  void coversCountsWhoseCommonShiftIsLessThanOne() {
    addProducts(1000, product -> product < 100 ? 0 : 12);
    IntStream.range(0, 225)
        .forEach(index -> sales.add(new Sale(-1 - index / 15, index % 75, 1, 1)));
    Expression value = getCountAsDouble();
    assertCovers(
        addCall(AggregateFunction.SUM, keepWhere(isLess(PRODUCT, createDouble(100)), value)), 99);
  }

  @Test
  void coversGroupsThatVanishTogether() {
    addProducts(1500, _ -> 16);
    IntStream.range(0, 171)
        .forEach(index -> sales.add(new Sale(-1 - index / 19, 1500 + index, 1, 1)));
    // Only a sum of a stored column, or a count, measures the families of a group.
    addCall(AggregateFunction.SUM, units);
    assertCovers(addCall(AggregateFunction.COUNT), 98.5);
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
    assertCovers(addCall(AggregateFunction.PERCENTILE_DISC, units, createDouble(0.5)), 85);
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

  /** At 5%, every fifth sample has a product without one of its 100 paid sales. */
  @Test
  void coversTheLeastTotalIfAGroupLosesAllItsContributions() {
    addProducts(40, _ -> 100);
    IntStream.range(0, 4000).forEach(index -> sales.add(new Sale(-1 - index, index % 40, 1, 0)));
    assertCovers(addCall(AggregateFunction.MIN, total), 5);
  }

  /** In every sixth sample, one of the 40 products lacks two paid sales where 0.1 is expected. */
  @Test
  void coversTheLeastTotalIfAGroupLosesSeveralRareContributions() {
    addProducts(40, _ -> 20);
    IntStream.range(0, 8000).forEach(index -> sales.add(new Sale(-1 - index, index % 40, 1, 0)));
    Expression mean = createQuotient(total, getCountAsDouble());
    assertCovers(addCall(AggregateFunction.MIN, mean), 99.5);
  }

  @Test
  void coversAMeanOfGroupsSomeOfWhichOnlyOneCustomerHas() {
    addCustomerWithOwnProducts();
    Expression mean =
        createQuotient(addCall(AggregateFunction.SUM, total), addCall(AggregateFunction.SUM, ONE));
    assertCovers(mean, 85);
  }

  @Test
  void coversTheLeastTotalIfOnlyOneCustomerHasItsGroup() {
    addCustomerWithOwnProducts();
    assertCovers(addCall(AggregateFunction.MIN, total), 85);
  }

  /** An inner extreme rules out replicates. */
  @Test
  void coversTheWorstCaseCountOfGroupsThatOnlyOneCustomerHas() {
    addCustomerWithOwnProducts();
    assertCovers(findHighestPrices(), addCall(AggregateFunction.COUNT), 85);
  }

  @Test
  void coversTheWorstCaseCountOfGroupsThatAreMissingTogether() {
    addProducts(1, _ -> 9000);
    IntStream.range(0, 1500).forEach(index -> sales.add(new Sale(-1 - index / 15, index, 1, 1)));
    assertCovers(findHighestPrices(), addCall(AggregateFunction.COUNT), 90);
  }

  @Test
  void coversARankBehindGroupsThatOnlyOneCustomerHas() {
    addCustomerWithOwnProducts();
    Variable rank = variables.createVariable("rank", DataType.BIGINT);
    PlanNode ranked =
        new PlanNode.Window(
            findHighestPrices(),
            List.of(),
            List.of(new SortKey(PRODUCT, true, false)),
            List.of(
                new WindowCall(
                    rank, WindowCall.Function.RANK, List.of(), WindowCall.DEFAULT_FRAME)));
    assertCovers(
        new PlanNode.Filter(ranked, isEqual(PRODUCT, createDouble(39))),
        addCall(AggregateFunction.MIN, Expressions.createCast(rank, DataType.DOUBLE)),
        85);
  }

  @Test
  void coversASumOfTheMaximaOfUnseenGroups() {
    addProducts(1, _ -> 3000);
    IntStream.range(0, 600).forEach(index -> sales.add(new Sale(-1 - index / 10, 1 + index, 1, 1)));
    assertCovers(findHighestPrices(), addCall(AggregateFunction.SUM, total), 80);
  }

  @Test
  void coversTheRowNumbersOfRowsThatAreMissingTogether() {
    addProducts(1, _ -> 3000);
    IntStream.range(0, 450).forEach(index -> sales.add(new Sale(-1 - index / 15, 1, 1, 1.25)));
    IntStream.range(0, 20).forEach(index -> sales.add(new Sale(-100 - index, 2, 1, 1.25)));
    PlanNode lastRows = new PlanNode.Filter(numberRows(isLess(ONE, PRICE)), isLess(ONE, PRODUCT));
    assertCovers(lastRows, addCall(AggregateFunction.MIN, getCountAsDouble()), 99.5);
  }

  @Test
  void coversASumOfGatheredRows() {
    IntStream.range(0, 3000).forEach(index -> sales.add(new Sale(index, 0, 1, index % 2)));
    assertCovers(numberRows(Literal.TRUE), addCall(AggregateFunction.SUM, PRICE), 80);
  }

  /** One of the 23 customers is missing in a tenth of the samples. */
  @Test
  void coversASumOfGatheredRowsOfFewCustomers() {
    addProducts(1, _ -> 20_000);
    IntStream.range(0, 345).forEach(index -> sales.add(new Sale(-1 - index / 15, 1, 1, 1.25)));
    assertCovers(numberRows(isLess(ONE, PRICE)), addCall(AggregateFunction.SUM, PRICE), 99.5);
  }

  @Test
  void coversASumOfGatheredRowsWhoseCustomersAreAllMissing() {
    addPrices(2000, _ -> 0);
    IntStream.range(0, 90).forEach(index -> sales.add(new Sale(-1 - index / 15, 0, 1, 1)));
    assertCovers(numberRows(Literal.TRUE), addCall(AggregateFunction.SUM, PRICE), 25);
  }

  @Test
  void coversASumOfLimitedRowsThatAreMissingTogether() {
    addProducts(1, _ -> 2000);
    IntStream.range(0, 300).forEach(index -> sales.add(new Sale(-1 - index / 15, 1, 1, 1.25)));
    PlanNode rows =
        new PlanNode.Gather(new PlanNode.Filter(SimulatedSales.SCAN, isLess(ONE, PRICE)));
    assertCovers(
        new PlanNode.Limit(
            new PlanNode.Sort(rows, List.of(new SortKey(PRODUCT, false, false))), 0, 1000L),
        addCall(AggregateFunction.SUM, PRICE),
        50);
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
    Expression mean = createQuotient(total, getCountAsDouble());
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
    assertCovers(groups, addCall(AggregateFunction.SUM, total), 99.5);
  }

  @Test
  void coversASumOfDistinctCountsThatAreEachRarelyWrong() {
    IntStream.range(0, 1500).forEach(index -> sales.add(new Sale(index, index / 3, 1, index % 3)));
    IntStream.range(0, 6000).forEach(index -> sales.add(new Sale(-1 - index, 0, 1, 0)));
    AggregateCall distinctCount =
        new AggregateCall(count, AggregateFunction.COUNT, List.of(PRICE), true, null, List.of());
    assertCovers(
        aggregateGroups(distinctCount), addCall(AggregateFunction.SUM, getCountAsDouble()), 99.5);
  }

  @Test
  void coversASpreadOfWhichSeveralLargeContributionsAreMissing() {
    addProducts(200, product -> 5 + product / 4);
    IntStream.range(0, 4)
        .forEach(index -> sales.add(new Sale(-1 - index, 199 - index, 100 >> index, 1)));
    assertCovers(addVariance(total), 90);
  }

  /** A missing outlier adds its square to the spread, and further ones may add z²q times that. */
  @Test
  void allowsForFurtherLargeContributionsToASpread() {
    addProducts(100, product -> 5 + product / 2);
    sales.add(new Sale(-1, 50, 5000, 1));
    Expression variance = addVariance(total);
    assertThat(drawSamples(aggregateGroups(), variance, 90).all())
        .filteredOn(item -> item.estimate() < item.truth() / 2)
        .isNotEmpty()
        .allSatisfy(item -> assertThat(item.high() / item.truth()).isBetween(1.25, 2.0));
  }

  @Test
  void boundsASmallSpreadOfLargeTotalsNarrowly() {
    addProducts(1000, product -> 1 + product % 5);
    Expression variance = addVariance(createSum(total, createDouble(100)));
    assertThat(drawSamples(aggregateGroups(), variance, 99).getHalfWidth()).isLessThan(0.2);
  }

  /** Scaling adds 1.4 to the smaller counts and 1.6 to the larger, which round to 1 and 2. */
  @Test
  void coversASpreadThatRoundingWidens() {
    addProducts(100, product -> 70 + 10 * (product % 2));
    Expression deviation = createDifference(getCountAsDouble(), createDouble(75));
    assertCovers(addCall(AggregateFunction.SUM, applyFunction(ScalarFunction.ABS, deviation)), 98);
  }

  /** Each customer buys 15 products on one side, so a common shift cancels. */
  @Test
  void coversAContrastOfGroups() {
    addCustomersOfEitherSide();
    assertCovers(addCall(AggregateFunction.SUM, createProduct(units, getSideSign())), 99);
  }

  @Test
  void coversAContrastOfGroupsWithUnusuallyLargeCustomers() {
    addCustomersOfEitherSide();
    IntStream.range(0, 12_000).forEach(index -> sales.add(new Sale(-1 - index, 30, 1, 1)));
    Variable contrast = addCall(AggregateFunction.SUM, createProduct(units, getSideSign()));
    assertCovers(
        new PlanNode.Filter(aggregateGroups(), isLess(PRODUCT, createDouble(30))), contrast, 99);
  }

  @Test
  void coversAContrastWithAMissingOutlierOnOneSide() {
    addProducts(30, _ -> 50);
    IntStream.range(0, 15).forEach(product -> sales.add(new Sale(-1, product, 100, 1)));
    assertCovers(addCall(AggregateFunction.SUM, createProduct(units, getSideSign())), 85);
  }

  @Test
  void coversASumOfColumnsWithTheSameErrors() {
    addProducts(30, _ -> 200);
    Expression sum = createSum(createSum(createGreatest(total, ZERO), units), getCountAsDouble());
    assertCovers(addCall(AggregateFunction.SUM, createProduct(sum, getSideSign())), 99);
  }

  /** Each customer adds to 15 groups of one input, and a shift of both inputs cancels. */
  @Test
  void coversADifferenceOfJoinedInputs() {
    IntStream.range(0, 3000)
        .forEach(
            index ->
                sales.add(
                    new Sale(index / 15, index % 15, index < 1500 ? 0 : 1, index < 1500 ? 1 : 0)));
    Variable rightTotal = variables.createVariable("right_total", DataType.DOUBLE);
    Variable rightProduct = variables.createVariable("right_product", DataType.DOUBLE);
    PlanNode right =
        new PlanNode.Project(
            aggregateGroups(
                AggregateCall.createCall(
                    rightTotal, AggregateFunction.SUM, createProduct(PRICE, PRICE))),
            List.of(new Assignment(rightProduct, PRODUCT), new Assignment(rightTotal, rightTotal)));
    PlanNode joined =
        new PlanNode.Join(
            JoinType.INNER,
            aggregateGroups(
                AggregateCall.createCall(
                    total, AggregateFunction.SUM, createProduct(QUANTITY, QUANTITY))),
            right,
            List.of(new JoinKey(PRODUCT, rightProduct, false)),
            Literal.TRUE);
    Expression difference =
        createDifference(
            addCall(AggregateFunction.SUM, total), addCall(AggregateFunction.SUM, rightTotal));
    assertCovers(joined, difference, 90);
  }

  /** The totals and counts of the groups are uncorrelated, but their errors are not. */
  @Test
  void coversAProductOfColumnsWithCorrelatedErrors() {
    for (int product = 0; product < 600; product++) {
      int saleCount = 9 + 2 * (product % 2);
      for (int index = 0; index < saleCount; index++) {
        sales.add(new Sale(sales.size(), product, 1, (product % 4 < 2 ? 9.0 : 11.0) / saleCount));
      }
    }
    Expression center = createDouble(10);
    Expression product =
        createProduct(
            createDifference(createGreatest(total, ZERO), center), createDifference(units, center));
    assertCovers(addCall(AggregateFunction.SUM, createSum(product, center)), 90);
  }

  /** The seen total of a sparse group is far from its true one, and a third are not seen. */
  @Test
  void boundsASlopeOverSparseGroups() {
    addProducts(600, product -> product < 60 ? 4 + product / 3 : 1 + product % 2);
    Expression slope = addSlope(PRODUCT, total);
    Intervals intervals = drawSamples(aggregateGroups(), slope, 50);
    assertThat(intervals.getCoverage()).isGreaterThanOrEqualTo(MIN_COVERAGE);
    assertThat(intervals.all()).allMatch(item -> Double.isFinite(item.high() - item.low()));
  }

  /** The slope is 1 among 20 large groups, and 0 among 40 groups of one sale. */
  @Test
  void coversASlopeThatUnseenGroupsChange() {
    addProducts(60, product -> product < 20 ? 200 : 1);
    Expression isLarge = isLess(PRODUCT, createDouble(20));
    Expression regressor =
        selectCase(
            isLarge,
            PRODUCT,
            createDifference(createQuotient(PRODUCT, createDouble(2)), createDouble(10)));
    addCall(AggregateFunction.SUM, total);
    assertCovers(addSlope(selectCase(isLarge, PRODUCT, createDouble(10)), regressor), 12);
  }

  @Test
  void coversASlopeOverASpreadThatIsMostlyNoise() {
    addProducts(100, product -> 40 + product / 50);
    assertCovers(addSlope(PRODUCT, total), 80);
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

  /** In every eighth sample, the three largest customers fill the tail of half as many rows. */
  @Test
  void coversAPercentileWhoseTailHasOnlyCountedCustomers() {
    addPrices(5000, customer -> customer / 100.0);
    IntStream.range(0, 42).forEach(index -> sales.add(new Sale(-1 - index % 3, 0, 1, 1000)));
    assertCoversPercentile(0.99, 50);
  }

  /** Above a union, a percentile reads the estimated count of each value as its weight. */
  @Test
  void coversAWeightedPercentileWhoseTailHasTheLargestCustomers() {
    addPrices(2000, customer -> Math.floorDiv(customer, 100));
    IntStream.range(0, 1200)
        .forEach(
            index -> sales.add(new Sale(-1 - index / 15, 0, 1, 20 + Math.floorDiv(index, 60))));
    PlanNode counts =
        new PlanNode.Aggregate(
            new PlanNode.Gather(SimulatedSales.SCAN),
            List.of(PRICE),
            List.of(AggregateCall.createCall(count, AggregateFunction.COUNT)));
    Variable weight = variables.createVariable("weight", DataType.BIGINT);
    assertCovers(
        new PlanNode.UnionAll(List.of(counts), List.of(total, weight)),
        addCall(AggregateFunction.PERCENTILE_CONT, total, createDouble(0.8), weight),
        50);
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

  private void addCustomerWithOwnProducts() {
    addProducts(40, _ -> 100);
    IntStream.range(0, 15).forEach(index -> sales.add(new Sale(-1, 40 + index, 1, 1)));
  }

  /** Gathers the rows that satisfy {@code predicate}, with their row number in {@link #count}. */
  private PlanNode numberRows(Expression predicate) {
    return new PlanNode.Window(
        new PlanNode.Gather(Plans.createFilter(SimulatedSales.SCAN, predicate)),
        List.of(),
        List.of(new SortKey(PRODUCT, false, false)),
        List.of(
            new WindowCall(
                count, WindowCall.Function.ROW_NUMBER, List.of(), WindowCall.DEFAULT_FRAME)));
  }

  private PlanNode findHighestPrices() {
    return aggregateGroups(AggregateCall.createCall(total, AggregateFunction.MAX, PRICE));
  }

  private void addCustomersOfEitherSide() {
    IntStream.range(0, 3000).forEach(index -> sales.add(new Sale(index / 15, index % 30, 1, 1)));
  }

  private static Expression getSideSign() {
    return selectCase(isLess(PRODUCT, createDouble(15)), ONE, createDouble(-1));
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

  private Expression addSlope(Expression response, Expression regressor) {
    Expression groupCount = addCall(AggregateFunction.SUM, ONE);
    Expression sum = addCall(AggregateFunction.SUM, regressor);
    Expression products = addCall(AggregateFunction.SUM, createProduct(response, regressor));
    Expression squares = addCall(AggregateFunction.SUM, createProduct(regressor, regressor));
    return createQuotient(
        createDifference(
            createProduct(groupCount, products),
            createProduct(addCall(AggregateFunction.SUM, response), sum)),
        createDifference(createProduct(groupCount, squares), createProduct(sum, sum)));
  }

  private Expression getCountAsDouble() {
    return Expressions.createCast(count, DataType.DOUBLE);
  }

  /** Computes only the columns that {@link #calls} read. */
  private PlanNode aggregateGroups() {
    return aggregateGroups(
        Stream.of(
                AggregateCall.createCall(
                    total, AggregateFunction.SUM, createProduct(QUANTITY, PRICE)),
                AggregateCall.createCall(units, AggregateFunction.SUM, QUANTITY),
                AggregateCall.createCall(count, AggregateFunction.COUNT))
            .filter(groupCall -> isRead(groupCall.output()))
            .toArray(AggregateCall[]::new));
  }

  private static PlanNode aggregateGroups(AggregateCall... groupCalls) {
    return new PlanNode.Aggregate(
        new PlanNode.Gather(SimulatedSales.SCAN), List.of(PRODUCT), List.of(groupCalls));
  }

  private boolean isRead(Variable column) {
    return calls.stream()
        .flatMap(call -> call.arguments().stream())
        .anyMatch(argument -> Expressions.getVariables(argument).contains(column));
  }

  private void assertCovers(Expression result, double percent) {
    assertCovers(aggregateGroups(), result, percent);
  }

  private void assertCovers(PlanNode input, Expression result, double percent) {
    assertThat(drawSamples(input, result, percent).getCoverage())
        .isGreaterThanOrEqualTo(MIN_COVERAGE);
  }

  private void assertCoversPercentile(double fraction, double percent) {
    Variable result =
        addCall(
            AggregateFunction.PERCENTILE_CONT,
            keepWhere(isEqual(PRODUCT, ZERO), PRICE),
            createDouble(fraction));
    assertCovers(new PlanNode.Gather(SimulatedSales.SCAN), result, percent);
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
