package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An approximate answer raises the errors of certain values, and none of an estimate. */
final class EstimateErrorTest {
  @TempDir private static Path directory;
  private static InProcessWarehouse warehouse;

  /** Each product has 20 sales, except product 0, which has 19. */
  @BeforeAll
  static void loadTables() {
    warehouse =
        new InProcessWarehouse(
            directory,
            20,
            List.of(
                "CREATE TABLE products (id integer PRIMARY KEY) DISTRIBUTED REPLICATED",
                "INSERT INTO products SELECT i FROM generate_series(0, 49) i",
                "CREATE TABLE sales (id integer PRIMARY KEY, product integer) DISTRIBUTED BY (id)",
                "INSERT INTO sales SELECT i, i % 50 FROM generate_series(1, 999) i",
                "CREATE TABLE readings (id integer PRIMARY KEY, huge float8, tiny float8)",
                "INSERT INTO readings SELECT i, i * 1e300, i * 1e-300 FROM generate_series(1, 99) i"));
  }

  @AfterAll
  static void closeWarehouse() {
    warehouse.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT product, (count(*) * 1600)::smallint FROM sales GROUP BY 1",
        "SELECT product, make_date(2024, 1, 11 + count(*)::integer) FROM sales GROUP BY 1",
        "SELECT product, substr('text', 1, 20 - count(*)::integer) FROM sales GROUP BY 1",
        "SELECT product, 100 / product FROM sales GROUP BY 1 HAVING count(*) >= 20",
        "SELECT product, CASE WHEN count(*) >= 20 THEN 100 / product END FROM sales GROUP BY 1",
        "SELECT sum(100 / product) FROM (SELECT product FROM sales GROUP BY 1 HAVING count(*) >= 20) g",
        "SELECT product, sum(100 / product) OVER () FROM sales GROUP BY 1 HAVING count(*) >= 20",
        "SELECT sum(100 / (id - 1)) FROM sales WHERE id > (SELECT count(*) - 998 FROM sales WHERE product >= 0)",
        "SELECT 100 / (id - 100) FROM (SELECT id + 100 AS id FROM products) p WHERE NOT EXISTS (SELECT 1 FROM sales WHERE sales.id = p.id)",
        "SELECT (SELECT id FROM sales WHERE product = p.id AND id < 50) FROM products p",
        "SELECT product, sum(id * 1e200), avg(id * -1e200) FROM sales GROUP BY 1",
        "SELECT id % 3, sum(huge), sum(tiny) FROM readings GROUP BY 1",
        "SELECT sum(id * 1e900) FROM sales",
        "SELECT product, avg(id * -1e900), max(id * 1e900) FROM sales GROUP BY 1",
        "SELECT product, sum(id * 1e-900) * 2 FROM sales GROUP BY 1",
        "SELECT product, count(*) * 1e900 FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id * 1e900) FROM sales",
        "SELECT id, sum(id * 1e900) OVER (ORDER BY id) FROM sales",
        "SELECT product FROM sales GROUP BY 1 HAVING sum(id * 1e900) > 1e903",
        "SELECT stddev(total) FROM (SELECT sum(id * 1e900) AS total FROM sales GROUP BY product) g",
        "SELECT count(*) FROM sales WHERE id * 1e900 > (SELECT avg(id * 1e900) FROM sales)"
      })
  void answersAQueryThatSucceedsExactly(String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    query.computeTruth();
    SplittableRandom random = new SplittableRandom(1);
    for (int draw = 0; draw < 10; draw++) {
      ResultTable answer = query.runSample(50, random).table();
      assertThat(answer.getValue(0, "_answer")).isEqualTo("approximate");
    }
  }

  @Test
  void claimsNothingAboutAValueBeyondTheRangeOfADouble() {
    ResultTable answer =
        warehouse
            .prepareQuery("SELECT coalesce(sum(id * 1e900), 0) AS total FROM sales")
            .runSample(50, new SplittableRandom(1))
            .table();
    assertThat(answer.rows()).hasSize(1);
    assertThat(answer.rows().getFirst().subList(0, 6))
        .containsExactly(null, null, null, "approximate", "possibly_missing", "t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "22012 | SELECT count(*), 100 / product FROM sales GROUP BY product",
        "22003 | SELECT sum((id * 1e900)::float8) FROM sales",
        "22003 | SELECT count(*), product * 2000000000 FROM sales GROUP BY product",
        "21000 | SELECT (SELECT id FROM sales WHERE product = p.id) FROM products p"
      })
  void raisesAnErrorThatTheSeenRowsProve(String sqlState, String sql) {
    InProcessWarehouse.RepeatedQuery query = warehouse.prepareQuery(sql);
    assertThatThrownBy(() -> query.runSample(50, new SplittableRandom(1)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState().getCode()).isEqualTo(sqlState));
  }
}
