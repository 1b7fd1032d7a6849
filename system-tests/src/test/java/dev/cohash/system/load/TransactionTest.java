package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the statements of one transaction see, count and keep, in a schema without cascades. */
class TransactionTest {
  private static TestCluster cluster;
  private Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2, 8);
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
        SET cohash.answer_mode = exact;
        CREATE TABLE stage (id integer PRIMARY KEY, note text) DISTRIBUTED BY (id);
        CREATE TABLE final (id integer PRIMARY KEY, note text) DISTRIBUTED REPLICATED;
        CREATE VIEW staged AS SELECT * FROM stage;
        CREATE TABLE customers (customer_id integer PRIMARY KEY) DISTRIBUTED BY (customer_id);
        CREATE TABLE orders (order_id integer PRIMARY KEY, customer_id integer REFERENCES customers);
        CREATE TABLE lines (line_id integer PRIMARY KEY, order_id integer REFERENCES orders);
        CREATE TABLE returns (line_id integer REFERENCES lines ON DELETE CASCADE, reason text);
        INSERT INTO stage VALUES (1, 'old'), (2, 'old');
        INSERT INTO customers SELECT generate_series(1, 20);
        INSERT INTO orders VALUES (10, 1), (20, 2);
        INSERT INTO lines VALUES (100, 10), (101, 10), (200, 20);
        INSERT INTO returns VALUES (100, 'late'), (100, 'late'), (200, 'broken')""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    connection.close();
    try (Connection other = cluster.openConnection()) {
      execute(
          other,
          "DROP TABLE %s CASCADE"
              .formatted(String.join(", ", queryColumn(other, "SELECT tablename FROM pg_tables"))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM stage",
        "SELECT * FROM staged",
        "SELECT id, (SELECT note FROM stage WHERE stage.id = series.id) FROM generate_series(2, 3) series (id)",
        "SELECT id, 'new' FROM generate_series(0, 9) id WHERE id IN (SELECT id FROM staged WHERE note = 'new')",
        "SELECT * FROM copied"
      })
  void readsTheRowsThatItsTransactionWrote(String source) throws SQLException {
    String batch =
        """
        BEGIN; SET LOCAL cohash.batch_id = '%s';
        DELETE FROM stage; INSERT INTO stage VALUES (2, 'new'), (3, 'new');
        CREATE TEMP TABLE copied AS SELECT * FROM stage;
        INSERT INTO final %s; DROP TABLE copied; COMMIT"""
            .formatted(source.hashCode(), source);
    execute(connection, batch);
    execute(connection, batch);
    assertThat(readRows("final")).containsExactly("2 new", "3 new");
  }

  @Test
  void showsItsWritesOnlyToItsOwnSession() throws SQLException, IOException {
    execute(connection, "BEGIN");
    copyIn(connection, "COPY stage FROM STDIN (FORMAT csv, ON_CONFLICT update)", "2,new\n3,new\n");
    assertThat(readRows("stage")).containsExactly("1 old", "2 new", "3 new");
    assertThat(queryColumn(connection, "SELECT count(*) FROM staged")).containsExactly("3");
    try (Connection other = cluster.openConnection()) {
      assertThat(queryColumn(other, "SELECT count(*) FROM staged")).containsExactly("2");
    }
    execute(connection, "ROLLBACK");
    assertThat(readRows("stage")).containsExactly("1 old", "2 old");
  }

  @Test
  void changesARowThatAnEarlierStatementWrote() throws SQLException {
    String append =
        "INSERT INTO stage VALUES (1, 'x'), (3, 'x') ON CONFLICT (id) DO UPDATE SET note = stage.note || '+'";
    execute(
        connection,
        "BEGIN; INSERT INTO stage VALUES (3, 'new'), (4, 'new'); %s; %s".formatted(append, append));
    assertThat(countChangedRows("DELETE FROM stage WHERE id IN (2, 4)")).isEqualTo(2);
    assertThat(countChangedRows("DELETE FROM stage WHERE id IN (2, 4)")).isZero();
    execute(connection, "COMMIT");
    assertThat(readRows("stage")).containsExactly("1 old++", "3 new++");
    String replace =
        "INSERT INTO stage VALUES (1, '%s') ON CONFLICT (id) DO UPDATE SET note = excluded.note;";
    execute(connection, replace.formatted("first") + replace.formatted("second"));
    assertThat(readRows("stage")).containsExactly("1 second", "3 new++");
  }

  @Test
  void neverShowsTwoRowsWithOneKey() throws SQLException {
    execute(connection, "BEGIN; INSERT INTO stage VALUES (1, 'new'), (5, 'new')");
    assertThat(readRows("stage")).containsExactly("1 new", "2 old", "5 new");
    execute(connection, "INSERT INTO stage VALUES (5, 'again')");
    assertSqlState("23505", () -> readRows("stage"));
  }

  @Test
  void reportsTheDuplicateKeyOfARowThatALaterStatementDeletes() throws SQLException {
    for (String rows : List.of("(1, 'new')", "(5, 'new'), (5, 'new')")) {
      assertSqlState(
          "23505",
          () ->
              execute(
                  connection,
                  "INSERT INTO stage VALUES %s; DELETE FROM stage WHERE note = 'new'"
                      .formatted(rows)));
    }
    assertThat(readRows("stage")).containsExactly("1 old", "2 old");
  }

  @Test
  void hidesTheRowsToWhichItsDeletionCascades() throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE parcels (parcel_id integer PRIMARY KEY, id integer) COLOCATE WITH stage (id) ON DELETE CASCADE;
        CREATE TABLE scans (parcel_id integer, site text) COLOCATE WITH parcels (parcel_id) ON DELETE CASCADE;
        INSERT INTO parcels VALUES (10, 1), (20, 2), (30, NULL);
        INSERT INTO scans VALUES (10, 'a'), (20, 'b'), (30, 'c'), (NULL, 'd')""");
    execute(connection, "BEGIN; DELETE FROM stage WHERE id = 1");
    assertThat(readRows("parcels")).containsExactly("20 2", "30 null");
    assertThat(readRows("scans")).containsExactly("20 b", "30 c", "null d");
  }

  @Test
  void readsMoreWritesThanAQueryCanCarry() throws SQLException {
    execute(
        connection,
        "BEGIN; INSERT INTO stage SELECT 10 * a + b, 'new' FROM generate_series(1, 10001) a, generate_series(0, 9) b");
    assertThat(readRows("final")).isEmpty();
    assertThat(countChangedRows("INSERT INTO final SELECT * FROM staged WHERE id >= 10"))
        .isEqualTo(100_010);
    execute(connection, "COMMIT");
    assertThat(readRows("final")).hasSize(100_010);
  }

  @Test
  void countsOnlyTheRowsThatDoNothingInserts() throws SQLException, IOException {
    execute(
        connection, "BEGIN; DELETE FROM stage WHERE id = 2; INSERT INTO stage VALUES (3, 'first')");
    assertThat(
            countChangedRows(
                "INSERT INTO stage VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (4, 'e') ON CONFLICT DO NOTHING"))
        .isEqualTo(2);
    execute(connection, "INSERT INTO stage VALUES (5, 'first')");
    assertThat(
            copyIn(
                connection,
                "COPY stage FROM STDIN (FORMAT csv, ON_CONFLICT nothing)",
                "1,f\n4,g\n5,h\n6,i\n"))
        .isEqualTo(1);
    execute(connection, "COMMIT");
    assertThat(readRows("stage"))
        .containsExactly("1 old", "2 b", "3 first", "4 d", "5 first", "6 i");
    assertThat(countChangedRows("INSERT INTO orders VALUES (10, 999) ON CONFLICT DO NOTHING"))
        .isZero();
  }

  @Test
  void failsIfAConcurrentBatchInvalidatesTheCountOfDoNothing() throws SQLException {
    execute(connection, "BEGIN");
    assertThat(countChangedRows("INSERT INTO stage VALUES (3, 'late') ON CONFLICT DO NOTHING"))
        .isEqualTo(1);
    try (Connection other = cluster.openConnection()) {
      execute(other, "INSERT INTO stage VALUES (3, 'early')");
    }
    assertSqlState("40001", () -> execute(connection, "COMMIT"));
  }

  @Test
  void failsIfAConcurrentBatchDeletesTheRowThatDoNothingKept() throws SQLException {
    execute(connection, "BEGIN");
    assertThat(
            countChangedRows(
                "INSERT INTO stage VALUES (1, 'skipped'), (3, 'new') ON CONFLICT DO NOTHING"))
        .isEqualTo(1);
    try (Connection other = cluster.openConnection()) {
      execute(other, "DELETE FROM stage WHERE id = 1");
    }
    assertSqlState("40001", () -> execute(connection, "COMMIT"));

    execute(
        connection,
        "BEGIN; INSERT INTO stage VALUES (2, 'skipped'), (3, 'new') ON CONFLICT DO NOTHING; DELETE FROM stage WHERE id = 2; COMMIT");
    assertThat(readRows("stage")).containsExactly("3 new");
  }

  @Test
  void cascadesOnlyWhereATableDeclaresIt() throws SQLException {
    for (String sql :
        List.of(
            "DELETE FROM orders WHERE order_id = 10; INSERT INTO orders VALUES (10, 2)",
            "DELETE FROM customers WHERE customer_id = 1",
            "DELETE FROM orders WHERE order_id = 10; DELETE FROM customers WHERE customer_id = 1")) {
      assertSqlState("23503", () -> execute(connection, sql));
    }
    execute(
        connection,
        "DELETE FROM lines WHERE order_id = 10; DELETE FROM orders WHERE order_id = 10; DELETE FROM customers WHERE customer_id <> 2");
    assertThat(readRows("returns")).containsExactly("200 broken");
    assertThat(readRows("orders")).containsExactly("20 2");
    assertThat(
            queryColumn(
                connection,
                "SELECT concat(constraint_name, ' ', delete_rule) FROM information_schema.referential_constraints ORDER BY 1"))
        .containsExactly(
            "lines_order_id_fkey NO ACTION",
            "orders_customer_id_fkey NO ACTION",
            "returns_line_id_fkey CASCADE");
  }

  @Test
  void movesAndDeletesRowsWithMoreDescendantsThanANodeReturnsAtOnce() throws SQLException {
    execute(
        connection,
        """
        INSERT INTO orders SELECT generate_series(1001, 1100), 3;
        INSERT INTO lines SELECT 1000 * a + b, a FROM generate_series(1001, 1100) a, generate_series(1, 700) b""");
    execute(
        connection,
        "INSERT INTO orders SELECT order_id, 4 + order_id % 16 FROM orders ON CONFLICT (order_id) DO UPDATE SET customer_id = excluded.customer_id");
    assertThat(
            queryColumn(
                connection,
                "SELECT count(*) FROM lines JOIN orders USING (order_id) WHERE customer_id = 4 + order_id % 16"))
        .containsExactly("70003");
    assertThat(
            queryColumn(
                connection,
                "SELECT concat(customer_id, ' ', reason) FROM returns JOIN lines USING (line_id) JOIN orders USING (order_id) ORDER BY 1"))
        .containsExactly("14 late", "14 late", "8 broken");
    execute(
        connection,
        "DELETE FROM lines WHERE order_id > 1000; DELETE FROM orders WHERE order_id > 1000");
    assertThat(readRows("lines")).hasSize(3);
  }

  @Test
  void updatesRowsInOrder() throws SQLException {
    execute(connection, "BEGIN");
    assertThat(countChangedRows("UPDATE stage SET note = note || id")).isEqualTo(2);
    assertThat(countChangedRows("UPDATE stage s SET note = s.note || '+' WHERE note = 'old2'"))
        .isEqualTo(1);
    assertThat(
            countChangedRows(
                "UPDATE orders SET customer_id = 7 FROM lines WHERE lines.order_id = orders.order_id AND line_id < 200"))
        .isEqualTo(1);
    execute(connection, "COMMIT");
    assertThat(readRows("stage")).containsExactly("1 old1", "2 old2+");
    assertThat(readRows("lines JOIN orders USING (order_id)"))
        .containsExactly("10 100 7", "10 101 7", "20 200 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "21000 | UPDATE orders SET customer_id = line_id - 99 FROM lines WHERE lines.order_id = orders.order_id AND line_id < 200",
        "23503 | UPDATE orders SET customer_id = 99",
        "0A000 | UPDATE orders SET order_id = 11",
        "42803 | UPDATE orders SET customer_id = max(customer_id)",
        "42703 | UPDATE orders SET absent = 1",
        "0A000 | ALTER TABLE orders DROP COLUMN customer_id",
        "42P07 | ALTER TABLE stage RENAME TO stage",
        "2BP01 | ALTER TABLE stage DROP note",
        "42P07 | ALTER TABLE orders RENAME TO staged",
        "42701 | ALTER TABLE orders RENAME customer_id TO order_id",
        "2BP01 | DROP TABLE customers CASCADE",
        "22012 | CREATE TABLE other AS SELECT 1 / (order_id - 10) FROM orders",
        "23503 | CREATE TABLE other AS SELECT 99 AS order_id COLOCATE WITH orders (order_id)"
      })
  void rejectsAChangeAndKeepsEverything(String expectedState, String sql) throws SQLException {
    assertSqlState(expectedState, () -> execute(connection, sql));
    assertThat(readRows("orders")).containsExactly("10 1", "20 2");
    assertThat(readRows("pg_tables")).hasSize(6);
  }

  @Test
  void keepsADroppedTableUntilTheTransactionCommits() throws SQLException {
    String replacement =
        """
        BEGIN; DROP TABLE stage CASCADE; CREATE TABLE stage (id integer PRIMARY KEY);
        CREATE VIEW staged AS SELECT -id FROM stage; INSERT INTO stage VALUES (5), (%d)""";
    execute(connection, replacement.formatted(6));
    assertThat(readRows("staged")).containsExactly("-5", "-6");
    execute(connection, "ROLLBACK");
    assertSqlState("23505", () -> execute(connection, replacement.formatted(5) + "; COMMIT"));
    assertThat(readRows("staged")).containsExactly("1 old", "2 old");
    execute(connection, replacement.formatted(7) + "; COMMIT");
    assertThat(readRows("staged")).containsExactly("-5", "-7");
    assertThat(readRows("pg_tables")).hasSize(6);
  }

  @Test
  void createsATableFromAnExactAnswer() throws SQLException {
    String create =
        "CREATE TABLE IF NOT EXISTS totals (order_id) AS SELECT order_id, count(*), avg(line_id), sum(line_id * 0.5) FROM lines GROUP BY 1";
    assertThat(countChangedRows(create + " COLOCATE WITH orders (order_id)")).isEqualTo(2);
    execute(
        connection,
        create
            + "; CREATE TABLE copied AS SELECT * FROM totals DISTRIBUTED REPLICATED; CREATE TABLE spread AS TABLE totals");
    for (String tableName : List.of("totals", "copied", "spread")) {
      assertThat(readRows(tableName))
          .containsExactly("10 2 100.5000000000000000 100.5", "20 1 200.0000000000000000 100.0");
      assertThat(
              queryColumn(
                  connection, "SELECT sum(avg * sum) FROM %s WHERE avg > 150".formatted(tableName)))
          .containsExactly("20000.00000000000000000");
    }
    execute(connection, "SET cohash.answer_mode = best_effort; SET cohash.sample_percent = 20");
    assertThat(countChangedRows("CREATE TABLE everyone AS SELECT * FROM customers")).isEqualTo(20);
  }

  @Test
  void renamesAndDropsTablesAndColumns() throws SQLException, IOException {
    execute(
        connection,
        """
        CREATE TABLE prices (note text NOT NULL, id integer PRIMARY KEY, price integer, final_id integer REFERENCES final);
        INSERT INTO prices VALUES ('secret', 1, 10, NULL);
        ALTER TABLE prices DROP COLUMN note; ALTER TABLE prices DROP IF EXISTS note; ALTER TABLE prices DROP final_id;
        ALTER TABLE prices RENAME price TO amount; ALTER TABLE prices RENAME TO offers;
        ALTER TABLE IF EXISTS prices RENAME TO absent""");
    assertSqlState("42P01", () -> readRows("prices"));
    assertSqlState("42703", () -> execute(connection, "SELECT note FROM offers"));
    execute(connection, "INSERT INTO offers VALUES (2, 20); UPDATE offers SET amount = amount + 1");
    copyIn(connection, "COPY offers FROM STDIN (FORMAT csv, ON_CONFLICT update)", "3,30\n");
    execute(
        connection,
        "ALTER TABLE offers ADD note text; CREATE VIEW offered AS SELECT * FROM offers");
    assertThat(readRows("offered")).containsExactly("1 11 null", "2 21 null", "3 30 null");
    assertThat(
            queryColumn(
                connection,
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'offers' ORDER BY ordinal_position"))
        .containsExactly("id", "amount", "note");
  }

  @Test
  void fillsOmittedColumnsWithTheirDefaults() throws SQLException, IOException {
    execute(
        connection,
        "CREATE TABLE offers (id integer PRIMARY KEY, status text DEFAULT 'op' || 'en' NOT NULL, rank integer DEFAULT -1, created timestamptz NOT NULL DEFAULT now())");
    for (int sendCount = 0; sendCount < 2; sendCount++) {
      execute(
          connection,
          "BEGIN; SET LOCAL cohash.batch_id = 'defaults'; INSERT INTO offers VALUES (1, 'sold', NULL), (2, DEFAULT, 2)");
      copyIn(connection, "COPY offers (id) FROM STDIN", "3\n");
      execute(connection, "COMMIT");
    }
    execute(
        connection,
        """
        ALTER TABLE offers ALTER status SET DEFAULT 'new'; ALTER TABLE offers ALTER COLUMN rank DROP DEFAULT;
        INSERT INTO offers (id) VALUES (3), (4) ON CONFLICT (id) DO UPDATE SET status = excluded.status || '!';
        UPDATE offers SET status = DEFAULT WHERE id = 1""");
    assertThat(readRows("(SELECT id, status, rank FROM offers WHERE created <= now())"))
        .containsExactly("1 new null", "2 open 2", "3 new! -1", "4 new null");
    assertThat(
            queryColumn(
                connection, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum"))
        .containsExactly("'new'", "now()");
  }

  @Test
  void replacesAllRowsInOneRepeatableBatch() throws SQLException {
    assertSqlState("0A000", () -> execute(connection, "TRUNCATE orders, lines"));
    execute(connection, "BEGIN; TRUNCATE stage");
    assertThat(readRows("staged")).isEmpty();
    execute(
        connection,
        "ROLLBACK; INSERT INTO final VALUES (1, 'old'); DELETE FROM stage WHERE id = 1");
    String version =
        queryColumn(
                connection,
                "SELECT load_version FROM cohash.batches ORDER BY started_at DESC NULLS LAST LIMIT 1")
            .getFirst();
    for (int sendCount = 0; sendCount < 2; sendCount++) {
      execute(
          connection,
          """
          BEGIN; SET LOCAL cohash.batch_id = 'truncate'; INSERT INTO stage VALUES (9, 'lost');
          TRUNCATE TABLE stage, final, lines CASCADE;
          INSERT INTO stage VALUES (2, 'new'), (9, 'new') ON CONFLICT DO NOTHING; INSERT INTO final TABLE stage;
          UPDATE orders SET customer_id = 5 WHERE order_id = 10; INSERT INTO lines VALUES (200, 10); COMMIT""");
    }
    assertThat(readRows("stage JOIN final USING (id, note)")).containsExactly("2 new", "9 new");
    assertThat(readRows("lines JOIN orders USING (order_id)")).containsExactly("10 200 5");
    assertThat(readRows("returns")).isEmpty();
    assertThat(queryColumn(connection, "SELECT sum(row_count) FROM cohash.partitions"))
        .containsExactly("25");
    execute(connection, "SET cohash.load_version = " + version);
    assertThat(readRows("stage")).containsExactly("2 old");
  }

  @Test
  void doesNotRestoreARowThatWasTruncatedAfterItWasRead() throws SQLException {
    execute(connection, "BEGIN; UPDATE stage SET note = 'new'");
    try (Connection other = cluster.openConnection()) {
      execute(other, "TRUNCATE stage");
    }
    assertSqlState("40001", () -> execute(connection, "COMMIT"));
    assertThat(readRows("stage")).isEmpty();
  }

  @Test
  void movesAndTruncatesTheChildrenOfASplitKey() throws SQLException {
    String load =
        "INSERT INTO sellers VALUES ('a'), ('b'); INSERT INTO sales SELECT 's' || n, 'a' FROM generate_series(1, 50) n";
    String query = "(SELECT seller, count(*) FROM sales JOIN sellers USING (seller) GROUP BY 1)";
    execute(
        connection,
        """
        CREATE TABLE sellers (seller text PRIMARY KEY) DISTRIBUTED BY (seller) WITH (split_threshold = 20);
        CREATE TABLE sales (sale text PRIMARY KEY, seller text REFERENCES sellers)""");
    for (int round = 0; round < 2; round++) {
      execute(connection, load);
      assertThat(readRows("cohash.split_keys")).hasSize(1);
      execute(connection, "UPDATE sales SET seller = 'b' WHERE sale < 's2'");
      execute(connection, "UPDATE sales SET seller = 'a' WHERE sale = 's1'");
      assertThat(readRows(query)).containsExactly("a 40", "b 10");
      execute(connection, "TRUNCATE sellers CASCADE");
      assertThat(readRows("cohash.split_keys")).isEmpty();
      assertThat(readRows("sellers")).isEmpty();
    }
  }

  private int countChangedRows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  private List<String> readRows(String tableName) throws SQLException {
    return queryRows(connection, "SELECT * FROM " + tableName).stream()
        .map(row -> String.join(" ", row.values()))
        .sorted()
        .toList();
  }
}
