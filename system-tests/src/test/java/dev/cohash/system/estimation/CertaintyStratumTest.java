package dev.cohash.system.estimation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a running cluster, a sample includes the largest customers of its load version. */
final class CertaintyStratumTest {
  private static final String SQL = "SELECT sum(amount) AS total FROM sales WHERE store = 0";

  @Test
  void followsLoadsAndDeletes(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 100);
        Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection, "CREATE TABLE sales (id integer PRIMARY KEY, store integer, amount integer)");
      Sql.execute(
          connection,
          "INSERT INTO sales SELECT i, i % 10, 10 FROM generate_series(1, 10000) AS g (i)");
      Sql.execute(
          connection, "INSERT INTO sales SELECT -i, 0, 10000 FROM generate_series(1, 5) AS g (i)");
      assertSamplesAreNarrow(connection, 60_000);

      Sql.execute(connection, "UPDATE sales SET amount = 20010 WHERE id IN (10, 20)");
      assertSamplesAreNarrow(connection, 100_000);

      Sql.execute(connection, "DELETE FROM sales WHERE id < -1");
      assertSamplesAreNarrow(connection, 60_000);
    }
  }

  /** A sample that lacked one large sale would have an interval that is over 10,000 wide. */
  private static void assertSamplesAreNarrow(Connection connection, long expected)
      throws SQLException {
    Sql.execute(connection, "SET cohash.sample_percent = 50");
    for (int draw = 0; draw < 5; draw++) {
      LabeledAnswer answer = LabeledAnswer.runQuery(connection, SQL);

      assertThat(answer.includedPartitionCount()).isEqualTo(50);
      for (String column : List.of("total_low", "total", "total_high")) {
        assertThat(Long.parseLong(requireNonNull(answer.table().getValue(0, column))))
            .isBetween(expected - 3000, expected + 3000);
      }
    }
    Sql.execute(connection, "RESET cohash.sample_percent");
  }
}
