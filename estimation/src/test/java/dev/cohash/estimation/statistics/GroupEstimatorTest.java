package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.DoubleExpressions.createGreatest;
import static dev.cohash.estimation.bounds.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has data on which one term of the interval decides its coverage or its width. */
@Execution(ExecutionMode.CONCURRENT)
final class GroupEstimatorTest {
  private static final double MIN_COVERAGE = 0.93;
  private static final int PARTITION_COUNT = 200;
  private static final Expression FIRST_PRODUCT = isEqual(PRODUCT, ZERO);
  private static final Variable FIRST = new Variable(3_000_000, "first", DataType.DOUBLE);
  private static final Variable SECOND = new Variable(3_000_001, "second", DataType.DOUBLE);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Sale> sales = new ArrayList<>();
  private int customerCount;

  @ParameterizedTest
  @ValueSource(doubles = {10, 50, 90})
  void hasNearlyTheTrueErrorOnOrdinaryData(double percent) {
    addOrdinaryCustomers(2000, 4);
    Intervals intervals = sumByProduct(storeSales()).drawSamples(percent);
    assertThat(intervals.getCoverage()).isGreaterThan(MIN_COVERAGE);
    assertThat(intervals.getWidthRatio()).isLessThan(1.3);
  }

  @Test
  void cancelsTheErrorsOfTheTotalsOfAQuotient() {
    addCustomers(3000, _ -> createSale(0, 1 + random.nextInt(4), random.nextDouble(15, 25)));
    Intervals intervals = queryUnitPrice(storeSales(), false).drawSamples(50);
    assertThat(intervals.getCoverage()).isGreaterThan(MIN_COVERAGE);
    assertThat(intervals.getWidthRatio()).isLessThan(2);
  }

  @Test
  void scalesByTheSizeOfWhatIsMissing() {
    addOrdinaryCustomers(2000, 2);
    SimulatedSales table = storeSales();
    assertCovers(
        sumByProduct(table).drawSamples(keepSmallest(table, 100, _ -> 1), MissingReason.LATE));
  }

  @Test
  void estimatesASparseTotalFromTheManifest() {
    addCustomers(
        2000, index -> createSale(index % 100 == 0 ? 0 : 1, index % 100 == 0 ? 1 : 0, 1 + index));
    SimulatedSales table = storeSales();
    Intervals filtered = sumFirstProduct(table, AMOUNT).drawSamples(50);
    Intervals unfiltered =
        new SimulatedQuery(table, Literal.TRUE, false, FIRST, createSum(FIRST, AMOUNT))
            .drawSamples(50);
    assertThat(filtered.getMean(item -> Math.abs(item.estimate() / item.truth() - 1)))
        .isLessThan(1e-9);
    assertThat(filtered.getMean(item -> item.high() / item.truth())).isCloseTo(1, within(1e-6));
    assertCovers(unfiltered);
    assertThat(unfiltered.getHalfWidth()).isLessThan(1e-5);
  }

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

