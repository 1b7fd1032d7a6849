package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.query.MissingReason;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Intervals when partitions were cut off or read in part. */
final class IncompleteUnitTest extends GroupEstimatorFixture {
  /** The partitions with the most matching rows are the ones that are still running. */
  @Test
  void allowsForAFewPartitionsThatWereCutOff() {
    addCustomers(8000, _ -> createSale(random.nextInt(2), 1, 20));
    SimulatedSales table = storeSales();
    assertCovers(
        sumFirstProduct(table, AMOUNT)
            .drawSamples(
                keepSmallest(table, PARTITION_COUNT - 3, sale -> sale.product() == 0 ? 1 : -1),
                MissingReason.CUT_OFF));
  }

  /** Run time depends only on the matching rows, which are few or of very unequal customers. */
  @ParameterizedTest
  @ValueSource(doubles = {0.0005, 0.005, 0.05, 0.5})
  void allowsForCutOffPartitionsWithTheMostMatchingRows(double matchingShare) {
    addCustomers(
        8000,
        _ ->
            createSale(
                random.nextDouble() < matchingShare ? 0 : 1,
                1,
                Math.min(300, 20 / Math.sqrt(random.nextDouble()))));
    SimulatedSales table = storeSales();
    assertCovers(
        sumFirstProduct(table, AMOUNT)
            .drawSamples(
                keepSmallest(
                    table, PARTITION_COUNT - 3, sale -> sale.product() == 0 ? sale.price() : 0),
                MissingReason.CUT_OFF));
  }

  @Test
  void usesHardBoundsIfManyPartitionsWereCutOff() {
    addOrdinaryCustomers(2000, 2);
    addCustomers(500, _ -> createSale(0, 20, 20));
    SimulatedSales table = storeSales();
    assertCovers(
        sumFirstProduct(table, createProduct(AMOUNT, createDouble(2)))
            .drawSamples(
                keepSmallest(table, 10, sale -> sale.quantity() > 2 ? 10 : 0),
                MissingReason.CUT_OFF));
  }

  @Test
  void allowsForTheLargestCustomerOfACutOffPartition() {
    addOrdinaryCustomers(2000, 10);
    addLargeCustomer(15, _ -> createSale(0, 2, 20));
    SimulatedSales table = storeSales();
    assertCovers(
        sumFirstProduct(table, AMOUNT)
            .drawSamples(
                keepSmallest(table, PARTITION_COUNT - 1, sale -> sale.product() == 0 ? 1 : 0),
                MissingReason.CUT_OFF));
  }

  @Test
  void allowsForTheLargestCustomerOfAnAbandonedBucket() {
    addOrdinaryCustomers(2000, 10);
    int position = SimulatedSales.getPosition(customerCount, PARTITION_COUNT);
    addLargeCustomer(15, _ -> createSale(0, 2, 20));
    List<Unit> units =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                index ->
                    index == position / Buckets.COUNT
                        ? new Unit(index, position % Buckets.COUNT + 1, Buckets.COUNT - 1)
                        : Unit.createWhole(index))
            .toList();
    assertCovers(
        sumFirstProduct(storeSales(), AMOUNT).drawSamples(_ -> units, MissingReason.CUT_OFF));
  }

  @Test
  void allowsForEachAbandonedBucketOfAPartition() {
    addOrdinaryCustomers(2000, 10);
    for (int bucket = 0; bucket < 3; bucket++) {
      while (SimulatedSales.getPosition(customerCount, PARTITION_COUNT) != bucket) {
        customerCount++;
      }
      addLargeCustomer(15, _ -> createSale(0, 2, 20));
    }
    SimulatedSales table = storeSales();
    table.abandonLastBuckets(3);
    List<Unit> units =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                index -> index == 0 ? new Unit(0, 3, Buckets.COUNT - 3) : Unit.createWhole(index))
            .toList();
    assertCovers(sumFirstProduct(table, AMOUNT).drawSamples(_ -> units, MissingReason.CUT_OFF));
  }

  /** Of 8 partitions, one returns nothing and each other up to 60 buckets in unequal units. */
  @ParameterizedTest
  @ValueSource(strings = {"LATE", "CUT_OFF"})
  void estimatesFromPartlyReadPartitions(MissingReason reason) {
    addOrdinaryCustomers(6000, 4);
    Intervals intervals =
        sumByProduct(new SimulatedSales(8, sales))
            .drawSamples(GroupEstimatorFixture::drawBuckets, reason);
    assertCovers(intervals);
    assertThat(intervals.getWidthRatio()).isLessThan(2.2);
  }

  /** Each of the abandoned buckets may hold its partition's largest customer. */
  @Test
  void estimatesIfEveryPartitionAbandonsABucket() {
    addOrdinaryCustomers(6000, 4);
    SimulatedSales table = new SimulatedSales(8, sales);
    table.abandonLastBuckets();
    Intervals intervals =
        sumByProduct(table).drawSamples(GroupEstimatorFixture::drawBuckets, MissingReason.CUT_OFF);
    assertCovers(intervals);
    assertThat(intervals.getWidthRatio()).isLessThan(9);
  }

  /** The manifest shows only the larger of the two customers. */
  @Test
  void allowsForLargeCustomersWhoShareAPartition() {
    addCustomers(2000, _ -> createSale(0, 1, 20));
    IntStream.iterate(customerCount, customer -> customer + 1)
        .filter(customer -> SimulatedSales.getPosition(customer, 8) < Buckets.COUNT)
        .limit(2)
        .forEach(customer -> sales.add(new Sale(customer, 0, 1, 200)));
    Expression excess = createGreatest(createDifference(AMOUNT, createDouble(20)), ZERO);
    assertCovers(
        sumFirstProduct(new SimulatedSales(8, sales), excess)
            .drawSamples(GroupEstimatorFixture::drawBuckets, MissingReason.LATE));
  }

  @Test
  void doesNotTakeFewLargeUnitsForFewContributors() {
    addOrdinaryCustomers(4000, 4);
    assertCovers(
        sumByProduct(new SimulatedSales(4, sales))
            .drawSamples(
                random ->
                    IntStream.range(0, 4)
                        .mapToObj(
                            index ->
                                new Unit(
                                    index, random.nextInt(Buckets.COUNT), index == 0 ? 127 : 128))
                        .toList(),
                MissingReason.LATE));
  }
}
