package dev.cohash.system;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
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

/**
 * Schemas beside other sessions, resends and tools. schemas.test compares one session with
 * PostgreSQL.
 */
final class SchemaTest {
  private static TestCluster cluster;
  private Connection first;
  private Connection second;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = TestCluster.start(directory, 2, 4);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createSchemas() throws SQLException {
    first = cluster.openConnection();
    second = cluster.openConnection();
    execute(
        first,
        """
        DROP SCHEMA IF EXISTS north, south, west CASCADE;
        CREATE SCHEMA north; CREATE TABLE north.stock (id integer PRIMARY KEY);
        CREATE SCHEMA south; CREATE TABLE south.stock (id integer PRIMARY KEY)""");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    first.close();
    second.close();
  }

  @ParameterizedTest
  @CsvSource({
    "40001, DROP SCHEMA north CASCADE, INSERT INTO north.stock VALUES (1), stock",
    "2BP01, DROP SCHEMA north CASCADE, CREATE TABLE north.late AS SELECT 1 AS id, late",
    "2BP01, ALTER SCHEMA north RENAME TO west, CREATE TABLE north.late AS SELECT 1 AS id, late"
  })
  void keepsRowsThatCommitDuringAChangeOfTheirSchema(
      String expectedState, String change, String write, String table) throws SQLException {
    execute(first, "BEGIN; " + change);
    execute(second, write);

    assertSqlState(expectedState, () -> execute(first, "COMMIT"));
    assertThat(queryColumn(first, "SELECT id FROM north." + table)).containsExactly("1");
  }

  @Test
  void createsNoTableInASchemaThatWasDroppedSince() throws SQLException {
    execute(first, "BEGIN; CREATE TABLE north.late AS SELECT 1 AS id");
    execute(second, "DROP SCHEMA north CASCADE");

    assertSqlState("3F000", () -> execute(first, "COMMIT"));
  }

  @Test
  void failsALoadWhoseSchemaWasSwapped() throws SQLException {
    execute(first, "BEGIN; INSERT INTO north.stock VALUES (1)");
    execute(second, "ALTER SCHEMA north RENAME TO west; ALTER SCHEMA south RENAME TO north");

    assertSqlState("40001", () -> execute(first, "COMMIT"));
  }

  @ParameterizedTest
  @CsvSource({
    "target, INSERT INTO stock VALUES (1)",
    "source, INSERT INTO north.stock SELECT count(*) FROM stock"
  })
  void distinguishesBatchesByTheirSearchPath(String batchId, String write) throws SQLException {
    commitBatch(batchId, "north", write);
    commitBatch(batchId, "absent, north", write);

    assertSqlState("23505", () -> commitBatch(batchId, "south", write))
        .hasMessageContaining("batch id");
  }

  @Test
  void ignoresTheSearchPathOfAResendWithQualifiedNames() throws SQLException {
    for (String path : List.of("public", "south")) {
      commitBatch(
          "qualified",
          path,
          "CREATE TABLE north.late (id integer); INSERT INTO north.late VALUES (1)");
    }
    assertThat(queryColumn(first, "TABLE north.late")).containsExactly("1");
  }

  private void commitBatch(String batchId, String searchPath, String write) throws SQLException {
    execute(
        first,
        "BEGIN; SET LOCAL search_path = %s; SET LOCAL cohash.batch_id = '%s'; %s; COMMIT"
            .formatted(searchPath, batchId, write));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE north.stock RENAME TO moved",
        "CREATE SCHEMA west; CREATE TABLE west.stock AS TABLE north.stock"
      })
  void refusesAPinnedNameThatNowFindsAnotherTable(String change) throws SQLException {
    execute(first, "SET search_path = west, north, south; INSERT INTO stock VALUES (1)");
    execute(
        first,
        "SET cohash.load_version = "
            + Sql.queryRows(first, "TABLE stock").getFirst().get("_load_version"));
    assertThat(queryColumn(first, "TABLE stock")).containsExactly("1");
    execute(second, change);

    assertSqlState("22023", () -> execute(first, "TABLE stock"));
  }

  @Test
  void commitsAResentMigrationOnce() throws SQLException {
    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      execute(
          first,
          """
          BEGIN; SET LOCAL cohash.batch_id = 'migration'; CREATE SCHEMA west;
          ALTER TABLE north.stock SET SCHEMA west; DROP SCHEMA north;
          INSERT INTO west.stock VALUES (1); COMMIT""");
    }
    assertThat(queryColumn(first, "SELECT id FROM west.stock")).containsExactly("1");
  }

  @Test
  void loadsFilesAndListsTablesBySchema(@TempDir Path directory)
      throws IOException, InterruptedException, SQLException {
    Path file = Files.writeString(directory.resolve("stock.csv"), "id\n5\n");
    assertThat(
            Main.createCommandLine()
                .execute("load", "--url", cluster.getSqlUrl(), "south.stock=" + file))
        .isZero();

    assertThat(queryColumn(first, "SELECT id FROM south.stock")).containsExactly("5");
    assertThat(queryColumn(first, "SELECT id FROM north.stock")).isEmpty();
    assertThat(
            cluster
                .runClient(
                    "psql",
                    "-XAt",
                    cluster.getSqlUrl(),
                    "-c",
                    "\\dn",
                    "-c",
                    "\\dt north.*",
                    "-c",
                    "SET search_path = south",
                    "-c",
                    "\\dt")
                .lines())
        .containsSubsequence(
            "north|admin",
            "public|admin",
            "south|admin",
            "north|stock|table|admin",
            "SET",
            "south|stock|table|admin");
  }
}
