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
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Queries that no machine finishes in time, although every partition responds at once. The work
 * that must end before the deadline takes milliseconds on compiled code. The size of a first wave
 * depends on its duration, which the timeline records; {@code FirstWaveSizeTest} also checks it in
 * simulated time. The script {@code first_query_gets_first_wave} runs both joins on cold code.
 */
class FinalPlanDeadlineTest {
  private static final String SET_DEADLINE = "SET cohash.deadline = '15s'";

  /** The rounds of a query end after 3/4 of its deadline, a little later than this. */
  private static final int ROUNDS_END_MILLIS = 11_000;

  /** At most this many rounds of a first wave share the time until then. */
  private static final int MAX_ROUND_COUNT = 3;

  /** The coordinator joins 4,000^3 rows, or 60^3 for the smallest sample. */
  private static final String GATHERED_JOIN =
      """
      WITH gathered AS (SELECT id FROM sales ORDER BY id LIMIT 5000)
      SELECT count(*) FROM gathered a, gathered b, gathered c WHERE (a.id * b.id + c.id) % 2 >= 0""";

  /**
   * Each partition joins its rows with 4,000^2 broadcast ones, or with 60^2. Without the hash, a
   * fast core finishes a partition of the former within the deadline.
   */
  private static final String BROADCAST_JOIN =
      """
      SELECT count(*) FROM sales a, sales b, sales c, generate_series(1, 4) d
      WHERE md5((a.id * b.id + c.id + d)::text) <> ''""";

  /** The nodes return two rows for any sample, which the coordinator joins with 10^12 others. */
  private static final String ENDLESS_FINAL_PLAN =
      """
      SELECT count(*) FROM (SELECT region, count(*) AS n FROM sales GROUP BY region) totals,
        generate_series(1, 10000) a, generate_series(1, 10000) b, generate_series(1, 10000) c
      WHERE n + a < b * c""";

  @Test
  void finalPlanOverManyRowsIsEstimatedFromTheSmallestSample(@TempDir Path directory)
      throws IOException, SQLException {
    assertEstimates(
        directory,
        GATHERED_JOIN,
        64e9,
        row -> assertThat(row).containsEntry("count", null).containsEntry("_status", "uncertain"));
  }

  @Test
  void largeBroadcastIsEstimatedFromTheSmallestSample(@TempDir Path directory)
      throws IOException, SQLException {
    assertEstimates(
        directory,
        BROADCAST_JOIN,
        256e9,
        row -> {
          assertThat(row).containsEntry("_status", "present");
          assertThat(Double.parseDouble(row.get("count"))).isCloseTo(256e9, withinPercentage(20));
        });
  }

  @Test
  void finalPlanThatNoSampleShortensIsRefusedAndStopped(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster = SalesFixture.startCluster(directory);
        Connection connection = cluster.openConnection()) {
      execute(connection, "SELECT region, count(*) FROM sales GROUP BY region");
      execute(connection, SET_DEADLINE);
      assertSqlState("53000", () -> execute(connection, ENDLESS_FINAL_PLAN))
          .hasMessageContaining("could not be completed");
      await().atMost(Duration.ofMinutes(1)).until(() -> !isPlanRunning());
      execute(connection, "RESET cohash.deadline");
      assertThat(queryColumn(connection, "SELECT count(*) FROM sales")).containsExactly("4000");
    }
  }

  /** Checks a requested sample of the size of a first wave, and then the first wave itself. */
  private static void assertEstimates(
      Path directory, String sql, double trueCount, Consumer<Map<String, String>> rowAssertion)
      throws IOException, SQLException {
    try (TestCluster cluster = SalesFixture.startCluster(directory);
        Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.sample_percent = 1.5");
      Map<String, String> sampleRow = queryEstimate(connection, sql, trueCount);
      assertThat(sampleRow).containsEntry("_partitions_included", "3").satisfies(rowAssertion);

      execute(connection, "RESET cohash.sample_percent; " + SET_DEADLINE);
      Map<String, String> row = queryEstimate(connection, sql, trueCount);
      Map<String, String> logEntry =
          queryRows(
                  connection,
                  "SELECT detail, timeline FROM cohash.queries ORDER BY query_id DESC LIMIT 1")
              .getFirst();
      assertThat(logEntry.get("timeline"))
          .containsOnlyOnce("last started")
          .contains("last started on 100%", "first ended")
          .doesNotContain("last ended");
      assertFirstWaveSize(Integer.parseInt(row.get("_partitions_included")), logEntry);
      rowAssertion.accept(row);
      await().atMost(Duration.ofMinutes(1)).until(() -> !isPlanRunning());
    }
  }

  /**
   * A first wave requests 3 partitions. After a quarter of a round it ends with 2. After half, it
   * adds up to 4, and at the end of the round a backup sample of up to 9.
   */
  private static void assertFirstWaveSize(int includedCount, Map<String, String> logEntry) {
    int startMillis = parseNumberBefore("first started", logEntry.get("timeline"));
    int durationMillis = parseNumberBefore("first ended", logEntry.get("timeline")) - startMillis;
    int minRoundMillis = (ROUNDS_END_MILLIS - startMillis) / MAX_ROUND_COUNT;
    int minIncludedCount = durationMillis < minRoundMillis / 4 ? 3 : 2;
    int maxRequestedCount = durationMillis < minRoundMillis / 2 ? 3 : 3 + 4 + 9;
    assertThat(includedCount).as("%s", logEntry).isBetween(minIncludedCount, maxRequestedCount);
    assertThat(200 - parseNumberBefore("not sampled", logEntry.get("detail")))
        .as("%s", logEntry)
        .isBetween(3, maxRequestedCount);
  }

  private static int parseNumberBefore(String suffix, String text) {
    Matcher matcher = Pattern.compile("(\\d+) " + suffix).matcher(text);
    assertThat(matcher.find()).as("%s has a number before \"%s\"", text, suffix).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private static Map<String, String> queryEstimate(
      Connection connection, String sql, double trueCount) throws SQLException {
    Map<String, String> row = queryRows(connection, sql).getFirst();
    assertThat(row).containsEntry("_answer", "approximate");
    assertThat(parseBound(row.get("count_low"), 0)).isPositive().isLessThanOrEqualTo(trueCount);
    assertThat(parseBound(row.get("count_high"), Double.POSITIVE_INFINITY))
        .isGreaterThanOrEqualTo(trueCount);
    return row;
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
