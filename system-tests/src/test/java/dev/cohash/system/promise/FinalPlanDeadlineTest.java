package dev.cohash.system.promise;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cohash.estimation.QueryExecutor;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FinalPlanDeadlineTest {
  /** The nodes return two rows, which the coordinator joins with 10^12 others. */
  private static final String ENDLESS_FINAL_PLAN =
      """
      SELECT count(*) FROM (SELECT region, count(*) AS n FROM sales GROUP BY region) totals,
        generate_series(1, 10000) a, generate_series(1, 10000) b, generate_series(1, 10000) c
      WHERE n + a < b * c""";

  @Test
  void endlessFinalPlanIsRefusedAndStopped(@TempDir Path directory)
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

  private static boolean isPlanRunning() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getClassName().equals(QueryExecutor.class.getName()));
  }
}
