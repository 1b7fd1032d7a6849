package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One split customer buys each of 1,000 products once in every 1,000 sales. */
final class SplitKeyWindowTest {
  private static final String GAPS =
      """
      SELECT count(gap) AS gap_count, sum(gap) AS gap_sum FROM (
        SELECT sale_id - lag(sale_id) OVER (PARTITION BY customer_id, product_id ORDER BY sale_id) AS gap FROM sales) gaps\
      """;

  @Test
  void nodesAggregateAWindowWithFurtherKeys(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 3, 8);
        Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection,
          """
          SET cohash.deadline = '5min';
          CREATE TABLE customers (customer_id int PRIMARY KEY) DISTRIBUTED BY (customer_id);
          CREATE TABLE sales (sale_id int PRIMARY KEY, customer_id int, product_id int) COLOCATE WITH customers (customer_id);
          """);
      Sql.execute(connection, "INSERT INTO customers VALUES (1)");
      Sql.execute(
          connection,
          "INSERT INTO sales SELECT 1000 * i + j, 1, j FROM generate_series(1, 400) i, generate_series(1, 1000) j");

      assertThat(Sql.queryColumn(connection, "SELECT count(*) FROM cohash.split_keys"))
          .containsExactly("1");
      assertThat(Sql.queryRows(connection, GAPS).getFirst())
          .containsAllEntriesOf(
              Map.of("gap_count", "399000", "gap_sum", "399000000", "_answer", "exact"));
      assertThat(String.join("\n", Sql.queryColumn(connection, "EXPLAIN ANALYZE " + GAPS)))
          .contains("rows=1 ")
          .doesNotContain("rows=400000");

      Sql.execute(connection, "SET cohash.sample_percent = 50");
      Map<String, String> estimate = Sql.queryRows(connection, GAPS).getFirst();
      assertThat(estimate).containsEntry("_answer", "approximate");
      assertThat(Long.parseLong(estimate.get("gap_count_low"))).isLessThanOrEqualTo(399_000);
      assertThat(Long.parseLong(estimate.get("gap_count_high"))).isGreaterThanOrEqualTo(399_000);
    }
  }
}
