package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An item has one sale in each of 4 stores, a brand 400 sales, and a store 10,000. */
final class FewContributorsTest {
  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            500,
            List.of(
                "CREATE TABLE sales (id integer PRIMARY KEY, item integer, brand integer, store integer, amount integer)",
                "INSERT INTO sales SELECT i, i / 4, i / 400, i % 4, 1 + i * 7919 % 101 FROM generate_series(0, 39999) AS g (i)",
                "CREATE TABLE accounts (account_id integer PRIMARY KEY) DISTRIBUTED BY (account_id) WITH (split_threshold = 20)",
                "CREATE TABLE payments (id integer PRIMARY KEY, account_id integer) COLOCATE WITH accounts (account_id)",
                "INSERT INTO accounts SELECT i FROM generate_series(0, 4999) AS g (i)",
                "INSERT INTO payments SELECT i, CASE WHEN i < 2000 THEN i % 20 ELSE 20 + i % 4980 END FROM generate_series(0, 11999) AS g (i)"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(amount), item FROM sales GROUP BY item",
        "SELECT sum(amount)::float8 / sum(sum(amount)) OVER (PARTITION BY item), item FROM sales GROUP BY item, store",
        "SELECT sum(sum(amount)) OVER (PARTITION BY item), item FROM sales GROUP BY item, store",
        "SELECT sum(total), item FROM (SELECT item, sum(amount) AS total FROM sales GROUP BY item, store) AS t GROUP BY item",
        "SELECT sum(amount) FILTER (WHERE id % 100 = 0), brand FROM sales GROUP BY brand",
        "SELECT percentile_cont(0.75) WITHIN GROUP (ORDER BY amount) - percentile_cont(0.25) WITHIN GROUP (ORDER BY amount) FROM sales WHERE id % 10 = 0 GROUP BY brand",
        "SELECT regr_r2(amount, id), store FROM sales GROUP BY store",
        "SELECT power(a, 2) + power(b, 2) - a * b * 2 FROM (SELECT avg(amount) AS a FROM sales WHERE store = 0) AS x, (SELECT avg(amount) AS b FROM sales WHERE store = 1) AS y",
        "SELECT a / b + b / a - 2 FROM (SELECT avg(amount) FILTER (WHERE store = 0) AS a, avg(amount) FILTER (WHERE store = 1) AS b FROM sales) AS t",
        "SELECT avg(amount), tile FROM (SELECT amount, ntile(4) OVER (ORDER BY amount) AS tile FROM sales WHERE id % 200 = 0) AS t GROUP BY tile",
        "SELECT count(*) FROM (SELECT 1 FROM payments GROUP BY account_id HAVING count(*) >= 100) AS a",
        "SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY n) FROM (SELECT count(*) AS n FROM payments GROUP BY account_id HAVING count(*) >= 10) AS a"
      })
  void showsOnlyTheBoundsOfABiasedValue(String sql) {
    List<List<@Nullable String>> rows = runSample(sql, 10);

    assertThat(rows).allSatisfy(row -> assertThat(row.getFirst()).isNull());
    assertThat(rows).anySatisfy(row -> assertThat(row).contains("uncertain"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "10 | SELECT sum(amount), brand FROM sales GROUP BY brand",
        "10 | SELECT avg(amount), item FROM sales GROUP BY item",
        "10 | SELECT a * a + 2 * a * b + b * b FROM (SELECT avg(amount) FILTER (WHERE store = 0) AS a, avg(amount) FILTER (WHERE store = 1) AS b FROM sales) AS t",
        "10 | SELECT a / b - 1 FROM (SELECT avg(amount) FILTER (WHERE store = 0) AS a, avg(amount) FILTER (WHERE store = 1) AS b FROM sales) AS t",
        "10 | SELECT sum(sum(amount)) OVER (PARTITION BY store), item FROM sales GROUP BY item, store",
        "10 | SELECT sum(total) FROM (SELECT brand, sum(amount) AS total FROM sales GROUP BY brand, item) AS t GROUP BY brand / 4",
        "10 | SELECT regr_r2(amount, amount + id % 50), store FROM sales GROUP BY store",
        "10 | SELECT count(*) FROM (SELECT 1 FROM payments GROUP BY account_id HAVING count(*) >= 2) AS a",
        "98 | SELECT sum(amount), item FROM sales GROUP BY item"
      })
  void showsAnUnbiasedValue(double percent, String sql) {
    assertThat(runSample(sql, percent))
        .isNotEmpty()
        .allSatisfy(row -> assertThat(row.getFirst()).isNotNull());
  }

  private static List<List<@Nullable String>> runSample(String sql, double percent) {
    return warehouse.prepareQuery(sql).runSample(percent, new SplittableRandom(1)).table().rows();
  }
}
