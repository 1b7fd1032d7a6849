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
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's rows, schema changes and checks take effect together or not at all. */
class AtomicCommitTest {
  private static final String CREATE_ORDERS =
      "CREATE TABLE orders (order_id integer PRIMARY KEY, id integer) COLOCATE WITH customers (id)";

  private static TestCluster cluster;
  private Connection connection;
  private Connection other;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2, 4);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    connection = cluster.openConnection();
    other = cluster.openConnection();
    for (Connection session : List.of(connection, other)) {
      execute(session, "SET cohash.answer_mode = exact; SET cohash.deadline = '1min'");
    }
    execute(
        other,
        """
        CREATE TABLE stage (id integer PRIMARY KEY, note text) DISTRIBUTED BY (id);
        CREATE TABLE customers (id integer PRIMARY KEY) DISTRIBUTED BY (id); %s;
        INSERT INTO stage VALUES (1, 'old'); INSERT INTO customers VALUES (1), (2)"""
            .formatted(CREATE_ORDERS));
  }

  @AfterEach
  void dropTables() throws SQLException {
    connection.close();
    execute(other, "DROP TABLE %s CASCADE".formatted(String.join(", ", listTables())));
    other.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "2BP01 | DROP TABLE stage | CREATE VIEW staged AS TABLE stage",
        "2BP01 | DROP TABLE orders; DROP TABLE stage CASCADE | CREATE TABLE notes AS SELECT 1 AS id COLOCATE WITH stage (id)",
        "40001 | DROP TABLE stage | INSERT INTO stage VALUES (2, 'new')",
        "40001 | TRUNCATE stage | UPDATE stage SET note = 'new'",
        "40001 | DROP TABLE IF EXISTS stage | DROP TABLE stage; CREATE TABLE stage (id integer)",
        "40001 | DROP TABLE stage | ALTER TABLE stage RENAME TO kept",
        "40001 | CREATE VIEW notes AS SELECT note FROM stage | ALTER TABLE stage DROP note",
        "40001 | ALTER TABLE stage ADD a integer; UPDATE stage SET a = 1 | ALTER TABLE stage ADD b text",
        "40001 | CREATE TABLE IF NOT EXISTS t (a integer); INSERT INTO t VALUES (1) | CREATE TABLE t (b text)",
        "40001 | TRUNCATE stage | DROP TABLE stage; CREATE TABLE stage (id integer)",
        "40001 | TRUNCATE stage | ALTER TABLE stage RENAME TO kept",
        "40001 | INSERT INTO stage VALUES (2, 'new') | ALTER TABLE stage DROP note",
        "40001 | ALTER TABLE stage DROP note | ALTER TABLE stage RENAME note TO kept",
        "40001 | CREATE TABLE IF NOT EXISTS t (a integer); TRUNCATE t | CREATE TABLE t (a integer)",
        "40001 | ALTER TABLE stage RENAME TO kept; CREATE TABLE stage AS TABLE kept | INSERT INTO stage VALUES (2, 'new')",
        "40001 | CREATE TABLE t AS TABLE stage; ALTER TABLE stage RENAME TO kept | INSERT INTO stage VALUES (2, 'new')",
        "40001 | ALTER TABLE stage RENAME TO kept; TABLE kept | INSERT INTO stage VALUES (2, 'new')",
        "40001 | ALTER TABLE stage RENAME note TO kept; ALTER TABLE stage ADD note text; UPDATE stage SET note = kept | INSERT INTO stage VALUES (2, 'new')",
        "40001 | ALTER TABLE stage ALTER note SET DEFAULT 'none'; UPDATE stage SET note = 'none' WHERE note IS NULL | INSERT INTO stage VALUES (2)",
        "40001 | CREATE TABLE t AS TABLE stage; DROP TABLE IF EXISTS stage | DROP TABLE stage",
        "40001 | TABLE stage; DROP TABLE IF EXISTS stage | DROP TABLE stage",
        "40001 | INSERT INTO stage SELECT id + 10, note FROM stage | TRUNCATE stage",
        "40001 | TABLE stage; INSERT INTO stage VALUES (1, 'older') ON CONFLICT (id) DO UPDATE SET note = excluded.note | TRUNCATE stage; INSERT INTO stage VALUES (1, 'new')",
        "40001 | TABLE stage; ALTER TABLE stage DROP note | TRUNCATE stage; INSERT INTO stage VALUES (1, 'new')",
        "42P07 | CREATE TABLE t (a integer) | CREATE TABLE t (b text)"
      })
  void storesNothingIfAConcurrentTransactionInvalidatesAChange(
      String expectedState, String change, String concurrentChange) throws SQLException {
    execute(
        connection,
        "BEGIN; CREATE TABLE archive AS TABLE customers; DELETE FROM customers; " + change);
    execute(other, concurrentChange);
    List<String> expectedTables = listTables();

    assertSqlState(expectedState, () -> execute(connection, "COMMIT"));
    assertThat(listTables()).isEqualTo(expectedTables).doesNotContain("archive");
    assertThat(readRows(other, "customers")).containsExactly("1", "2");
  }

  @Test
  void keepsATableThatAppearsAfterDropIfExistsSkippedItsName() throws SQLException {
    execute(connection, "BEGIN; DROP TABLE IF EXISTS stage, late");
    execute(other, "CREATE TABLE late (id integer)");
    execute(connection, "COMMIT");

    assertThat(listTables()).containsExactly("customers", "late", "orders");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE stage; ALTER TABLE stage RENAME note TO kept",
        "ALTER TABLE stage ADD copied text; UPDATE stage SET copied = note"
      })
  void altersATableBesideAnInsertionThatHasASerialOrder(String change) throws SQLException {
    execute(connection, "BEGIN; " + change);
    execute(other, "INSERT INTO stage VALUES (2, 'new')");
    execute(connection, "COMMIT");

    assertThat(readRows(other, "stage")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM %s WHERE id > 1", "UPDATE stage SET note = '%s'"})
  void refusesToChangeATableThatWasWrittenAfterThePinnedVersion(String template)
      throws SQLException {
    execute(
        connection,
        "SET cohash.load_version = "
            + queryColumn(other, "SELECT max(load_version) FROM cohash.batches").getFirst());
    execute(other, "INSERT INTO stage VALUES (1000, 'new')");

    assertSqlState("22023", () -> execute(connection, template.formatted("stage")));
    execute(connection, "DELETE FROM customers; CREATE TABLE report AS TABLE stage");
    assertThat(readRows(other, "report")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO stage VALUES (2, %s)",
        "UPDATE stage SET note = %s",
        "INSERT INTO stage VALUES (1, '') ON CONFLICT (id) DO UPDATE SET note = %s",
        "CREATE TABLE notes AS SELECT %s AS note FROM stage"
      })
  void refusesAValueThatCopyCouldNotLoad(String template) throws SQLException {
    String longestValue = "repeat('é', 1048576)";

    assertSqlState(
        "54000", () -> execute(connection, template.formatted(longestValue + " || 'x'")));
    execute(connection, template.formatted(longestValue));
  }

  @Test
  void truncatesBesideWritesToOtherTables() throws SQLException {
    execute(connection, "BEGIN; TRUNCATE stage");
    execute(other, "INSERT INTO customers VALUES (3)");
    execute(connection, "COMMIT");

    assertThat(readRows(other, "stage")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "SET LOCAL cohash.check_only = on; COMMIT"})
  void undoesNewTablesColumnsViewsAndRoles(String end) throws SQLException {
    execute(
        connection,
        """
        BEGIN; CREATE TABLE t (id integer); ALTER TABLE stage ADD extra integer;
        CREATE VIEW staged AS TABLE stage; CREATE ROLE guest; ALTER ROLE guest ACCESS loader""");
    assertThat(readRows(connection, "staged")).containsExactly("1 old null");
    assertThat(listTables()).containsExactly("customers", "orders", "stage");
    execute(connection, end);

    assertThat(listTables()).containsExactly("customers", "orders", "stage");
    assertThat(readRows(connection, "stage")).containsExactly("1 old");
    assertSqlState("42P01", () -> readRows(connection, "staged"));
    assertSqlState("42704", () -> execute(connection, "DROP ROLE guest"));
  }

  @Test
  void rollsSchemaChangesBackToASavepoint() throws SQLException {
    execute(connection, "BEGIN; CREATE TABLE kept (code integer NOT NULL); SAVEPOINT s");
    assertSqlState(
        "23502", () -> execute(connection, "DROP TABLE stage; INSERT INTO kept VALUES (NULL)"));
    execute(connection, "ROLLBACK TO s; INSERT INTO kept VALUES (1); COMMIT");

    assertThat(readRows(other, "kept, stage")).containsExactly("1 1 old");
  }

  @Test
  void failsTheCommitAfterARefusedRollbackToASavepoint() throws SQLException {
    execute(connection, "BEGIN; DELETE FROM stage; SAVEPOINT s; INSERT INTO customers VALUES (3)");
    assertSqlState("0A000", () -> execute(connection, "ROLLBACK TO s"));
    assertSqlState("25P02", () -> execute(connection, "COMMIT"));

    execute(connection, "BEGIN;" + "SAVEPOINT s;".repeat(1_000) + "DELETE FROM stage");
    assertSqlState("54000", () -> execute(connection, "SAVEPOINT s"));
    assertSqlState("3B001", () -> execute(connection, "ROLLBACK TO s"));
    assertSqlState("25P02", () -> execute(connection, "COMMIT"));
    assertThat(readRows(connection, "stage")).containsExactly("1 old");
  }

  @Test
  void writesRowsBeforeAndAfterItsOwnAddColumn() throws SQLException {
    execute(
        connection,
        """
        BEGIN; DELETE FROM stage WHERE id = 1; INSERT INTO stage VALUES (2, 'a'), (3, 'b');
        ALTER TABLE stage DROP note; ALTER TABLE stage ADD note integer;
        UPDATE stage SET note = 7 WHERE id = 3; INSERT INTO stage VALUES (4, 8); COMMIT""");

    assertThat(readRows(other, "stage")).containsExactly("2 null", "3 7", "4 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE customers", "DELETE FROM customers"})
  void replacesAChildAndTheRowsOfItsParent(String removal) throws SQLException {
    execute(other, "INSERT INTO orders VALUES (10, 1), (11, 2)");
    execute(
        connection,
        """
        BEGIN; DELETE FROM orders WHERE id = 1; INSERT INTO orders VALUES (12, 1); DROP TABLE orders; %s; %s;
        INSERT INTO customers VALUES (3); INSERT INTO orders VALUES (30, 3); COMMIT"""
            .formatted(removal, CREATE_ORDERS));

    assertThat(readRows(other, "customers LEFT JOIN orders USING (id)")).containsExactly("3 30");
    assertThat(queryColumn(other, "SELECT sum(row_count) FROM cohash.partitions"))
        .containsExactly("3");
  }

  @Test
  void refusesToCascadeToAChildWithUncommittedRows() {
    assertSqlState(
        "2BP01",
        () ->
            execute(connection, "INSERT INTO orders VALUES (10, 1); DROP TABLE customers CASCADE"));
  }

  @Test
  void checksTheLevelThatTheSchemaChangesNeeded() throws SQLException {
    execute(other, "CREATE ROLE contractor PASSWORD 'secret' ACCESS admin");
    try (Connection session =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/cohash"
                .formatted(URI.create(cluster.getSqlUrl()).getPort()),
            "contractor",
            "secret")) {
      execute(session, "BEGIN; DELETE FROM customers; DROP TABLE stage");
      execute(other, "ALTER ROLE contractor ACCESS loader");
      assertSqlState("42501", () -> execute(session, "COMMIT"));
    }

    assertThat(readRows(other, "customers, stage")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1; SET transaction_read_only = off",
        "SELECT 1; RESET transaction_read_only",
        "SELECT set_config('transaction_read_only', 'off', true)",
        "SELECT 1; BEGIN READ WRITE",
        "SAVEPOINT s; SET TRANSACTION READ WRITE"
      })
  void keepsATransactionReadOnly(String sql) {
    assertSqlState("25001", () -> execute(connection, "BEGIN READ ONLY; " + sql));
  }

  @Test
  void failsASkippedInsertionWhoseRowWasThenDeleted() throws SQLException {
    execute(connection, "BEGIN; INSERT INTO stage VALUES (1, 'new') ON CONFLICT DO NOTHING");
    execute(other, "DELETE FROM stage");

    assertSqlState("40001", () -> execute(connection, "COMMIT"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM stage; PURGE DELETED ROWS",
        "CREATE TABLE t (id integer); BACKUP TO '/nonexistent'"
      })
  void refusesMaintenanceThatWouldMissItsOwnWrites(String sql) {
    assertSqlState("25001", () -> execute(connection, sql));
  }

  @Test
  void updatesManyHashedKeysBesideAnInsertionOfOthers() throws SQLException {
    execute(
        other,
        "CREATE TABLE tags (tag text PRIMARY KEY, rank integer); INSERT INTO tags SELECT 'old' || n FROM generate_series(1, 50000) n");
    execute(connection, "BEGIN; UPDATE tags SET rank = 1");
    execute(other, "INSERT INTO tags SELECT 'new' || n FROM generate_series(1, 100) n");
    execute(connection, "COMMIT; BEGIN; UPDATE tags SET rank = rank + 1");
    execute(other, "UPDATE tags SET rank = 0 WHERE tag = 'old7'");

    assertSqlState("40001", () -> execute(connection, "COMMIT"));
    assertThat(queryColumn(other, "SELECT sum(rank) FROM tags")).containsExactly("49999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE stage; CREATE TABLE stage (id integer)",
        "ALTER TABLE stage RENAME TO previous; CREATE TABLE stage AS SELECT 2 AS id",
        "ALTER TABLE stage ADD copied text; UPDATE stage SET copied = note; ALTER TABLE stage DROP note; ALTER TABLE stage RENAME copied TO note",
        "ALTER TABLE stage RENAME id TO t; ALTER TABLE stage RENAME note TO id; ALTER TABLE stage RENAME t TO note"
      })
  void refusesAReplacedTableAtAnEarlierVersion(String replacement) throws SQLException {
    execute(
        connection,
        "SET cohash.load_version = "
            + queryColumn(other, "SELECT max(load_version) FROM cohash.batches").getFirst());
    execute(other, replacement);

    assertThat(readRows(connection, "customers")).hasSize(2);
    assertSqlState(
        "22023",
        () -> readRows(connection, "customers WHERE id IN (SELECT id::integer FROM stage)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "true | INSERT INTO parcels VALUES ('new', 1)",
        "true | UPDATE parcels SET id = 1",
        "true | INSERT INTO scans VALUES ('first')",
        "false | INSERT INTO parcels VALUES ('new', 2); INSERT INTO scans VALUES ('new'), ('second')"
      })
  void neverCascadesToARowThatWasWrittenAfterTheDelete(boolean expectsConflict, String write)
      throws SQLException {
    execute(
        other,
        """
        CREATE TABLE parcels (code text PRIMARY KEY, id bigint) COLOCATE WITH customers (id) ON DELETE CASCADE;
        CREATE TABLE scans (code varchar(9)) COLOCATE WITH parcels (code) ON DELETE CASCADE;
        INSERT INTO parcels VALUES ('first', 1), ('second', 2)""");
    execute(connection, "BEGIN; DELETE FROM customers WHERE id = 1");
    execute(other, write);

    if (expectsConflict) {
      assertSqlState("40001", () -> execute(connection, "COMMIT"));
    } else {
      execute(connection, "COMMIT");
    }
    assertThat(readRows(other, "customers")).hasSize(expectsConflict ? 2 : 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE stage RENAME TO previous | DROP TABLE previous",
        "CREATE TABLE archive AS TABLE stage | TRUNCATE stage",
        "ALTER TABLE stage ADD copied text; UPDATE stage SET copied = note | ALTER TABLE stage DROP note"
      })
  void keepsARowThatWasWrittenBetweenACopyAndARemoval(String copy, String removal)
      throws SQLException {
    execute(connection, "BEGIN; " + copy);
    execute(other, "INSERT INTO stage VALUES (2, 'new')");

    assertSqlState("40001", () -> execute(connection, removal + "; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("1 old", "2 new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE TABLE archive AS TABLE stage | TRUNCATE stage",
        "CREATE TABLE archive AS TABLE stage | DROP TABLE stage",
        "CREATE TABLE archive AS TABLE stage | ALTER TABLE stage RENAME TO previous",
        "TABLE stage | DELETE FROM stage",
        "TABLE stage | UPDATE stage SET note = NULL",
        "TABLE stage | ALTER TABLE stage DROP note"
      })
  void keepsATableThatReplacedOneThatWasRead(String read, String write) throws SQLException {
    execute(other, "CREATE TABLE next (id integer PRIMARY KEY, note text)");
    execute(other, "INSERT INTO next VALUES (2, 'new')");
    execute(connection, "BEGIN; " + read);
    execute(other, "DROP TABLE stage; ALTER TABLE next RENAME TO stage");

    assertSqlState("40001", () -> execute(connection, write + "; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("2 new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM stage",
        "TRUNCATE stage",
        "DROP TABLE stage",
        "UPDATE stage SET note = 'copied'",
        "ALTER TABLE stage DROP note",
        "INSERT INTO stage VALUES (2, 'old') ON CONFLICT (id) DO UPDATE SET note = excluded.note"
      })
  void keepsRowsThatWereReloadedAfterARead(String removal) throws SQLException {
    execute(connection, "BEGIN; TABLE stage");
    execute(other, "TRUNCATE stage; INSERT INTO stage VALUES (2, 'new')");

    assertSqlState("40001", () -> execute(connection, removal + "; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("2 new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE note_view", "DECLARE note_cursor CURSOR FOR TABLE notes"})
  void keepsReloadedRowsFromACascadingDeletion(String read) throws SQLException {
    execute(
        other,
        """
        CREATE TABLE notes (id integer PRIMARY KEY, stage_id integer REFERENCES stage ON DELETE CASCADE);
        CREATE VIEW note_view AS TABLE notes;
        INSERT INTO stage VALUES (7, 'parent')
        """);
    execute(connection, "BEGIN; " + read);
    execute(other, "TRUNCATE notes; INSERT INTO notes VALUES (2, 7)");

    assertSqlState("40001", () -> execute(connection, "DELETE FROM stage; COMMIT"));
    assertThat(readRows(other, "notes")).containsExactly("2 7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM stage",
        "TRUNCATE stage",
        "DROP TABLE stage",
        "ALTER TABLE stage RENAME TO old_stage; ALTER TABLE new_stage RENAME TO stage",
        "ALTER TABLE stage ADD code text; DROP TABLE stage",
        "ALTER TABLE stage RENAME TO old_stage; DROP TABLE old_stage"
      })
  void keepsAColumnThatWasAddedDuringARebuild(String removal) throws SQLException {
    execute(connection, "BEGIN; CREATE TABLE new_stage AS SELECT * FROM stage");
    execute(other, "ALTER TABLE stage ADD region text");

    assertSqlState("40001", () -> execute(connection, removal + "; COMMIT"));
    execute(other, "SELECT region FROM stage");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM stage", "TRUNCATE stage"})
  void keepsTheValuesOfAColumnThatWasAddedAfterAnExport(String removal) throws SQLException {
    execute(connection, "BEGIN; TABLE stage");
    execute(other, "ALTER TABLE stage ADD region text; UPDATE stage SET region = 'north'");

    assertSqlState("40001", () -> execute(connection, removal + "; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("1 old north");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE staged", "DELETE FROM staged", "DROP TABLE staged"})
  void keepsATableThatReplacedAViewAfterItsRead(String removal) throws SQLException {
    execute(other, "CREATE VIEW staged AS TABLE stage");
    execute(connection, "BEGIN; CREATE TABLE archive AS TABLE staged");
    execute(
        other,
        "DROP VIEW staged; CREATE TABLE staged (id integer PRIMARY KEY); INSERT INTO staged VALUES (7)");

    assertSqlState("40001", () -> execute(connection, removal + "; COMMIT"));
    assertThat(readRows(other, "staged")).containsExactly("7");
  }

  @Test
  void refusesToSkipTheDropOfATableThatItHasCopied() throws SQLException {
    execute(connection, "BEGIN; CREATE TABLE archive AS TABLE stage");
    execute(other, "DROP TABLE stage");

    assertSqlState("40001", () -> execute(connection, "DROP TABLE IF EXISTS stage; COMMIT"));
  }

  @Test
  void addsAColumnBesideAnotherButNotToARenamedTable() throws SQLException {
    execute(connection, "BEGIN; ALTER TABLE stage ADD region text");
    execute(other, "ALTER TABLE stage ADD code text");
    execute(connection, "COMMIT; BEGIN; ALTER TABLE stage ADD country text");
    execute(other, "ALTER TABLE stage RENAME TO old_stage");

    assertSqlState("40001", () -> execute(connection, "COMMIT"));
  }

  @Test
  void replacesAViewThatItHasReadWithATable() throws SQLException {
    execute(other, "CREATE VIEW staged AS TABLE stage");
    execute(
        connection,
        """
        BEGIN; CREATE TABLE next AS TABLE staged; DROP VIEW staged;
        ALTER TABLE next RENAME TO staged; INSERT INTO staged VALUES (2, 'new'); COMMIT""");

    assertThat(readRows(other, "staged")).containsExactly("1 old", "2 new");
  }

  @Test
  void keepsAReplacementTableFromACascadingDeletion() throws SQLException {
    String createNotes = "CREATE TABLE notes (id integer REFERENCES stage ON DELETE CASCADE)";
    execute(other, createNotes);
    execute(connection, "BEGIN; TABLE notes");
    execute(other, "DROP TABLE notes; %s; INSERT INTO notes VALUES (1)".formatted(createNotes));

    assertSqlState("40001", () -> execute(connection, "DELETE FROM stage; COMMIT"));
    assertThat(readRows(other, "notes")).containsExactly("1");
  }

  @Test
  void deletesRowsAfterAConcurrentDeletionOfOthers() throws SQLException {
    execute(other, "TRUNCATE stage; INSERT INTO stage VALUES (1, 'a'), (2, 'b')");
    execute(connection, "BEGIN; TABLE stage");
    execute(other, "DELETE FROM stage WHERE id = 1");
    execute(connection, "DELETE FROM stage WHERE id = 2; COMMIT");

    assertThat(readRows(other, "stage")).isEmpty();
  }

  @Test
  void keepsAColumnThatTookTheNameOfOneThatWasRead() throws SQLException {
    execute(other, "ALTER TABLE stage ADD next text; UPDATE stage SET next = 'new'");
    execute(connection, "BEGIN; CREATE TABLE archive AS SELECT id, note FROM stage");
    execute(other, "ALTER TABLE stage DROP note; ALTER TABLE stage RENAME next TO note");

    assertSqlState("40001", () -> execute(connection, "ALTER TABLE stage DROP note; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("1 new");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stage RENAME note TO kept; UPDATE stage SET kept = 'new'",
        "DROP TABLE stage; CREATE TABLE stage (id integer, note text); INSERT INTO stage VALUES (1, 'new')",
        "ALTER TABLE stage RENAME TO previous; CREATE TABLE stage AS SELECT id, 'new' AS note FROM previous; DROP TABLE previous",
        "SAVEPOINT s; ALTER TABLE stage RENAME note TO kept; ROLLBACK TO s; UPDATE stage SET note = 'new'"
      })
  void writesATableThatItHasReadAndThenChangedItself(String statements) throws SQLException {
    execute(connection, "BEGIN; TABLE stage; %s; COMMIT".formatted(statements));

    assertThat(readRows(other, "stage")).containsExactly("1 new");
  }

  @Test
  void keepsAConcurrentColumnBesideItsOwnAddColumn() throws SQLException {
    execute(
        connection,
        "BEGIN; INSERT INTO stage VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET note = excluded.note");
    execute(other, "ALTER TABLE stage ADD status text; UPDATE stage SET status = 'paid'");

    assertSqlState("40001", () -> execute(connection, "ALTER TABLE stage ADD region text; COMMIT"));
    assertThat(readRows(other, "stage")).containsExactly("1 old paid");
  }

  @Test
  void commitsSchemaChangesThatExceedOneLogEntry() throws SQLException {
    String columns =
        IntStream.range(0, 1_000).mapToObj("c%060d integer"::formatted).collect(joining(", "));
    execute(
        connection,
        IntStream.range(0, 30)
            .mapToObj(index -> "CREATE TABLE wide_%d (%s)".formatted(index, columns))
            .collect(joining("; ", "BEGIN; ", "; COMMIT")));

    assertThat(listTables()).hasSize(33);
  }

  @Test
  void movesKeylessChildrenBesideAnUpsertOfTheirTable() throws SQLException, IOException {
    execute(
        connection,
        """
        CREATE TABLE payments (order_id integer, amount integer) COLOCATE WITH orders (order_id);
        INSERT INTO orders VALUES (10, 1); INSERT INTO payments VALUES (10, 100); COMMIT;
        BEGIN; UPDATE orders SET id = 2""");
    copyIn(connection, "COPY payments FROM STDIN (FORMAT csv, ON_CONFLICT update)", "10,200\n");
    execute(connection, "COMMIT");

    assertThat(readRows(other, "payments")).containsExactly("10 100", "10 200");
  }

  private List<String> listTables() throws SQLException {
    return queryColumn(other, "SELECT tablename FROM pg_tables ORDER BY 1");
  }

  private static List<String> readRows(Connection session, String tableName) throws SQLException {
    return queryRows(session, "SELECT * FROM " + tableName).stream()
        .map(row -> String.join(" ", row.values()))
        .sorted()
        .toList();
  }
}
