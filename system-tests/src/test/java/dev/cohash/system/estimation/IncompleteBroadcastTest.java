package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Joins with a broadcast that lacks partitions. Each of 1,000 products has 20 sales, and a price of
 * 10 at each of two sellers. The partition of product 7 is down.
 */
final class IncompleteBroadcastTest {
  private static final int PARTITION_COUNT = 200;

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE sales (sale_id integer, sku integer) DISTRIBUTED BY (sale_id)",
                "CREATE TABLE prices (sku integer, seller text, price integer) DISTRIBUTED BY (sku)",
                "CREATE TABLE history (sku integer, first_sale_id integer, price integer) DISTRIBUTED REPLICATED",
                "INSERT INTO sales SELECT i, i % 1000 FROM generate_series(10000, 29999) AS g (i)",
                "INSERT INTO prices SELECT i / 2, 's' || i % 2, 10 FROM generate_series(0, 1999) AS g (i)",
                "INSERT INTO history SELECT i % 1000, 3 * i, 10 FROM generate_series(0, 9999) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT sum(price) AS total FROM sales JOIN prices USING (sku), 400000",
    "SELECT count(*) AS total FROM sales LEFT JOIN prices USING (sku), 40000",
    "SELECT count(*) AS total FROM sales WHERE sku IN (SELECT sku FROM prices), 20000",
    "SELECT sum((SELECT price FROM history h WHERE h.sku = s.sku AND first_sale_id <= sale_id"
        + " ORDER BY first_sale_id DESC LIMIT 1)) AS total FROM sales s, 200000"
  })
  void estimatesTheMissingMatches(String sql, double expected) {
    ResultTable half = warehouse.prepareQuery(sql).runSample(50, new SplittableRandom(1)).table();
    assertThat(getNumber(half, "total")).isCloseTo(expected, withinPercentage(5));
    assertThat(getNumber(half, "total_high")).isBetween(expected, 1.2 * expected);

    ResultTable nearlyAll = runWithoutProduct(sql);
    assertThat(getNumber(nearlyAll, "total_low")).isBetween(0.98 * expected, expected);
    assertThat(getNumber(nearlyAll, "total_high")).isBetween(expected, 1.02 * expected);
  }

  /** A product's prices and their total are missing together. */
  @Test
  void scalesAJoinWithTheTablesOwnTotalsOnce() {
    ResultTable half =
        warehouse
            .prepareQuery(
                """
                SELECT count(*) AS total FROM prices p
                JOIN (SELECT -sku AS code, sum(price) AS amount FROM prices GROUP BY sku) t
                  ON t.code = -p.sku AND t.amount > p.price
                """)
            .runSample(50, new SplittableRandom(1))
            .table();

    assertThat(getNumber(half, "total")).isCloseTo(2000, withinPercentage(5));
  }

  @Test
  void doesNotScaleTheGroupOfAProductWhosePricesWereRead() {
    ResultTable answer =
        warehouse
            .prepareQuery(
                "SELECT sku, count(*) AS total FROM sales JOIN prices USING (sku) GROUP BY sku")
            .runSample(50, new SplittableRandom(1))
            .table();

    assertThat(
            answer.rows().stream()
                .map(row -> row.get(1))
                .filter(total -> total != null)
                .mapToDouble(Double::parseDouble)
                .average()
                .orElseThrow())
        .isCloseTo(40, withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({"LEFT JOIN, uncertain", "JOIN, possibly_missing"})
  void marksTheRowsWhoseMatchesAreMissing(String join, String expectedStatus) {
    ResultTable answer =
        runWithoutProduct(
            "SELECT sale_id, price FROM sales s %s prices p ON p.sku = s.sku AND seller = 's0' WHERE sale_id IN (10006, 10007) ORDER BY 1"
                .formatted(join));

    assertThat(answer.getValue(0, "price")).isEqualTo("10");
    assertThat(answer.getValue(0, "_status")).isEqualTo("present");
    assertThat(answer.getValue(1, "sale_id")).isEqualTo("10007");
    assertThat(answer.getValue(1, "_status")).isEqualTo(expectedStatus);
  }

  private static ResultTable runWithoutProduct(String sql) {
    BitSet missing = new BitSet();
    missing.set(
        PartitionHash.computePartition(List.of(DataType.INTEGER), List.of(7L), PARTITION_COUNT));
    return warehouse.runQuery(sql, Map.of(MissingReason.DOWN, missing)).table();
  }

  private static double getNumber(ResultTable answer, String columnName) {
    return Double.parseDouble(requireNonNull(answer.getValue(0, columnName), columnName));
  }
}
