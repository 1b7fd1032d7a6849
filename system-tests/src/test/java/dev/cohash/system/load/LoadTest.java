package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Routing, key enforcement and batch ids, at 4,000 partitions. */
class LoadTest {
  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 3, 4000);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    connection = cluster.openConnection();
    execute(
        connection,
        """
        CREATE TABLE items (sku text PRIMARY KEY, successor text) DISTRIBUTED REPLICATED;
        CREATE TABLE accounts (country text, account_no integer, PRIMARY KEY (country, account_no)) DISTRIBUTED BY (country, account_no);
        CREATE TABLE invoices (invoice_id bigint PRIMARY KEY, account_no integer, country text,
          FOREIGN KEY (country, account_no) REFERENCES accounts (country, account_no)) COLOCATE WITH accounts (country, account_no);
        CREATE TABLE entries (invoice_id bigint REFERENCES invoices (invoice_id), position integer, sku text REFERENCES items (sku),
          amount numeric(12,2) NOT NULL, PRIMARY KEY (invoice_id, position)) COLOCATE WITH invoices (invoice_id);
        BEGIN;
        INSERT INTO entries VALUES (1, 1, 'old', 10), (2, 1, NULL, 20);
        INSERT INTO invoices VALUES (1, 7, 'de'), (2, NULL, NULL);
        INSERT INTO accounts VALUES ('de', 7), ('fr', 7);
        INSERT INTO items VALUES ('old', 'new'), ('new', NULL);
        COMMIT""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    execute(connection, "DROP TABLE entries, invoices, accounts, items");
    connection.close();
  }

  @Test
  void routesChildrenToParentsOfEarlierBatches() throws SQLException {
    execute(connection, "INSERT INTO invoices VALUES (3, 7, 'fr')");
    execute(
        connection,
        "INSERT INTO entries VALUES (1, 2, 'new', 1), (2, 2, 'new', 2), (3, 1, 'new', 3)");

    assertThat(
            queryRows(
                connection,
                "SELECT country, sum(amount) FROM entries JOIN invoices USING (invoice_id) LEFT JOIN accounts USING (country, account_no) GROUP BY 1 ORDER BY 1"))
        .extracting(row -> row.get("country") + " " + row.get("sum"))
        .containsExactly("de 11.00", "fr 3.00", "null 22.00");
  }

  @Test
  void rejectsTheWholeBatchForOneBadRow() throws SQLException {
    assertRejected(
        "entries",
        "1,5,new,1\n1,1,new,1\n",
        "23505",
        "table \"entries\", line 2, columns \"invoice_id\", \"position\", value (1, 1)");
    assertRejected("entries", "1,5,new,1\n1,6,new,1\n1,5,new,1\n", "23505", "line 3");
    assertRejected(
        "invoices",
        "1,7,fr\n",
        "23505",
        "column \"invoice_id\", value (1)"); // The stored one is in another partition.
    assertRejected("invoices", "2,7,fr\n", "23505", "value (2)");
    assertRejected("accounts", "de,7\n", "23505", "value (de, 7)");
    assertRejected("items", "new,\n", "23505", "value (new)");
    assertRejected("invoices", "9,8,de\n", "23503", "not present in table \"accounts\"");
    assertRejected(
        "entries", "1,5,new,1\n9,1,new,1\n", "23503", "line 2, column \"invoice_id\", value (9)");
    assertRejected("entries", "1,5,none,1\n", "23503", "column \"sku\", value (none)");
    assertRejected("entries", "1,5,new,\n", "23502", "column \"amount\"");
    assertRejected(
        "entries", "1,5,new,1\n".repeat(200_000) + "1,6,new,1e11\n", "22003", "line 200001");

    assertThat(queryColumn(connection, "SELECT count(*) FROM entries")).containsExactly("2");
  }

  @Test
  void commitsABatchIdOnce() throws SQLException {
    String batch =
        "BEGIN; SET LOCAL cohash.batch_id = 'it''s'; INSERT INTO entries VALUES %s; COMMIT";
    execute(connection, batch.formatted("(1, 2, NULL, 1), (1, 3, NULL, 2)"));
    String loadVersion =
        queryRows(connection, "SELECT count(*) FROM entries").getFirst().get("_load_version");

    try (Statement statement = connection.createStatement()) {
      statement.execute(batch.formatted("(1, 3, NULL, 2), (1, 2, NULL, 1)"));
      assertThat(statement.getWarnings().getMessage())
          .contains("already committed at load version " + loadVersion);
    }
    assertSqlState("23505", () -> execute(connection, batch.formatted("(1, 4, NULL, 1)")))
        .hasMessageContaining("different rows");
    assertThat(queryRows(connection, "SELECT count(*) FROM entries").getFirst())
        .containsEntry("count", "4")
        .containsEntry("_load_version", loadVersion);
  }

  @Test
  void commitsOnlyOneOfTheBatchesThatRaceOnAKey() throws Exception {
    Callable<String> insertInvoice =
        () -> {
          try (Connection racer = cluster.openConnection()) {
            execute(
                racer,
                "INSERT INTO invoices VALUES (50, 7, '%s')"
                    .formatted(Thread.currentThread().threadId() % 2 == 0 ? "de" : "fr"));
            return "committed";
          } catch (SQLException e) {
            return e.getSQLState();
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      assertThat(executor.invokeAll(Collections.nCopies(8, insertInvoice)))
          .extracting(Future::resultNow)
          .containsOnlyOnce("committed")
          .containsOnly("committed", "23505");
    }
    assertThat(queryColumn(connection, "SELECT count(*) FROM invoices")).containsExactly("3");
  }

  @Test
  void skipsExistingKeysOnRequest() throws SQLException {
    execute(
        connection,
        "INSERT INTO entries VALUES (1, 1, NULL, 99), (1, 2, NULL, 5), (1, 2, NULL, 99) ON CONFLICT DO NOTHING");

    assertThat(queryColumn(connection, "SELECT sum(amount) FROM entries")).containsExactly("35.00");
  }

  @Test
  void findsKeyViolationsAcrossThePagesOfALargeBatch() throws SQLException, IOException {
    String rows =
        IntStream.range(2, 200_002)
            .mapToObj(position -> "1," + position + ",old,1\n")
            .collect(joining());
    assertRejected("entries", rows + "1,2,old,5\n", "23505", "line 200001");
    assertRejected("entries", rows + "1,1,old,5\n", "23505", "line 200001");
    assertRejected("entries", rows + "9,1,old,5\n", "23503", "line 200001");
    assertRejected("entries", rows + "2,2,absent,5\n", "23503", "line 200001");

    copyIn(
        connection,
        "COPY entries FROM STDIN (FORMAT csv, ON_CONFLICT nothing)",
        rows + rows.replace(",old,1", ",old,7"));
    assertThat(queryColumn(connection, "SELECT sum(amount) FROM entries"))
        .containsExactly("200030.00");
  }

  @Test
  void checksKeysBetweenThoseOfEarlierBatches() throws SQLException {
    execute(connection, "INSERT INTO invoices VALUES (100, 7, 'fr'), (101, 7, 'fr')");
    execute(connection, "INSERT INTO invoices VALUES (50, 7, 'fr')");

    assertRejected("invoices", "49,7,de\n50,7,de\n", "23505", "line 2");
    assertRejected("invoices", "101,7,de\n", "23505", "line 1");
    assertRejected("entries", "50,1,old,1\n51,1,old,1\n", "23503", "line 2");
  }

  @Test
  void keepsAPinnedVersionStable() throws SQLException {
    execute(
        connection,
        "SET cohash.load_version = "
            + queryRows(connection, "SELECT count(*) FROM entries")
                .getFirst()
                .get("_load_version"));
    execute(connection, "INSERT INTO entries VALUES (1, 2, NULL, 5)");

    assertThat(queryColumn(connection, "SELECT count(*) FROM entries")).containsExactly("2");
    execute(connection, "RESET cohash.load_version");
    assertThat(queryColumn(connection, "SELECT count(*) FROM entries")).containsExactly("3");
  }

  @Test
  void loadsOneHundredColumnsIntoEveryPartition() throws SQLException, IOException {
    List<Integer> columns = IntStream.range(1, 100).boxed().toList();
    execute(
        connection,
        "CREATE TABLE wide (id bigint PRIMARY KEY, %s) DISTRIBUTED BY (id)"
            .formatted(
                columns.stream().map("c%d numeric(12,2)"::formatted).collect(joining(", "))));
    for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
      copyIn(
          connection,
          "COPY wide FROM STDIN (FORMAT csv)",
          IntStream.range(batchIndex * 40_000, (batchIndex + 1) * 40_000)
              .mapToObj(
                  id ->
                      id
                          + columns.stream()
                              .map(column -> "," + (id + column) + ".25")
                              .collect(joining())
                          + "\n")
              .collect(joining()));
    }

    assertThat(queryRows(connection, "SELECT sum(c99 - c1) FROM wide").getFirst())
        .containsEntry("sum", "7840000.00")
        .containsEntry("_answer", "exact");
    execute(connection, "DROP TABLE wide");
  }

  private void assertRejected(
      String table, String csv, String expectedState, String expectedMessage) {
    assertSqlState(
            expectedState,
            () -> copyIn(connection, "COPY %s FROM STDIN (FORMAT csv)".formatted(table), csv))
        .hasMessageContaining(expectedMessage);
  }
}
