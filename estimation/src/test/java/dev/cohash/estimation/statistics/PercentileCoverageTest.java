package dev.cohash.estimation.statistics;

import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.keepWhere;
import static dev.cohash.estimation.statistics.SimulatedSales.PRICE;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Percentiles of rows, on data that each need one term of the margin. */
final class PercentileCoverageTest extends SecondLevelFixture {
  /** The fixture runs no further round, so its own exact answer is only an end of the bin. */
  @Test
  void coversAPercentileWithinItsBin() {
    addPrices(2000, customer -> customer == 0 ? 0 : 1e6 + customer / 10.0);
    Variable median = addCall(AggregateFunction.PERCENTILE_CONT, PRICE, createDouble(0.5));

    assertThat(
            drawSamples(
                    new PlanNode.Gather(SimulatedSales.SCAN),
                    median,
                    99,
                    OptionalDouble.of(1e6 + 99.95))
                .getCoverage())
        .isGreaterThanOrEqualTo(MIN_COVERAGE);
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

  private void assertCoversPercentile(double fraction, double percent) {
    Variable result =
        addCall(
            AggregateFunction.PERCENTILE_CONT,
            keepWhere(isEqual(PRODUCT, ZERO), PRICE),
            createDouble(fraction));
    assertCovers(new PlanNode.Gather(SimulatedSales.SCAN), result, percent);
  }
}
