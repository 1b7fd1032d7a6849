package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimates of totals and formulas, and their sampling margins. */
final class GroupEstimatorTest extends GroupEstimatorFixture {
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

  /** The seen sales of most products have one price, and so no residuals. */
  @Test
  void allowsForAnUnseenSaleAtAnotherPrice() {
    addCustomers(6000, index -> createSale(index % 200, 1, random.nextInt(40) == 0 ? 5 : 20));
    assertCovers(queryUnitPrice(storeSales(), true).drawSamples(50));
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

  /** The unit prices are 10 and 30, but the sold and the returned quantities nearly cancel. */
  @Test
  void hasNoBoundsIfADivisorMayHaveEitherSign() {
    addCustomers(2002, index -> index < 1002 ? createSale(0, 1, 30) : createSale(0, -1, 10));
    assertThat(queryUnitPrice(storeSales(), false).drawSamples(50).getCoverage())
        .isGreaterThan(MIN_COVERAGE);
  }

  /** A sample in which such a divisor exceeds its margin has an error that is as large. */
  @Test
  void rarelyHasBoundsIfADivisorIsNearZero() {
    addCustomers(2002, index -> index < 1002 ? createSale(0, 1, 30) : createSale(0, -1, 10));
    assertThat(queryUnitPrice(storeSales(), false).drawSamples(50).getCoverage()).isEqualTo(1);
  }

  /** Nearly all rows are counted in most samples, although each small customer is often missing. */
  @Test
  void takesTheMissingShareOfBucketsForThatOfCustomers() {
    IntStream.range(0, 5).forEach(_ -> addLargeCustomer(400, _ -> createSale(1, 1, 20)));
    IntStream.range(0, 4).forEach(_ -> addLargeCustomer(4, _ -> createSale(0, 1, 20)));
    assertThat(sumFirstProduct(storeSales(), AMOUNT).drawSamples(80).getCoverage())
        .isGreaterThanOrEqualTo(MIN_COVERAGE);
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
}
