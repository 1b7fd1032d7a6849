package dev.cohash.system;

import static dev.cohash.system.Sql.assertSqlState;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Temporary tables, through JDBC. */
final class TemporaryTableTest {
  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 2, 8);
    try (Connection admin = cluster.openConnection()) {
      Sql.execute(
          admin,
          "CREATE TABLE sales (id integer PRIMARY KEY, product_id integer) DISTRIBUTED BY (id)");
      Sql.execute(
          admin, "INSERT INTO sales SELECT n, n % 4000 + 1 FROM generate_series(1, 20000) n");
      Sql.execute(admin, "CREATE VIEW sale_count AS SELECT count(*) FROM sales");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void joinsProposedPricesWithPartitionedTable() throws SQLException, IOException {
    Sql.execute(
        connection,
        "CREATE TEMP TABLE proposed (product_id integer PRIMARY KEY, price numeric(8,2))");
    String csv =
        IntStream.rangeClosed(1, 5000)
            .mapToObj(id -> id + "," + id + ".50\n")
            .collect(joining("", "product_id,price\n", ""));
    assertThat(Sql.copyIn(connection, "COPY proposed FROM STDIN CSV HEADER", csv)).isEqualTo(5000);
    // Each of the products 1 to 4000 has 5 sales.
    String query = "SELECT sum(price) FROM sales JOIN proposed USING (product_id)";
    assertThat(Sql.queryRows(connection, query).getFirst())
        .containsEntry("sum", "40020000.00")
        .containsEntry("_answer", "exact");
    assertThat(
            Sql.queryColumn(
                connection,
                "SELECT count(*) FROM proposed p WHERE NOT EXISTS (SELECT 1 FROM sales s WHERE s.product_id = p.product_id)"))
        .containsExactly("1000");
    Sql.execute(connection, "SET cohash.sample_percent = 50");
    Map<String, String> estimate = Sql.queryRows(connection, query).getFirst();
    assertThat(estimate).containsEntry("_answer", "approximate");
    assertThat(Double.parseDouble(estimate.get("sum"))).isBetween(36e6, 44e6);
    try (Connection other = cluster.openConnection()) {
      assertSqlState("42P01", () -> Sql.execute(other, "SELECT * FROM proposed"));
    }
  }

  @Test
  void storesOnlyExactResults() throws SQLException {
    Sql.execute(connection, "SET cohash.sample_percent = 25");
    Sql.execute(connection, "CREATE TEMP TABLE totals (n) AS SELECT count(*), avg(id) FROM sales");
    assertThat(Sql.queryColumn(connection, "SELECT n + avg FROM totals"))
        .singleElement()
        .asString()
        .startsWith("30000.5");
  }

  @Test
  void hidesPermanentTableFromStatementsButNotFromViews() throws SQLException {
    Sql.execute(connection, "CREATE TEMP TABLE sales (note text, price numeric)");
    Sql.execute(connection, "INSERT INTO sales VALUES ('mine', 1.5)");
    assertThat(Sql.queryColumn(connection, "SELECT note || price FROM sales"))
        .containsExactly("mine1.5");
    assertThat(Sql.queryColumn(connection, "TABLE sale_count")).containsExactly("20000");
    assertSqlState("0A000", () -> Sql.execute(connection, "DELETE FROM sales"));
    assertSqlState("0A000", () -> Sql.execute(connection, "CREATE VIEW shared AS TABLE sales"));
    Sql.execute(connection, "DROP TABLE sales");
    assertThat(Sql.queryColumn(connection, "SELECT count(*) FROM sales")).containsExactly("20000");
  }

  @Test
  void undoesFailedAndRolledBackChanges() throws SQLException {
    Sql.execute(
        connection, "CREATE TEMP TABLE ids (id integer PRIMARY KEY); INSERT INTO ids VALUES (1)");
    assertSqlState("23505", () -> Sql.execute(connection, "INSERT INTO ids VALUES (2), (1)"));
    assertSqlState("23502", () -> Sql.execute(connection, "INSERT INTO ids VALUES (3), (NULL)"));
    assertSqlState("22P02", () -> Sql.copyIn(connection, "COPY ids FROM STDIN", "4\nx\n"));
    Sql.execute(connection, "BEGIN; INSERT INTO ids VALUES (5); DROP TABLE ids; ROLLBACK");
    assertThat(Sql.queryColumn(connection, "TABLE ids")).containsExactly("1");
    Sql.execute(connection, "DISCARD ALL");
    assertSqlState("42P01", () -> Sql.execute(connection, "TABLE ids"));
  }

  @Test
  void limitsSizeAndReturnsMemoryWhenDropped() throws SQLException {
    assertSqlState(
        "54000",
        () ->
            Sql.execute(
                connection,
                "CREATE TEMP TABLE wide AS SELECT id FROM sales, generate_series(1, 6)"));
    String create =
        "CREATE TEMP TABLE %s AS SELECT repeat('x', 1000000) || n FROM generate_series(1, 10) n";
    // In all, these exceed the memory that a coordinator gives to temporary tables.
    for (int round = 0; round < 30; round++) {
      Sql.execute(connection, create.formatted("first"));
      if (round == 0) {
        assertSqlState("54000", () -> Sql.execute(connection, create.formatted("second")));
      }
      Sql.execute(connection, "DROP TABLE first");
    }
  }
}
