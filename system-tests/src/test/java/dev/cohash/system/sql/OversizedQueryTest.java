package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.system.ProcessCluster;
import dev.cohash.system.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query whose state or result fits in no heap fails with 54000, and every process survives. */
final class OversizedQueryTest {
  /** The product of two such tables has 10 billion rows. */
  private static final int ROW_COUNT = 100_000;

  private static final String OVERSIZED_BROADCAST =
      "SELECT count(*) FROM facts WHERE id IN (SELECT id * 1000003 + step FROM facts, steps)";

  private static final String OVERSIZED_GROUPING =
      "SELECT id * 1000003 + step, count(*) FROM facts, steps GROUP BY 1";

  private static ProcessCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = ProcessCluster.startWithSmallHeaps(directory, 16, 256);
    connection = cluster.openConnection(0);
    Sql.execute(connection, "SET cohash.deadline = '10min'");
    Sql.execute(connection, "CREATE TABLE facts (id bigint PRIMARY KEY) DISTRIBUTED BY (id)");
    Sql.execute(connection, "CREATE TABLE steps (step bigint PRIMARY KEY) DISTRIBUTED REPLICATED");
    Sql.execute(
        connection, "INSERT INTO facts SELECT * FROM generate_series(1, %d)".formatted(ROW_COUNT));
    Sql.execute(
        connection, "INSERT INTO steps SELECT * FROM generate_series(1, %d)".formatted(ROW_COUNT));
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    try (ProcessCluster _ = cluster) {
      connection.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, step FROM facts, steps",
        "SET LOCAL cohash.answer_mode = exact; " + OVERSIZED_GROUPING,
        "SELECT count(DISTINCT id || '-' || step) FROM facts, steps",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY ARRAY[id, step]) FROM facts, steps",
        "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY id ORDER BY step) r FROM facts, steps) t",
        "SELECT repeat(id::text, 100000) FROM facts",
        "SELECT replace(repeat('a', 1000000), 'a', repeat('b', 2000))",
        "SELECT regexp_replace(repeat('a', 1000000), 'a', repeat(id::text, 2000), 'g') FROM facts",
        "SET LOCAL cohash.answer_mode = exact; " + OVERSIZED_BROADCAST,
        """
        SELECT * FROM (SELECT id % 50000 FROM facts GROUP BY 1) a, (SELECT id % 60000 FROM facts GROUP BY 1) b
        ORDER BY 1, 2"""
      })
  void failsWithoutExhaustingAnyProcess(String sql) throws IOException, SQLException {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> Sql.execute(connection, sql))
        .satisfies(
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("54000"));

    assertClusterAvailable();
  }

  /** The memory of a sample depends on the core count. The true count is 0. */
  @Test
  void sampleOfAnOversizedBroadcastExhaustsNoProcess() throws IOException, SQLException {
    try {
      assertThat(Sql.queryRows(connection, OVERSIZED_BROADCAST).getFirst())
          .containsEntry("_answer", "approximate")
          .containsEntry("count_low", "0");
    } catch (SQLException error) {
      assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("54000");
    }

    assertClusterAvailable();
  }

  @Test
  void oversizedGroupingIsAnsweredFromASampleOfItsGroups() throws IOException, SQLException {
    assertThat(Sql.queryRows(connection, OVERSIZED_GROUPING).getFirst())
        .containsEntry("_answer", "approximate")
        .containsEntry("_groups_possibly_missing", "t");
    assertClusterAvailable();
  }

  private static void assertClusterAvailable() throws IOException, SQLException {
    assertThat(cluster.processes().getProcesses())
        .allMatch(process -> process.findProcess().isPresent());
    assertThat(Sql.queryRows(connection, "SELECT count(*) FROM facts").getFirst())
        .containsEntry("count", String.valueOf(ROW_COUNT))
        .containsEntry("_answer", "exact");
  }
}
