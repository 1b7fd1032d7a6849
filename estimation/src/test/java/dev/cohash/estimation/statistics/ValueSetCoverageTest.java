package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Intervals of distinct counts, medians and extremes. */
final class ValueSetCoverageTest extends GroupEstimatorFixture {
  @Test
  void boundsAMedianByCustomersAndNotByUnits() {
    addOrdinaryCustomers(3000, 1);
    AggregateCall median =
        AggregateCall.createCall(
            FIRST, AggregateFunction.PERCENTILE_CONT, PRICE, createDouble(0.5));
    Intervals intervals =
        new SimulatedQuery(new SimulatedSales(8, sales), FIRST_PRODUCT, false, FIRST, median)
            .drawSamples(GroupEstimatorFixture::drawBuckets, MissingReason.LATE);
    assertCovers(intervals);
    assertThat(intervals.getWidthRatio()).isLessThan(2.5);
  }

  @Test
  void allowsForACustomerWithManyOfTheValues() {
    addOrdinaryCustomers(2000, 20);
    addLargeCustomer(60, index -> createSale(0, 1, 100 + index));
    SimulatedSales table = storeSales();
    Variable count = new Variable(3_000_002, "count", DataType.BIGINT);
    for (AggregateCall call :
        List.of(
            new AggregateCall(
                count, AggregateFunction.COUNT, List.of(PRICE), true, null, List.of()),
            AggregateCall.createCall(
                FIRST, AggregateFunction.PERCENTILE_CONT, PRICE, createDouble(0.5)))) {
      assertCovers(
          new SimulatedQuery(table, FIRST_PRODUCT, false, call.output(), call).drawSamples(50));
    }
  }

  /** Each of 20 products has 300 prices, of which each customer has {@code saleCount}. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void coversADistinctCountOfValuesThatDoNotRepeat(int saleCount) {
    for (int customer = 0; customer < 6000 / saleCount; customer++) {
      addLargeCustomer(saleCount, _ -> createSale(customerCount % 20, 1, random.nextDouble()));
    }
    assertCovers(countPricesByProduct().drawSamples(80));
  }

  /** Each product has 1,000 rows of one price, and 20 customers with 5 prices of their own. */
  @Test
  void coversADistinctCountWhoseNewValuesTheLargestCustomersHold() {
    addCustomers(10_000, index -> createSale(index % 10, 1, 1));
    for (int customer = 0; customer < 200; customer++) {
      addLargeCustomer(5, _ -> createSale(customerCount % 10, 1, random.nextDouble()));
    }
    assertCovers(countPricesByProduct().drawSamples(80));
  }

  @Test
  void allowsForTheGreatestValueInAMissingPartition() {
    addOrdinaryCustomers(1000, 20);
    addCustomers(400, _ -> createSale(20, 1, 30));
    assertCovers(findHighestPrices().drawSamples(80));
  }

  @Test
  void allowsForAValueThatOnlyAMissingPartitionHas() {
    addOrdinaryCustomers(1000, 1);
    int partition = SimulatedSales.getPosition(customerCount, PARTITION_COUNT) / Buckets.COUNT;
    addCustomers(1, _ -> createSale(0, 1, 100));
    List<Unit> otherUnits =
        IntStream.range(0, PARTITION_COUNT)
            .filter(index -> index != partition)
            .mapToObj(Unit::createWhole)
            .toList();
    assertCovers(findHighestPrices().drawSamples(_ -> otherUnits, MissingReason.DOWN));
  }

  private SimulatedQuery countPricesByProduct() {
    Variable count = new Variable(3_000_002, "count", DataType.BIGINT);
    AggregateCall call =
        new AggregateCall(count, AggregateFunction.COUNT, List.of(PRICE), true, null, List.of());
    return new SimulatedQuery(storeSales(), Literal.TRUE, true, count, call);
  }

  private SimulatedQuery findHighestPrices() {
    AggregateCall call = AggregateCall.createCall(FIRST, AggregateFunction.MAX, PRICE);
    return new SimulatedQuery(storeSales(), Literal.TRUE, true, FIRST, call);
  }
}
