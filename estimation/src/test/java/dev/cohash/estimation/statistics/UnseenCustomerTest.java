package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.estimation.statistics.SimulatedQuery.Interval;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The allowance for large missing customers, and for outliers. */
final class UnseenCustomerTest extends GroupEstimatorFixture {
  /** All of them are missing in half of the samples, or in an eighth. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void allowsForCustomersWhoDominateAGroup(int largeCount) {
    addOrdinaryCustomers(2000, 100);
    addCustomers(largeCount, _ -> createSale(0, 30, 20));
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(50));
  }

  @Test
  void addsTheSamplingErrorToAnUnseenContribution() {
    addOrdinaryCustomers(2000, 10);
    addCustomers(1, _ -> createSale(0, 40, 20));
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(80));
  }

  @Test
  void allowsForACustomerThatTheFilterRejects() {
    addOrdinaryCustomers(2000, 1);
    addCustomers(1, _ -> createSale(1, 30, 20));
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(50));
  }

  @Test
  void allowsForOneOfSeveralRejectedCustomersWhenLittleIsMissing() {
    addOrdinaryCustomers(2000, 1);
    addCustomers(12, _ -> createSale(1, 10, 20));
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(99));
  }

  @Test
  void allowsForOneOfSeveralLargeCustomersWhenLittleIsMissing() {
    addOrdinaryCustomers(2000, 100);
    addCustomers(12, _ -> createSale(0, 10, 20));
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(99));
  }

  @Test
  void learnsFromTheCustomersWhoDominateOtherGroups() {
    addOrdinaryCustomers(2000, 400);
    addCustomers(200, index -> createSale(index, 30, 20));
    assertCovers(sumByProduct(storeSales()).drawSamples(50));
  }

  @Test
  void sharesOneCustomerAmongManyGroups() {
    addOrdinaryCustomers(4000, 200);
    addLargeCustomer(30, index -> createSale(index, 1, 20));
    assertThat(sumByProduct(storeSales()).drawSamples(50).getWidthRatio()).isLessThan(1.5);
  }

  @Test
  void dropsTheAllowanceWhenLittleIsMissing() {
    addOrdinaryCustomers(2000, 10);
    addCustomers(400, _ -> createSale(1, 30, 20));
    Intervals intervals = sumFirstProduct(storeSales(), AMOUNT).drawSamples(99);
    assertCovers(intervals);
    assertThat(intervals.getHalfWidth()).isLessThan(0.03);
  }

  @Test
  void allowsForMissingOutliersAndDoesNotScaleIncludedOnes() {
    addOrdinaryCustomers(2000, 2);
    addCustomers(1, _ -> createSale(0, 1000, 20));
    SimulatedQuery query = sumFirstProduct(storeSales(), AMOUNT);
    assertCovers(query.drawSamples(50));
    assertThat(query.drawSamples(90).getHalfWidth()).isLessThan(0.02);
  }

  @ParameterizedTest
  @ValueSource(doubles = {20, 50})
  void scalesOutliersThatResembleEachOther(double percent) {
    addOrdinaryCustomers(2000, 20);
    addCustomers(20, _ -> createSale(0, 100, random.nextDouble(15, 25)));

    Intervals intervals = sumFirstProduct(storeSales(), AMOUNT).drawSamples(percent);

    assertCovers(intervals);
    assertThat(intervals.getMean(item -> item.estimate() / item.truth())).isBetween(0.9, 1.1);
  }

  /** The allowance for the missing outliers is divided among 200 groups, but all are in one. */
  @Test
  void containsAnEstimateThatScalesOutliers() {
    addOrdinaryCustomers(2000, 200);
    addCustomers(10, _ -> createSale(0, 100, 20));

    SimulatedQuery query = sumByProduct(storeSales());

    assertThat(query.drawSamples(50).all()).allMatch(item -> item.estimate() <= item.high());
  }

  @Test
  void doesNotRepeatTheOnlyOutlierOfAGroup() {
    addOrdinaryCustomers(2000, 1);
    addCustomers(20, index -> createSale(1 + index, 100, 20));

    Intervals intervals = sumByProduct(storeSales()).drawSamples(80);

    assertThat(intervals.getMean(item -> item.estimate() == item.truth() ? 1 : 0))
        .isGreaterThan(0.9);
  }

  /** The outlier moves the quotient further if the divisor is smaller than its estimate. */
  @Test
  void allowsForASmallerDivisor() {
    addOrdinaryCustomers(2000, 200);
    addCustomers(1, _ -> createSale(0, 1, 100_000));
    assertCovers(queryUnitPrice(storeSales(), false).drawSamples(50));
  }

