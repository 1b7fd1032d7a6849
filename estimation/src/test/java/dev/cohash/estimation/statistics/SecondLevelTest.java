package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates of product totals, on data that each need one term of the replicates. */
final class SecondLevelTest extends SecondLevelFixture {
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

  /** The same counts. A linear contrast has no bias in a replicate, which would also cover that. */
  @Test
  void coversAContrastThatRoundingWidens() {
    addProducts(200, product -> product < 100 ? 70 : 80);
    Expression sign = selectCase(isLess(PRODUCT, createDouble(100)), ONE, createDouble(-1));
    assertCovers(addCall(AggregateFunction.SUM, createProduct(getCountAsDouble(), sign)), 98);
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

  /** A pair that lost one row fails the threshold in the estimate and in every replicate. */
  @ParameterizedTest
  @ValueSource(doubles = {80, 97})
  void coversACountOfPairsThatOneMissingRowBreaks(double percent) {
    addProducts(1000, _ -> 2);
    assertCovers(
        addCall(AggregateFunction.COUNT, keepWhere(isLess(ONE, getCountAsDouble()), ONE)), percent);
  }

  private void addCustomersOfEitherSide() {
    IntStream.range(0, 3000).forEach(index -> sales.add(new Sale(index / 15, index % 30, 1, 1)));
  }

  private static Expression getSideSign() {
    return selectCase(isLess(PRODUCT, createDouble(15)), ONE, createDouble(-1));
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
}
