package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.statistics.SimulatedSales.AMOUNT;
import static dev.cohash.estimation.statistics.SimulatedSales.PRODUCT;
import static dev.cohash.estimation.statistics.SimulatedSales.QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.statistics.SimulatedQuery.Intervals;
import dev.cohash.estimation.statistics.SimulatedSales.Sale;
import dev.cohash.estimation.statistics.SimulatedSales.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Builds sales, and queries of one Aggregate, on which one term of the interval decides. */
@Execution(ExecutionMode.CONCURRENT)
abstract class GroupEstimatorFixture {
  static final double MIN_COVERAGE = 0.93;
  static final int PARTITION_COUNT = 200;
  static final Expression FIRST_PRODUCT = isEqual(PRODUCT, ZERO);
  static final Variable FIRST = new Variable(3_000_000, "first", DataType.DOUBLE);
  static final Variable SECOND = new Variable(3_000_001, "second", DataType.DOUBLE);

  final SplittableRandom random = new SplittableRandom(1);
  final List<Sale> sales = new ArrayList<>();
  int customerCount;

  static List<Unit> drawBuckets(SplittableRandom random) {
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
  static Function<SplittableRandom, List<Unit>> keepSmallest(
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

  static void assertCovers(Intervals intervals) {
    assertThat(intervals.getCoverage()).isGreaterThanOrEqualTo(MIN_COVERAGE);
    assertThat(intervals.getHalfWidth()).isFinite();
  }

  static SimulatedQuery sumByProduct(SimulatedSales table) {
    return new SimulatedQuery(table, Literal.TRUE, true, FIRST, createSum(FIRST, AMOUNT));
  }

  static SimulatedQuery sumFirstProduct(SimulatedSales table, Expression argument) {
    return new SimulatedQuery(table, FIRST_PRODUCT, false, FIRST, createSum(FIRST, argument));
  }

  static SimulatedQuery queryUnitPrice(SimulatedSales table, boolean groupsByProduct) {
    return new SimulatedQuery(
        table,
        groupsByProduct ? Literal.TRUE : FIRST_PRODUCT,
        groupsByProduct,
        createQuotient(FIRST, SECOND),
        createSum(FIRST, AMOUNT),
        createSum(SECOND, QUANTITY));
  }

  static AggregateCall createSum(Variable output, Expression argument) {
    return AggregateCall.createCall(output, AggregateFunction.SUM, argument);
  }

  SimulatedSales storeSales() {
    return new SimulatedSales(PARTITION_COUNT, sales);
  }

  Sale createSale(int product, double quantity, double price) {
    return new Sale(customerCount, product, quantity, price);
  }

  void addOrdinaryCustomers(int count, int productCount) {
    addCustomers(
        count,
        _ ->
            createSale(
                random.nextInt(productCount), 1 + random.nextInt(2), random.nextDouble(10, 30)));
  }

  /** Adds customers with one sale each. */
  void addCustomers(int count, IntFunction<Sale> salesByIndex) {
    IntStream.range(0, count).forEach(index -> addLargeCustomer(1, _ -> salesByIndex.apply(index)));
  }

  void addLargeCustomer(int saleCount, IntFunction<Sale> salesByIndex) {
    IntStream.range(0, saleCount).mapToObj(salesByIndex).forEach(sales::add);
    customerCount++;
  }
}