  /** The seen sales of most products have one price, and so no residuals. */
  @Test
  void allowsForAnUnseenSaleAtAnotherPrice() {
    addCustomers(6000, index -> createSale(index % 200, 1, random.nextInt(40) == 0 ? 5 : 20));
    assertCovers(queryUnitPrice(storeSales(), true).drawSamples(50));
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
  void hasNoMarginIfAGroupIsLikelyComplete() {
    addCustomers(1000, index -> createSale(index / 2, 1, 20));
    Intervals intervals = sumByProduct(storeSales()).drawSamples(99.5);
    assertCovers(intervals);
    assertThat(intervals.getHalfWidth()).isLessThan(0.01);
  }

  @Test
  void keepsTheMarginsOfGroupsThatAreSummedAgain() {
    addCustomers(1000, index -> createSale(index / 2, 1, 20));
    addCustomers(1000, _ -> createSale(0, 2, 20));
    SimulatedQuery query =
        new SimulatedQuery(
            storeSales(),
            isEqual(QUANTITY, createDouble(1)),
            true,
            FIRST,
            createSum(FIRST, AMOUNT));
    assertCovers(query.sumAgain().drawSamples(99.5).sumGroups());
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

  /** The standard errors of replicates must be right on average, also for small groups. */
  @Test
  void describesTheErrorsOfMeansOfFewUnits() {
    addCustomers(20_000, index -> createSale(index / 4, 1, 10 + 10 * (index % 2)));

    double[] errors = queryUnitPrice(storeSales(), true).drawStandardizedErrors(98);

    assertThat(
            Arrays.stream(errors)
                .filter(error -> Math.abs(error) < 100)
                .map(error -> error * error)
                .average()
                .orElseThrow())
        .isBetween(0.3, 1.0);
  }

  @Test
  void describesTheErrorsOfTotalsOfFourUnits() {
    for (int customer = 0; customer < 1000; customer++) {
      addLargeCustomer(200, product -> createSale(product, 1, random.nextGaussian(100, 10)));
    }

    double[] errors = sumByProduct(storeSales()).drawStandardizedErrors(2);

    assertThat(Arrays.stream(errors).filter(error -> Math.abs(error) < 1.96).count())
        .isGreaterThan((long) (MIN_COVERAGE * errors.length));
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

  /** The unit prices are 10 and 30, but the sold and the returned quantities nearly cancel. */
  @Test
  void hasNoBoundsIfADivisorMayHaveEitherSign() {
    addCustomers(2002, index -> index < 1002 ? createSale(0, 1, 30) : createSale(0, -1, 10));
    assertThat(queryUnitPrice(storeSales(), false).drawSamples(50).getCoverage())
        .isGreaterThan(MIN_COVERAGE);
  }

  @Test
  void allowsForALargeCustomerInAProductOfColumns() {
    addOrdinaryCustomers(2000, 2);
    addLargeCustomer(200, index -> createSale(0, index == 0 ? 20 : 2, index == 1 ? 200 : 20));
    Intervals intervals =
        sumFirstProduct(storeSales(), createProduct(QUANTITY, PRICE)).drawSamples(50);
    assertCovers(intervals);
    assertThat(intervals.getHalfWidth()).isLessThan(1.5);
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

  /** Of 8 partitions, one returns nothing and each other up to 60 buckets in unequal units. */
  @ParameterizedTest
  @ValueSource(strings = {"LATE", "CUT_OFF"})
  void estimatesFromPartlyReadPartitions(MissingReason reason) {
    addOrdinaryCustomers(6000, 4);
    Intervals intervals =
        sumByProduct(new SimulatedSales(8, sales))
            .drawSamples(GroupEstimatorTest::drawBuckets, reason);
    assertCovers(intervals);
    assertThat(intervals.getWidthRatio()).isLessThan(2.2);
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
            .drawSamples(GroupEstimatorTest::drawBuckets, MissingReason.LATE));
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

  @Test
  void boundsAMedianByCustomersAndNotByUnits() {
    addOrdinaryCustomers(3000, 1);
    AggregateCall median =
        AggregateCall.createCall(
            FIRST, AggregateFunction.PERCENTILE_CONT, PRICE, createDouble(0.5));
    Intervals intervals =
        new SimulatedQuery(new SimulatedSales(8, sales), FIRST_PRODUCT, false, FIRST, median)
            .drawSamples(GroupEstimatorTest::drawBuckets, MissingReason.LATE);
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
  void scalesGatheredRowsByAllCountedRows() {
    addOrdinaryCustomers(2000, 1);
    IntStream.range(0, 60).forEach(_ -> addLargeCustomer(30, _ -> createSale(0, 1, 20)));
    SimulatedQuery query = sumByProduct(storeSales());

    assertThat(query.estimateRowCount(50)).isCloseTo(sales.size(), within(1.0));
  }

  /** The fewer of the rejected sales a sample has, the smaller is its variance. */
  @ParameterizedTest
  @ValueSource(ints = {12, 17, 20, 25})
  void allowsForTheSkewOfFewRejectedRows(int rejectedCount) {
    addCustomers(1000, index -> createSale(index < rejectedCount ? 1 : 0, 1, 20));

    Intervals intervals = sumFirstProduct(storeSales(), AMOUNT).drawSamples(50);

    assertThat(intervals.getMean(item -> item.truth() < item.low() ? 1 : 0)).isLessThan(0.04);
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

  @Test
  void roundsTheLowerBoundOfACountDown() {
    addOrdinaryCustomers(2000, 2);
    Variable count = new Variable(3_000_002, "count", DataType.BIGINT);
    SimulatedQuery query =
        new SimulatedQuery(
            storeSales(),
            FIRST_PRODUCT,
            false,
            count,
            AggregateCall.createCall(count, AggregateFunction.COUNT));

    assertThat(query.drawSamples(50).all()).allMatch(item -> item.low() == Math.floor(item.low()));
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

  private static List<Unit> drawBuckets(SplittableRandom random) {
    List<Unit> units = new ArrayList<>();
    int skippedPartition = random.nextInt(8);
    for (int partition = 0; partition < 8; partition++) {
      int bucket = random.nextInt(Buckets.COUNT);
      for (int index = 0; index < 4 && partition != skippedPartition; index++) {
        units.add(new Unit(partition, bucket, random.nextInt(2, 16)));
        bucket += units.getLast().bucketCount();
      }
    }
    return units;
  }

  /** Returns samples of the {@code count} partitions that have about the least work. */
  private static Function<SplittableRandom, List<Unit>> keepSmallest(
      SimulatedSales table, int count, ToDoubleFunction<Sale> work) {
    return random -> {
      double[] times =
          IntStream.range(0, PARTITION_COUNT)
              .mapToDouble(
                  index ->
                      table.getSales(index).stream().mapToDouble(work).sum()
                          + random.nextGaussian())
              .toArray();
      return IntStream.range(0, PARTITION_COUNT)
          .mapToObj(Unit::createWhole)
          .sorted(Comparator.comparingDouble(unit -> times[unit.partition()]))
          .limit(count)
          .toList();
    };
  }

  private static void assertCovers(Intervals intervals) {
    assertThat(intervals.getCoverage()).isGreaterThanOrEqualTo(MIN_COVERAGE);
    assertThat(intervals.getHalfWidth()).isFinite();
  }

  private static SimulatedQuery sumByProduct(SimulatedSales table) {
    return new SimulatedQuery(table, Literal.TRUE, true, FIRST, createSum(FIRST, AMOUNT));
  }

  private static SimulatedQuery sumFirstProduct(SimulatedSales table, Expression argument) {
    return new SimulatedQuery(table, FIRST_PRODUCT, false, FIRST, createSum(FIRST, argument));
  }

  private static SimulatedQuery queryUnitPrice(SimulatedSales table, boolean groupsByProduct) {
    return new SimulatedQuery(
        table,
        groupsByProduct ? Literal.TRUE : FIRST_PRODUCT,
        groupsByProduct,
        createQuotient(FIRST, SECOND),
        createSum(FIRST, AMOUNT),
        createSum(SECOND, QUANTITY));
  }

  private static AggregateCall createSum(Variable output, Expression argument) {
    return AggregateCall.createCall(output, AggregateFunction.SUM, argument);
  }

  private SimulatedSales storeSales() {
    return new SimulatedSales(PARTITION_COUNT, sales);
  }

  private Sale createSale(int product, double quantity, double price) {
    return new Sale(customerCount, product, quantity, price);
  }

  private void addOrdinaryCustomers(int count, int productCount) {
    addCustomers(
        count,
        _ ->
            createSale(
                random.nextInt(productCount), 1 + random.nextInt(2), random.nextDouble(10, 30)));
  }

  /** Adds customers with one sale each. */
  private void addCustomers(int count, IntFunction<Sale> salesByIndex) {
    IntStream.range(0, count).forEach(index -> addLargeCustomer(1, _ -> salesByIndex.apply(index)));
  }

  private void addLargeCustomer(int saleCount, IntFunction<Sale> salesByIndex) {
    IntStream.range(0, saleCount).mapToObj(salesByIndex).forEach(sales::add);
    customerCount++;
  }
}
