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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** A stratum of 10 partitions has room for only the largest of these 40 outliers. */
  @Test
  void doesNotScaleTheLargestOutliers(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 400);
        Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection,
          """
          CREATE TABLE sales (id integer PRIMARY KEY, quantity integer, price integer);
          INSERT INTO sales SELECT i, 1, 10 FROM generate_series(1, 40000) AS g (i);
          INSERT INTO sales SELECT 40000 + i, 100, 0 FROM generate_series(1, 4000) AS g (i);
          INSERT INTO sales SELECT -i, 1, CASE WHEN i <= 10 THEN 100000 + i ELSE 1000 END
            FROM generate_series(1, 40) AS g (i)""");
      Sql.execute(connection, "SET cohash.sample_percent = 10");
      int drawCount = 60;
      double total = 0;
      for (int draw = 0; draw < drawCount; draw++) {
        LabeledAnswer answer =
            LabeledAnswer.runQuery(connection, "SELECT sum(quantity * price) AS total FROM sales");
        total += Long.parseLong(requireNonNull(answer.table().getValue(0, "total")));
      }

      assertThat(total / drawCount).isLessThan(1.5 * 1_430_055);
    }
  }

  /**
   * The 10 refunds of store 0 form the stratum, by their size or by their extreme {@code day}. None
   * of them is among the 8 outliers of {@code amount}.
   */
  @ParameterizedTest
  @CsvSource({"count(*), 20, -2500", "max(day), 60, -10000"})
  void doesNotEstimateOutliersFromTheStratum(
      String otherCall, int otherRefundCount, int otherRefund, @TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(directory, 2, 400);
        Connection connection = cluster.openConnection()) {
      Sql.execute(
          connection,
          """
          CREATE TABLE sales (
            id integer PRIMARY KEY, store integer, day integer, amount integer, refund integer);
          INSERT INTO sales SELECT i, 0, 0, 10, 0 FROM generate_series(1, 20000) AS g (i);
          INSERT INTO sales SELECT 30000 + i, 0, 0, 210, 0 FROM generate_series(1, 8) AS g (i);
          INSERT INTO sales SELECT 40000 + i, 0, i, 10, -10000 FROM generate_series(1, 10) AS g (i);
          INSERT INTO sales SELECT 50000 + i, 1, 0, 10, %d FROM generate_series(1, %d) AS g (i)"""
              .formatted(otherRefund, otherRefundCount));
      Sql.execute(connection, "SET cohash.sample_percent = 10");
      String sql =
          "SELECT sum(refund) AS total, sum(amount), " + otherCall + " FROM sales WHERE store = 0";
      for (int draw = 0; draw < 5; draw++) {
        LabeledAnswer answer = LabeledAnswer.runQuery(connection, sql);

        assertThat(answer.table().getValue(0, "total")).isEqualTo("-100000");
      }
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
