package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.cohash.execution.QueryExecutor;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries that no machine finishes in time, although every partition responds at once. */
class FinalPlanDeadlineTest {
  /** The coordinator joins 4,000^3 rows, or 60^3 for the smallest sample. */
  private static final String GATHERED_JOIN =
      """
      WITH gathered AS (SELECT id FROM sales ORDER BY id LIMIT 5000)
      SELECT count(*) FROM gathered a, gathered b, gathered c WHERE (a.id * b.id + c.id) % 2 >= 0""";

  /** Each partition joins its rows with 4,000^2 broadcast ones, or with 60^2. */
  private static final String BROADCAST_JOIN =
      """
      SELECT count(*) FROM sales a, sales b, sales c, generate_series(1, 100) d
      WHERE (a.id * b.id + c.id + d) % 2 >= 0""";

  /** The nodes return two rows for any sample, which the coordinator joins with 10^12 others. */
  private static final String ENDLESS_FINAL_PLAN =
      """
      SELECT count(*) FROM (SELECT region, count(*) AS n FROM sales GROUP BY region) totals,
        generate_series(1, 10000) a, generate_series(1, 10000) b, generate_series(1, 10000) c
      WHERE n + a < b * c""";

  @Test
  void finalPlanOverManyRowsIsEstimatedFromTheSmallestSample(@TempDir Path directory)
      throws IOException, SQLException {
    assertThat(assertEstimate(directory, GATHERED_JOIN, 64e9))
        .containsEntry("_partitions_included", "3")
        .containsEntry("count", null)
        .containsEntry("_status", "uncertain");
  }

  @Test
  void largeBroadcastIsEstimatedFromTheSmallestSample(@TempDir Path directory)
      throws IOException, SQLException {
    Map<String, String> row = assertEstimate(directory, BROADCAST_JOIN, 64e11);
    // A first wave requests 3 of 200 partitions, and ends with 2 after a quarter of its round.
    assertThat(row.get("_partitions_included")).isIn("2", "3");
    assertThat(row.get("detail")).contains("197 not sampled");
    assertThat(row).containsEntry("_status", "present");
    assertThat(Double.parseDouble(row.get("count"))).isCloseTo(64e11, withinPercentage(20));
  }

  @Test
  void finalPlanThatNoSampleShortensIsRefusedAndStopped(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster = SalesFixture.startCluster(directory);
        Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.deadline = '5s'");
      assertSqlState("53000", () -> execute(connection, ENDLESS_FINAL_PLAN))
          .hasMessageContaining("could not be completed");
      await().atMost(Duration.ofMinutes(1)).until(() -> !isPlanRunning());
      execute(connection, "RESET cohash.deadline");
      assertThat(queryColumn(connection, "SELECT count(*) FROM sales")).containsExactly("4000");
    }
  }

  private static Map<String, String> assertEstimate(Path directory, String sql, double trueCount)
      throws IOException, SQLException {
    try (TestCluster cluster = SalesFixture.startCluster(directory);
        Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.deadline = '15s'");
      Map<String, String> row = new HashMap<>(queryRows(connection, sql).getFirst());
      row.put(
          "detail",
          queryColumn(
                  connection, "SELECT detail FROM cohash.queries ORDER BY query_id DESC LIMIT 1")
              .getFirst());
      assertThat(row).containsEntry("_answer", "approximate");
      assertThat(parseBound(row.get("count_low"), 0)).isPositive().isLessThanOrEqualTo(trueCount);
      assertThat(parseBound(row.get("count_high"), Double.POSITIVE_INFINITY))
          .isGreaterThanOrEqualTo(trueCount);
      await().atMost(Duration.ofMinutes(1)).until(() -> !isPlanRunning());
      return row;
    }
  }

  private static double parseBound(@Nullable String bound, double openValue) {
    return bound == null ? openValue : Double.parseDouble(bound);
  }

  private static boolean isPlanRunning() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().equals(QueryExecutor.class.getName()));
  }
}
