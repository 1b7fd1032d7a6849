package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Aggregates that unseen groups, or unseen gathered rows, change. */
final class UnseenRowCoverageTest extends SecondLevelFixture {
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

  /** Each row is rarely first by mistake, but 2 of the 200 are. */
  @Test
  void coversASumOfFirstRowsThatUnseenRowsReplace() {
    assertCovers(selectCheapestSales(), addCall(AggregateFunction.SUM, PRICE), 99);
  }

  /** Adds 200 products with the prices 1 to 10, and returns the cheapest sale of each. */
  private PlanNode selectCheapestSales() {
    IntStream.range(0, 2000)
        .forEach(index -> sales.add(new Sale(index, index / 10, 1, 1 + index % 10)));
    return new PlanNode.Filter(
        new PlanNode.Window(
            new PlanNode.Gather(SimulatedSales.SCAN),
            List.of(PRODUCT),
            List.of(new SortKey(PRICE, false, false)),
            List.of(
                new WindowCall(
                    count, WindowCall.Function.ROW_NUMBER, List.of(), WindowCall.DEFAULT_FRAME))),
        isEqual(count, Expressions.createBigint(1)));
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
}