  /** The outlier's sales of another product inflate the estimate of the divisor. */
  @Test
  void allowsForADivisorThatAMissingCustomerInflates() {
    addOrdinaryCustomers(2000, 1);
    addLargeCustomer(1500, index -> index == 0 ? createSale(0, 1, 100_000) : createSale(1, 0, 0));
    assertCovers(queryUnitPrice(storeSales(), false).drawSamples(50));
  }

  @Test
  void allowsInEveryGroupForAMissingCustomerOfAnother() {
    addOrdinaryCustomers(8000, 20);
    addCustomers(1, _ -> createSale(0, 1500, 20));
    assertCovers(sumByProduct(storeSales()).drawSamples(50));
  }

  /** Refunds make the sum signed, so that the partition's total is no bound of it. */
  @Test
  void allowsForSeveralOutliersInOnePartition() {
    addOrdinaryCustomers(2000, 2);
    addCustomers(1000, _ -> createSale(0, -1, 1));
    for (int outlier = 0; outlier < 3; outlier++) {
      while (SimulatedSales.getPosition(customerCount, PARTITION_COUNT) >= Buckets.COUNT) {
        customerCount++;
      }
      addCustomers(1, _ -> createSale(0, 1000, 20));
    }
    assertCovers(sumFirstProduct(storeSales(), AMOUNT).drawSamples(50));
  }

  /**
   * The manifest proves only that the customer has at most its 418 units at its highest price of
   * 200. The margin has that amount on one side, and only if the customer is missing.
   */
  @Test
  void allowsForALargeCustomerInAProductOfColumns() {
    addOrdinaryCustomers(2000, 2);
    addLargeCustomer(200, index -> createSale(0, index == 0 ? 20 : 2, index == 1 ? 200 : 20));
    double maxContribution = 418 * 200;

    Intervals intervals =
        sumFirstProduct(storeSales(), createProduct(QUANTITY, PRICE)).drawSamples(50);

    assertCovers(intervals);
    // The customer has 23% of the total.
    Predicate<Interval> lacksCustomer = item -> item.estimate() < 0.93 * item.truth();
    assertThat(intervals.all())
        .filteredOn(lacksCustomer)
        .hasSizeBetween(80, 120)
        .allSatisfy(
            item -> {
              assertThat((item.high() - item.estimate()) / maxContribution).isBetween(1.0, 1.04);
              assertThat(item.estimate() - item.low()).isLessThan(0.13 * item.truth());
            });
    assertThat(intervals.all())
        .filteredOn(lacksCustomer.negate())
        .allMatch(item -> (item.high() - item.low()) / 2 < 0.05 * item.truth());
  }

  /** The price is constant, so it is not the product of two columns with outliers. */
  @Test
  void doesNotBoundAProductByAColumnWithoutItsOutliers() {
    addCustomers(2000, _ -> createSale(random.nextInt(9), 3 + random.nextInt(3), 16));
    addLargeCustomer(5, _ -> createSale(40, 200, 16));
    AggregateCall sum = createSum(FIRST, createProduct(QUANTITY, PRODUCT));

    assertCovers(new SimulatedQuery(storeSales(), Literal.TRUE, false, FIRST, sum).drawSamples(50));
  }

  /** The mean price happens to be near the square of the mean quantity. */
  @Test
  void doesNotBoundASquareByAColumnWithASimilarMean() {
    addCustomers(2000, _ -> createSale(0, 3 + random.nextInt(3), 16));
    addCustomers(1, _ -> createSale(0, 1, 300));
    addLargeCustomer(5, _ -> createSale(0, 200, 1));

    assertCovers(sumFirstProduct(storeSales(), createProduct(QUANTITY, QUANTITY)).drawSamples(50));
  }

  /** The total is NULL in 195 of 200 groups, and the large customer is in one of the others. */
  @Test
  void sharesOneCustomerOnlyAmongTheGroupsWithAValue() {
    addOrdinaryCustomers(2000, 200);
    addLargeCustomer(15, _ -> createSale(0, 1, 30));
    Expression amount = keepWhere(isLess(PRODUCT, createDouble(5)), AMOUNT);

    Intervals intervals =
        new SimulatedQuery(storeSales(), Literal.TRUE, true, FIRST, createSum(FIRST, amount))
            .drawSamples(50);

    assertCovers(
        new Intervals(
            intervals.all().stream().filter(item -> !Double.isNaN(item.truth())).toList()));
  }
}
