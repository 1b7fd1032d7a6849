package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Families and rows that dominate a group although no single statistic of the manifest is 20 times
 * the typical one. Each of 10,000 orders has a random customer and one of 10 regions.
 */
final class HiddenOutlierTest {
  private static final int CUSTOMER_COUNT = 2000;
  private static final int ORDER_COUNT = 10_000;
  private static final int DRAW_COUNT = 300;

  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            200,
            List.of(
                "CREATE TABLE customers (customer_id bigint PRIMARY KEY) DISTRIBUTED BY (customer_id)",
                "CREATE TABLE orders (customer_id bigint NOT NULL REFERENCES customers, order_id bigint PRIMARY KEY, region integer NOT NULL,"
                    + " quantity integer NOT NULL, price integer NOT NULL) COLOCATE WITH customers (customer_id)"));
    SplittableRandom random = new SplittableRandom(1);
    List<String> orders = new ArrayList<>();
    for (int index = 0; index < ORDER_COUNT; index++) {
      addOrder(
          orders,
          random.nextInt(CUSTOMER_COUNT),
          random.nextInt(10),
          random.nextInt(1, 6),
          random.nextInt(1, 21));
    }
    // One order of region 0 has 15 times the largest quantity and price.
    addOrder(orders, 0, 0, 75, 300);
    // Customer 1 orders only in region 1.
    IntStream.range(0, 140).forEach(_ -> addOrder(orders, 1, 1, 3, 10));
    // Customer 200 orders at five times the mean price.
    IntStream.range(0, 30).forEach(_ -> addOrder(orders, 200, 2, 3, 50));
    warehouse.loadBatch(
        Map.of(
            "customers",
            IntStream.range(0, CUSTOMER_COUNT).mapToObj(String::valueOf).toList(),
            "orders",
            orders));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "50 | SELECT sum(quantity * price) AS total FROM orders WHERE region = 0",
        "80 | SELECT count(*) AS total FROM orders WHERE region = 1",
        "50 | SELECT avg(price) AS mean FROM orders WHERE customer_id % 100 = 0 AND region > 0",
        "50 | SELECT count(*) AS total FROM orders a JOIN orders b USING (customer_id)"
      })
  void coversTheGroupThatHoldsIt(double percent, String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    ResultTable truth = query.computeTruth();
    SplittableRandom random = new SplittableRandom(2);
    CoverageTally tally = new CoverageTally();
    for (int draw = 0; draw < DRAW_COUNT; draw++) {
      tally.addAnswer(query.runSample(percent, random), truth);
    }
    assertThat(tally.getOpenShare()).isZero();
    assertThat(tally.getCoverage()).isGreaterThanOrEqualTo(0.93);
  }

  private static void addOrder(
      List<String> orders, int customerId, int region, int quantity, int price) {
    orders.add("%d,%d,%d,%d,%d".formatted(customerId, orders.size(), region, quantity, price));
  }
}
