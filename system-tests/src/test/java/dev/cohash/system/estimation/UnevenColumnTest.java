package dev.cohash.system.estimation;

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
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A refund is 0 in 96 of 97 sales. One sale has an amount of 25,000, which is an eighth of all
 * others together, and a fee of 200,000, which equals all others together.
 */
final class UnevenColumnTest {
  private static final int PARTITION_COUNT = 100;
  private static final long OUTLIER_ID = 20_000;

  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables(@TempDir Path directory) {
    warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE sales (sale_id bigint PRIMARY KEY, store integer, refund integer, amount integer, fee integer)",
                "INSERT INTO sales SELECT i, i % 100, CASE WHEN i % 97 = 0 THEN 50 ELSE 0 END, 7 + i % 7, 7 + i % 7 FROM generate_series(0, 19999) AS g (i)",
                "INSERT INTO sales VALUES (20000, 0, 0, 25000, 200000)",
                "CREATE TABLE products (product_id integer PRIMARY KEY, weight integer)",
                "INSERT INTO products SELECT i, 1 FROM generate_series(0, 999) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "50 | SELECT sum(refund) FROM sales GROUP BY store",
        "50 | SELECT avg(refund) FROM sales GROUP BY store",
        "50 | SELECT stddev(refund) FROM sales GROUP BY store",
        "50 | SELECT sum(refund)::float8 / count(*) FROM sales GROUP BY store",
        "50 | SELECT sum(refund) FROM sales GROUP BY ROLLUP (store)",
        "50 | SELECT sum(refund * weight) FROM sales JOIN products ON product_id = sale_id % 1000 GROUP BY store",
        "99 | SELECT sum(refund) FROM sales GROUP BY sale_id % 1000",
        "99 | SELECT avg(refund) FROM sales GROUP BY sale_id % 1000",
        "99 | SELECT sum(refund * weight) FROM sales JOIN products ON product_id = sale_id % 1000 GROUP BY sale_id % 500"
      })
  void showsNoUnprovenZero(double percent, String sql) {
    assertThat(listShownValues(runSample(sql, percent))).doesNotContain(0.0);
  }

  /** Each store has two refunds, so one that is seen would be shown five times too high. */
  @ParameterizedTest
  @ValueSource(strings = {"sum(refund)", "avg(refund)"})
  void hidesAValueOfFewNonzeroRows(String value) {
    ResultTable answer = runSample("SELECT %s FROM sales GROUP BY store".formatted(value), 10);

    assertThat(answer.rows()).hasSize(100);
    assertThat(listShownValues(answer)).isEmpty();
  }

  @Test
  void estimatesASumOfManyNonzeroRows() {
    assertThat(listShownValues(runSample("SELECT sum(refund) FROM sales GROUP BY store % 2", 50)))
        .hasSize(2)
        .allSatisfy(value -> assertThat(value).isCloseTo(5175, withinPercentage(25)));
  }

  /** In the last query, the outlier would double the estimates of 99 groups. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(amount) FROM sales GROUP BY store % 10",
        "SELECT avg(amount) FROM sales GROUP BY store % 10",
        "SELECT sum(amount) FROM sales WHERE store < 10",
        "SELECT sum(amount) FROM sales GROUP BY store",
        "SELECT avg(amount) FROM sales GROUP BY store",
        "SELECT sum(fee) FROM sales GROUP BY store"
      })
  void hidesAValueThatAMissingOutlierMayBias(String sql) {
    assertThat(listShownValues(runWithoutPartitions(sql, true))).isEmpty();
    assertThat(runWithoutPartitions(sql, false).rows())
        .isNotEmpty()
        .allSatisfy(row -> assertThat(row.getFirst()).isNotNull());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT count(*) FROM sales GROUP BY store", "SELECT sum(amount) FROM sales"})
  void showsAValueThatAMissingOutlierCannotBias(String sql) {
    assertThat(runWithoutPartitions(sql, true).rows())
        .isNotEmpty()
        .allSatisfy(row -> assertThat(row.getFirst()).isNotNull());
  }

  /** Ten ordinary partitions are missing, and optionally that of the outlier. */
  private static ResultTable runWithoutPartitions(String sql, boolean isOutlierMissing) {
    int outlierPartition =
        PartitionHash.computePartition(
            List.of(DataType.BIGINT), List.of(OUTLIER_ID), PARTITION_COUNT);
    BitSet missing = new BitSet();
    missing.set(0, 10);
    missing.set(outlierPartition, isOutlierMissing);
    return warehouse.runQuery(sql, Map.of(MissingReason.DOWN, missing)).table();
  }

  private static ResultTable runSample(String sql, double percent) {
    return warehouse.prepareQuery(sql).runSample(percent, new SplittableRandom(1)).table();
  }

  private static List<Double> listShownValues(ResultTable answer) {
    return answer.rows().stream()
        .<@Nullable String>map(List::getFirst)
        .filter(Objects::nonNull)
        .map(Double::valueOf)
        .toList();
  }
}
