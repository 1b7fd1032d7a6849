package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createSum;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Extremes and percentiles of estimated groups, and sums of extremes of groups. */
final class ComparedGroupsTest extends SecondLevelFixture {
  @Test
  void coversAMedianOfGroupsInAllOfWhichAMissingCustomerBuys() {
    addProducts(60, product -> 30 + product);
    IntStream.range(0, 60)
        .forEach(product -> sales.add(new Sale(-1, product, product == 0 ? 900 : 10, 1)));
    assertCovers(addCall(AggregateFunction.PERCENTILE_DISC, units, createDouble(0.5)), 85);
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

  /** Each of six maxima is missing in 3.5% of the samples, and one of them in 19%. */
  @Test
  void coversASumOfSeveralMaxima() {
    addProducts(6, _ -> 100);
    IntStream.range(0, 6).forEach(product -> sales.add(new Sale(-1 - product, product, 1, 100)));
    IntStream.range(0, 400).forEach(index -> sales.add(new Sale(-10 - index, 6, 1, 100)));
    Expression sum = ZERO;
    for (int product = 0; product < 6; product++) {
      sum =
          createSum(
              sum,
              addCall(
                  AggregateFunction.MAX,
                  keepWhere(isEqual(PRODUCT, createDouble(product)), PRICE)));
    }
    assertCovers(new PlanNode.Gather(SimulatedSales.SCAN), sum, 96.5);
  }

  /** Two customers have 30 sales each of product 0, which has 20 further ones like any product. */
  @Test
  void coversAMaximumOfCustomersWhoBuyOneProductInOrdinaryRows() {
    addProducts(300, _ -> 20);
    IntStream.range(0, 60).forEach(index -> sales.add(new Sale(-1 - index % 2, 0, 1, 1)));
    assertCovers(addCall(AggregateFunction.MAX, total), 50);
  }

  /** Each of 80 customers decides the median of a product, and 1.2 of them are missing. */
  @Test
  void coversACountOfGroupsThatEachRarelyLackTheirLargeCustomer() {
    addProducts(200, _ -> 40);
    IntStream.range(0, 4000)
        .forEach(index -> sales.add(new Sale(-1 - index % 80, index % 80, 1, 2)));
    IntStream.range(0, 8000).forEach(index -> sales.add(new Sale(-100 - index / 10, 200, 1, 1)));
    PlanNode medians =
        aggregateGroups(
            AggregateCall.createCall(
                total, AggregateFunction.PERCENTILE_DISC, PRICE, createDouble(0.5)));
    assertCovers(
        medians,
        addCall(
            AggregateFunction.COUNT, keepWhere(isLess(createDouble(1.5), total), createDouble(1))),
        98.5);
  }
}
