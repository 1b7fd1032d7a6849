package dev.cohash.system.client;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.SqlUrl;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The wire protocol and sessions, through the PostgreSQL JDBC driver. */
class ProtocolTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 16);
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "CREATE TABLE numbers (n integer PRIMARY KEY) DISTRIBUTED BY (n)");
      connection.setAutoCommit(false);
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO numbers VALUES (?)")) {
        for (int number = 0; number < 100; number++) {
          insert.setInt(1, number);
          insert.addBatch();
        }
        insert.executeBatch();
      }
      connection.commit();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void returnsTheSameValuesInTextAndBinary() throws SQLException {
    List<Object> values =
        List.of(
            1L,
            true,
            (short) -2,
            3,
            new BigDecimal("-12345678901234567890.0050"),
            new BigDecimal("0.01"),
            1.5f,
            -2.25e-30,
            "größe",
            "v",
            "ab  ",
            LocalDate.of(1999, 12, 31),
            LocalDateTime.parse("2027-01-05T01:02:03.000004"),
            OffsetDateTime.parse("2027-01-05T01:02:03Z"));
    try (Connection connection = cluster.openConnection()) {
      execute(
          connection,
          """
          CREATE TABLE every_type (id bigint PRIMARY KEY, a boolean, b smallint, c integer, d numeric(30,4), e numeric(5,2), f real, g double precision,
            h text, i varchar(3), j char(4), k date, l timestamp, m timestamptz) DISTRIBUTED BY (id)""");
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO every_type VALUES (?" + ", ?".repeat(values.size() - 1) + ")")) {
        for (int index = 0; index < values.size(); index++) {
          insert.setObject(index + 1, values.get(index));
        }
        assertThat(insert.executeUpdate()).isEqualTo(1);
      }
      try (PreparedStatement select =
          connection.prepareStatement("SELECT * FROM every_type WHERE id = ? AND e < ?")) {
        for (int execution = 0;
            execution < 8;
            execution++) { // The driver switches to binary at the sixth.
          select.setLong(1, 1);
          select.setBigDecimal(2, BigDecimal.valueOf(11, execution % 3));
          try (ResultSet row = select.executeQuery()) {
            assertThat(row.next()).isTrue();
            for (int index = 0; index < values.size(); index++) {
              assertThat(row.getObject(index + 1, values.get(index).getClass()))
                  .isEqualTo(values.get(index));
            }
          }
        }
      }
    }
  }

  @Test
  void labelsAnswersInColumnsAndInANotice() throws SQLException {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      assertThat(
              queryRows(
                      connection,
                      "SELECT n % 2 AS parity, sum(n) AS total FROM numbers GROUP BY 1 ORDER BY 1")
                  .getFirst())
          .containsEntry("total", "2450")
          .containsEntry("total_low", "2450")
          .containsEntry("_answer", "exact")
          .containsEntry("_partitions_total", "16")
          .extracting(row -> List.copyOf(row.keySet()))
          .isEqualTo(
              List.of(
                  "parity",
                  "total",
                  "total_low",
                  "total_high",
                  "_answer",
                  "_status",
                  "_groups_possibly_missing",
                  "_partitions_included",
                  "_partitions_total",
                  "_load_version",
                  "_percent_included"));
      assertThat(statement.executeQuery("SELECT n FROM numbers WHERE n < 0").next()).isFalse();
      assertThat(statement.getWarnings().getMessage())
          .startsWith("exact answer: 16 of 16 partitions");
      assertThat(queryRows(connection, "SELECT 1 AS one").getFirst()).containsOnlyKeys("one");
      execute(connection, "SET cohash.answer_mode = exact");
      assertThat(queryRows(connection, "SELECT count(*) FROM numbers").getFirst())
          .containsOnlyKeys("count");
    }
  }

  @Test
  void fetchesAResultInPieces() throws SQLException {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(7);
      List<Integer> numbers = new ArrayList<>();
      for (ResultSet rows = statement.executeQuery("SELECT n FROM numbers ORDER BY n");
          rows.next(); ) {
        numbers.add(rows.getInt(1));
      }
      assertThat(numbers).isEqualTo(IntStream.range(0, 100).boxed().toList());
    }
  }

  @Test
  void exportsTheLabelWithTheRows() throws SQLException, IOException {
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "SET cohash.sample_percent = 50");
      StringWriter csv = new StringWriter();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT count(*) FROM numbers) TO STDOUT (FORMAT csv, HEADER true)", csv);
      assertThat(csv.toString())
          .startsWith("count,count_low,count_high,_answer,")
          .contains(",approximate,", ",8,16,");
    }
  }

  @Test
  void failsATransactionUntilItEnds() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(connection, "BEGIN; SET cohash.deadline = '90s'; INSERT INTO numbers VALUES (1000)");
      assertSqlState("22012", () -> execute(connection, "SELECT 1 / n FROM numbers"));
      assertSqlState("25P02", () -> execute(connection, "SELECT 1"));
      execute(connection, "COMMIT");
      assertThat(queryColumn(connection, "SELECT count(*) FROM numbers")).containsExactly("100");
      assertThat(queryColumn(connection, "SHOW cohash.deadline")).containsExactly("2min");
    }
  }

  @Test
  void scopesAndChecksSettings() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      execute(
          connection,
          "BEGIN; SET LOCAL cohash.max_missing_groups = 5; SET cohash.deadline = 60000");
      assertThat(queryColumn(connection, "SHOW cohash.max_missing_groups")).containsExactly("5");
      execute(connection, "COMMIT");
      assertThat(queryColumn(connection, "SHOW cohash.max_missing_groups")).containsExactly("20");
      assertThat(queryColumn(connection, "SHOW cohash.deadline")).containsExactly("1min");
      assertSqlState("22023", () -> execute(connection, "SET cohash.deadline = '2h'"));
      assertSqlState("22023", () -> execute(connection, "SET cohash.sample_percent = 0"));
      assertSqlState("42704", () -> execute(connection, "SET cohash.dead_line = '1s'"));
      assertSqlState("25P01", () -> execute(connection, "SET LOCAL cohash.batch_id = 'a'"));
      assertSqlState("25P01", () -> execute(connection, "SET cohash.batch_id = 'a'"));
      assertSqlState(
          "25006", () -> execute(connection, "BEGIN READ ONLY; INSERT INTO numbers VALUES (1001)"));
    }
  }

  @Test
  void servesOneThousandOpenConnections() throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try {
      while (connections.size() < 1000) {
        connections.add(cluster.openConnection());
      }
      assertThat(queryColumn(connections.getFirst(), "SELECT count(*) FROM numbers"))
          .containsExactly("100");
      assertThat(queryColumn(connections.getLast(), "SELECT count(*) FROM numbers"))
          .containsExactly("100");
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void refusesWrongCredentialsAndDatabases() {
    String url = cluster.getSqlUrl();
    assertSqlState("28P01", () -> SqlUrl.openConnection(url.replace("@", "x@")));
    assertSqlState("28P01", () -> SqlUrl.openConnection(url.replace("admin:", "nobody:")));
    assertSqlState("3D000", () -> SqlUrl.openConnection(url + "2"));
  }
}
