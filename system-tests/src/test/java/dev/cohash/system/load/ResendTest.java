package dev.cohash.system.load;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static dev.cohash.system.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** A batch that is resent under its id gets a NOTICE and changes nothing, whatever it contains. */
class ResendTest {
  private static final String UPSERT_CLAUSE =
      "ON CONFLICT (id) DO UPDATE SET price = excluded.price";

  /** Changes only the request digest. */
  private static final String UNDIGESTED_SQL = "; CREATE TEMP VIEW unused AS SELECT 1";

  private static TestCluster cluster;
  private static int batchCount;
  private Connection connection;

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
    batchCount++;
    connection = cluster.openConnection();
    execute(
        connection,
        """
        SET cohash.answer_mode = exact; SET cohash.deadline = '1min';
        CREATE TABLE prices (id integer PRIMARY KEY, price integer, loaded timestamptz DEFAULT now());
        CREATE TABLE stage (id integer PRIMARY KEY, price integer);
        INSERT INTO prices VALUES (1, 1000000); INSERT INTO stage VALUES (2, 20)""");
  }

  @AfterEach
  void dropTables() throws SQLException {
    execute(connection, "ROLLBACK");
    execute(
        connection, "DROP TABLE %s CASCADE".formatted(String.join(", ", readTables().keySet())));
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stage ALTER price TYPE bigint",
        "ALTER TABLE stage ALTER price TYPE numeric(10, 2)",
        "ALTER TABLE stage ALTER price TYPE bigint USING price + 1",
        "ALTER TABLE stage ALTER price TYPE real; ALTER TABLE stage ALTER id TYPE text",
        "ALTER TABLE plain ADD IF NOT EXISTS note text DEFAULT 'x'",
        "ALTER TABLE plain ADD PRIMARY KEY (id)"
      })
  void recognizesTheSameRowsWithOrWithoutAMigration(String migration) throws SQLException {
    execute(connection, "CREATE TABLE plain (id integer)");
    String sql =
        "TRUNCATE plain; INSERT INTO stage (id, price) VALUES (%1$d, 1), (%2$d, 1); %3$s;"
            + "INSERT INTO plain VALUES (%1$d), (%2$d); INSERT INTO stage (id, price) VALUES (1%1$d, 2), (1%2$d, 2)";
    assertThat(sendBatch(sql.formatted(5, 6, migration))).isFalse();
    Map<String, String> expectedTables = readTables();

    assertThat(sendBatch(sql.formatted(6, 5, ""))).isTrue();
    assertThat(sendBatch(sql.formatted(6, 5, migration))).isTrue();
    assertSqlState("23505", () -> sendBatch(sql.formatted(5, 7, "")));
    assertThat(readTables()).isEqualTo(expectedTables);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "numeric(10, 2)", "numeric", "double precision"})
  void keepsTheIdentityOfATableThatAnotherTransactionCopies(String typeName) throws SQLException {
    String oidSql = "SELECT oid FROM pg_class WHERE relname = 'stage'";
    var expectedOids = queryColumn(connection, oidSql);
    assertThat(sendBatch("INSERT INTO stage VALUES (5, 1), (6, NULL)")).isFalse();
    execute(connection, "ALTER TABLE stage ALTER price TYPE " + typeName);
    execute(connection, "ALTER TABLE stage ALTER id TYPE bigint");

    assertThat(queryColumn(connection, oidSql)).isEqualTo(expectedOids);
    assertThat(sendBatch("INSERT INTO stage VALUES (6, NULL), (5, 1)")).isTrue();
    assertSqlState("23505", () -> sendBatch("INSERT INTO stage VALUES (6, NULL), (5, 1.51)"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO budgets VALUES (current_user) | true",
        "INSERT INTO budgets (amount) VALUES (1) | true",
        "INSERT INTO budgets SELECT buyer FROM own_prices | true",
        "INSERT INTO budgets SELECT current_setting('role') FROM prices | true",
        "INSERT INTO budgets SELECT table_name FROM information_schema.tables | true",
        "UPDATE budgets SET amount = 1 WHERE has_table_privilege('stage', 'select') | true",
        "INSERT INTO budgets VALUES ('maria', random() * 1000000) | false",
        "INSERT INTO budgets SELECT 'maria', price FROM prices | false"
      })
  void refusesAnotherRoleOnlyIfTheWritesDependOnIt(String sql, boolean dependsOnRole)
      throws SQLException {
    execute(
        connection,
        """
        CREATE TABLE budgets (buyer text DEFAULT current_user, amount integer);
        CREATE VIEW own_prices AS SELECT current_user::text AS buyer FROM prices;
        CREATE ROLE buyer_%d IN ROLE pg_read_all_data, pg_write_all_data"""
            .formatted(batchCount));
    String otherRoleSql = "SET LOCAL ROLE buyer_%d; %s".formatted(batchCount, sql);
    assertThat(sendBatch(sql)).isFalse();

    assertThat(sendBatch(sql)).isTrue();
    if (dependsOnRole) {
      assertSqlState("23505", () -> sendBatch(otherRoleSql));
    } else {
      assertThat(sendBatch(otherRoleSql)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1 | SELECT 1 | CREATE SCHEMA %1$s",
        "CREATE SCHEMA %1$s | SELECT 1 | DROP SCHEMA %1$s",
        "SELECT 1 | CREATE SCHEMA %1$s; DELETE FROM stage | SELECT 1",
        "CREATE SCHEMA %1$s | DROP SCHEMA %1$s; DELETE FROM stage | SELECT 1"
      })
  void recognizesAResendAfterASchemaOfItsPathIsCreatedOrDropped(
      String before, String within, String after) throws SQLException {
    String schemaName = "schema_" + batchCount;
    String sql =
        ("SET LOCAL search_path = %1$s, public; INSERT INTO prices TABLE stage; " + within)
            .formatted(schemaName);
    execute(connection, before.formatted(schemaName));
    assertThat(sendBatch(sql)).isFalse();
    execute(connection, after.formatted(schemaName));

    assertThat(sendBatch(sql)).isTrue();
    assertThat(sendBatch(sql + UNDIGESTED_SQL)).isTrue();
  }

  @Test
  void refusesAFunctionOfAnotherSchemaOnThePath() throws SQLException {
    for (String schemaName : List.of("north", "south")) {
      execute(
          connection,
          "CREATE SCHEMA %1$s; CREATE FUNCTION %1$s.get_rate() RETURNS integer RETURN %2$d"
              .formatted(schemaName, (int) schemaName.charAt(0)));
    }
    String sql = "SET LOCAL search_path = %s; UPDATE public.prices SET price = get_rate()";
    assertThat(sendBatch(sql.formatted("north"))).isFalse();

    assertThat(sendBatch(sql.formatted("absent, north"))).isTrue();
    assertSqlState("23505", () -> sendBatch(sql.formatted("south")));
  }

  /** Each transaction has the number 77 once, and is another one with 78. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stage ALTER price SET DEFAULT 77; ALTER TABLE stage RENAME TO published",
        "DROP TABLE stage; CREATE TABLE stage (id integer DEFAULT 77)",
        "INSERT INTO prices SELECT id, 77 FROM stage; DROP TABLE stage",
        "INSERT INTO stage VALUES (3, 77); ALTER TABLE stage RENAME TO published",
        "CREATE TABLE archive AS SELECT id, 77 AS code FROM prices; DELETE FROM prices",
        "ALTER TABLE stage ADD note text; UPDATE stage SET note = '77'",
        "UPDATE stage SET price = price + 77; ALTER TABLE stage DROP price",
        "UPDATE prices SET price = price * 77",
        "CREATE TEMP TABLE moved AS SELECT id, 77 FROM stage; INSERT INTO prices TABLE moved; TRUNCATE stage; DROP TABLE moved",
        "INSERT INTO stage VALUES (3, 30); DELETE FROM stage WHERE id < 77",
        "CREATE ROLE guest; CREATE VIEW listed AS TABLE stage; INSERT INTO prices VALUES (77, 1, now())"
      })
  void recognizesTheSameStatements(String sql) throws SQLException {
    assertThat(sendBatch(sql)).isFalse();
    Map<String, String> expectedTables = readTables();

    assertThat(sendBatch(sql)).isTrue();
    assertSqlState("23505", () -> sendBatch(sql.replace("77", "78")));
    assertThat(readTables()).isEqualTo(expectedTables);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO prices VALUES (%d, 1, DEFAULT), (%d, 1, DEFAULT)",
        "INSERT INTO stage (id, price) VALUES (%d, 1), (%d, 1) ON CONFLICT (id) DO UPDATE SET price = excluded.price",
        "DROP TABLE prices; CREATE TABLE prices (id integer); INSERT INTO prices VALUES (%d), (%d)",
        "CREATE TABLE created (id integer PRIMARY KEY); INSERT INTO created VALUES (%d), (%d)",
        "CREATE TABLE next (id integer); INSERT INTO next VALUES (%d), (%d); DROP TABLE prices; ALTER TABLE next RENAME TO prices"
      })
  void recognizesTheSameRowsInAnotherOrderAfterAddColumn(String sql) throws SQLException {
    assertThat(sendBatch(sql.formatted(5, 6))).isFalse();
    execute(connection, "ALTER TABLE stage ADD note text; ALTER TABLE prices ADD note text");
    Map<String, String> expectedTables = readTables();

    assertThat(sendBatch(sql.formatted(6, 5))).isTrue();
    assertSqlState("23505", () -> sendBatch(sql.formatted(5, 7)));
    assertThat(readTables()).isEqualTo(expectedTables);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO stage VALUES (3, 30) | TRUNCATE stage",
        "DELETE FROM stage WHERE id = 3 | INSERT INTO stage VALUES (3, 30)",
        "UPDATE stage SET price = price + 1 | UPDATE stage SET price = price * 2",
        "TRUNCATE stage | INSERT INTO prices TABLE stage",
        "DROP TABLE stage; CREATE TABLE stage (id integer) | INSERT INTO prices TABLE stage",
        "DROP TABLE stage; CREATE TABLE stage (id integer) | INSERT INTO stage VALUES (3)",
        "INSERT INTO prices VALUES (3, 30) | ALTER TABLE prices ALTER loaded SET DEFAULT now() - interval '1 day'",
        "INSERT INTO stage VALUES (3, 1) ON CONFLICT DO NOTHING | INSERT INTO stage VALUES (3, 2) ON CONFLICT DO NOTHING",
        "INSERT INTO stage VALUES (2, 1) %1$s | INSERT INTO stage VALUES (2, 2) %1$s",
        "INSERT INTO prices VALUES (1, 1) %1$s | INSERT INTO prices VALUES (1, 2) %1$s"
      })
  void refusesDependentStatementsInAnotherOrder(String first, String second) throws SQLException {
    assertThat(sendBatch((first + ";" + second).formatted(UPSERT_CLAUSE))).isFalse();

    assertThat(sendBatch((first + ";" + second + UNDIGESTED_SQL).formatted(UPSERT_CLAUSE)))
        .isTrue();
    assertSqlState("23505", () -> sendBatch((second + ";" + first).formatted(UPSERT_CLAUSE)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO stage VALUES (3, 30) | INSERT INTO stage VALUES (4, 40)",
        "TRUNCATE stage; INSERT INTO stage VALUES (3) | TRUNCATE prices; INSERT INTO prices VALUES (3)",
        "DROP TABLE prices; CREATE TABLE prices (id integer) | CREATE TABLE other (id integer); INSERT INTO other VALUES (1)",
        "INSERT INTO stage VALUES (2, 1) ON CONFLICT DO NOTHING | INSERT INTO stage VALUES (3, 2) ON CONFLICT DO NOTHING",
        "INSERT INTO stage VALUES (2, 1) %1$s | INSERT INTO stage VALUES (3, 2) %1$s",
        "INSERT INTO prices VALUES (1, 1) %1$s | INSERT INTO prices VALUES (2, 2) %1$s",
        "INSERT INTO prices VALUES (1, 1) %1$s + prices.price | INSERT INTO prices VALUES (2, 2) %1$s + prices.price"
      })
  void recognizesIndependentStatementsInAnotherOrder(String first, String second)
      throws SQLException {
    String sql = "DELETE FROM stage WHERE id = 9; %s; %s; UPDATE stage SET price = 0";
    assertThat(sendBatch(sql.formatted(first, second).formatted(UPSERT_CLAUSE))).isFalse();

    assertThat(sendBatch(sql.formatted(second, first).formatted(UPSERT_CLAUSE))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE prices",
        "DROP TABLE absent",
        "DROP TABLE stage; CREATE TABLE stage (id integer PRIMARY KEY, price integer)",
        "ALTER TABLE stage ADD note text",
        "ALTER TABLE prices RENAME TO published",
        "CREATE VIEW listed AS TABLE stage",
        "CREATE ROLE visitor"
      })
  void refusesTheSameRowsWithAFurtherSchemaChange(String change) throws SQLException {
    assertThat(sendBatch("INSERT INTO stage VALUES (3, 30)")).isFalse();

    assertSqlState("23505", () -> sendBatch(change + "; INSERT INTO stage VALUES (3, 30)"));
  }

  /** Clients such as pandas choose their schema changes by what the catalog has. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE TABLE created (id integer) | SELECT 1",
        "CREATE TABLE created (id integer) | DROP TABLE created; CREATE TABLE created (id integer)",
        "CREATE TABLE IF NOT EXISTS created (id integer); ALTER TABLE created ADD note text | CREATE TABLE IF NOT EXISTS created (id integer)"
      })
  void recognizesTheSameRowsAfterConditionalSchemaChanges(String firstChange, String resentChange)
      throws SQLException {
    assertThat(sendBatch(firstChange + "; INSERT INTO created VALUES (1)")).isFalse();

    assertThat(sendBatch(resentChange + "; INSERT INTO created VALUES (1)")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | CREATE TABLE a (i int); CREATE TABLE b (i int) | DROP TABLE b; CREATE TABLE b (i int)",
        "true | CREATE TABLE a (i int); CREATE OR REPLACE %1$s | CREATE OR REPLACE %1$s",
        "true | ALTER TABLE prices ADD a int; CREATE %1$s | DROP VIEW v; CREATE %1$s",
        "true | CREATE %1$s; DROP TABLE IF EXISTS a | DROP TABLE IF EXISTS a",
        "true | CREATE OR REPLACE %1$s | DROP VIEW v; CREATE OR REPLACE %1$s",
        "true | CREATE TABLE IF NOT EXISTS a (i int) | DROP TABLE a; CREATE TABLE IF NOT EXISTS a (i int)",
        "false | CREATE TABLE IF NOT EXISTS prices (i int) | DROP TABLE prices; CREATE TABLE IF NOT EXISTS prices (i int)",
        "false | CREATE %1$s; DROP TABLE prices CASCADE; CREATE TABLE prices (i int) | DROP TABLE prices CASCADE; CREATE TABLE prices (i int); CREATE %1$s",
        "false | CREATE TABLE a (i int); DROP TABLE a | CREATE TABLE a (i int)",
        "false | CREATE TABLE a (i int) | DROP TABLE a; CREATE TABLE a (i text)",
        "false | CREATE %1$s; ALTER TABLE prices ADD a int | ALTER TABLE prices ADD a int; CREATE %1$s"
      })
  void acceptsOnlyOmittedCreations(boolean isResend, String firstChange, String secondChange)
      throws SQLException {
    String view = "VIEW v AS TABLE prices";
    String insertion = "; INSERT INTO stage VALUES (3)";
    assertThat(sendBatch(firstChange.formatted(view) + insertion)).isFalse();

    assertResendOutcome(isResend, secondChange.formatted(view) + insertion);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | (2, 1) %1$s | (3, 2) %1$s",
        "true | (3, 1) ON CONFLICT DO NOTHING | (4, 2) ON CONFLICT DO NOTHING",
        "false | (2, 1) %1$s | (2, 2) %1$s",
        "false | (5, 1) %1$s | (5, 2) %1$s",
        "false | (5, 1) ON CONFLICT DO NOTHING | (5, 2) ON CONFLICT DO NOTHING"
      })
  void ordersInsertionsAfterAnUpdateOnlyIfTheyShareAKey(
      boolean isResend, String first, String second) throws SQLException {
    String sql =
        """
        INSERT INTO stage VALUES (3), (4); UPDATE stage SET price = 0;
        INSERT INTO stage VALUES %s; INSERT INTO stage VALUES %s""";
    assertThat(sendBatch(sql.formatted(first, second).formatted(UPSERT_CLAUSE))).isFalse();

    assertResendOutcome(isResend, sql.formatted(second, first).formatted(UPSERT_CLAUSE));
  }

  @Test
  void recognizesWritesWithoutTheAlterationBetweenThem() throws SQLException {
    String alteration = "ALTER TABLE stage ALTER price SET DEFAULT 5;";
    String first = "INSERT INTO stage VALUES (3, 30);";
    String second = "INSERT INTO stage VALUES (4, 40);";
    assertThat(sendBatch(first + alteration + second)).isFalse();

    assertResendOutcome(true, first + second);
    assertResendOutcome(false, second + first);
    assertResendOutcome(false, alteration + first + second);
    assertResendOutcome(false, first + second + alteration);
  }

  @Test
  void repeatsFailedWritesBeyondTheRecordLimit() throws SQLException {
    for (boolean isResend : new boolean[] {false, true}) {
      beginBatch(connection);
      execute(connection, "CREATE OR REPLACE VIEW v AS TABLE prices; SAVEPOINT s");
      for (int id = 0; id <= 1_000; id++) {
        String sql = "INSERT INTO stage VALUES (%d, 'n/a')".formatted(id);
        assertSqlState("22P02", () -> execute(connection, sql));
        execute(connection, "ROLLBACK TO s");
      }
      assertThat(commitBatch(connection)).isEqualTo(isResend);
    }
  }

  @Test
  void comparesTheTemporaryViewsThatAStatementReads() throws SQLException {
    String definition = "CREATE OR REPLACE TEMP VIEW filtered AS SELECT * FROM stage WHERE id = ";
    String sql = "INSERT INTO prices TABLE selected";
    execute(connection, definition + "9; CREATE TEMP VIEW selected AS TABLE filtered");
    assertThat(sendBatch(sql)).isFalse();

    execute(connection, "CREATE TEMP VIEW s AS TABLE stage");
    assertThat(sendBatch(sql)).isTrue();
    execute(connection, definition + "2");
    assertSqlState("23505", () -> sendBatch(sql));
  }

  @Test
  void comparesTheSchemasThatATemporaryViewReads() throws SQLException {
    String definition = "CREATE OR REPLACE TEMP VIEW selected AS TABLE stage";
    String sql = "INSERT INTO prices TABLE selected";
    execute(connection, "CREATE SCHEMA second; CREATE TABLE second.stage AS TABLE stage LIMIT 0");
    execute(connection, definition);
    assertThat(sendBatch(sql)).isFalse();

    execute(connection, "SET search_path = second; " + definition + "; RESET search_path");
    assertSqlState("23505", () -> sendBatch(sql));
    execute(connection, "DROP SCHEMA second CASCADE");
  }

  @Test
  void recognizesABatchThatSwappedTheTableOfItsTemporaryView() throws SQLException {
    String sql =
        """
        INSERT INTO prices TABLE selected; ALTER TABLE stage RENAME TO swapped;
        ALTER TABLE spare RENAME TO stage; ALTER TABLE swapped RENAME TO spare""";
    execute(
        connection, "CREATE TABLE spare AS TABLE stage; CREATE TEMP VIEW selected AS TABLE stage");
    assertThat(sendBatch(sql)).isFalse();
    assertThat(sendBatch(sql)).isTrue();
    execute(connection, "DROP TABLE spare");
  }

  @Test
  void recognizesCopyDataAndParametersForATableThatItDropped() throws SQLException, IOException {
    assertThat(publishRows("3\t30\n", 4)).isFalse();
    assertThat(publishRows("3\t30\n", 4)).isTrue();
    assertSqlState("23505", () -> publishRows("3\t31\n", 4));
    assertSqlState("23505", () -> publishRows("3\t30\n", 5));
  }

  @Test
  void recordsTheIdOfATransactionThatHadNoEffect() throws SQLException {
    assertThat(sendBatch("DROP TABLE IF EXISTS late")).isFalse();
    execute(connection, "CREATE TABLE late (id integer)");

    assertThat(sendBatch("DROP TABLE IF EXISTS late")).isTrue();
    assertThat(readTables()).containsKey("late");
  }

  @Test
  void recognizesAnAttemptThatBeganBeforeTheFirstOneCommitted() throws SQLException {
    String sql = "CREATE TABLE archive AS TABLE stage; DROP TABLE stage";
    try (Connection other = cluster.openConnection()) {
      beginBatch(other);
      execute(other, sql);
      assertThat(sendBatch(sql)).isFalse();
      assertThat(commitBatch(other)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE TABLE created (id integer) | INSERT INTO created VALUES (1)",
        "CREATE TABLE created (id integer PRIMARY KEY); INSERT INTO created VALUES (1), (2); DELETE FROM created WHERE id = 1 | TABLE created; INSERT INTO stage VALUES (5) ON CONFLICT DO NOTHING; DELETE FROM created",
        "DROP TABLE stage | CREATE TABLE stage (id integer); INSERT INTO stage VALUES (1)"
      })
  void recognizesAnAttemptWhoseSchemaChangePrecededTheFirstCommit(String head, String tail)
      throws SQLException {
    try (Connection other = cluster.openConnection()) {
      beginBatch(other);
      execute(other, "SET cohash.deadline = '1min';" + head);
      assertThat(sendBatch(head + ";" + tail)).isFalse();
      Map<String, String> expectedTables = readTables();

      execute(other, tail);
      assertThat(commitBatch(other)).isTrue();
      assertThat(readTables()).isEqualTo(expectedTables);
    }
  }

  @Test
  void skipsAWriteInASavepointWhoseColumnTheFirstAttemptReplaced() throws SQLException {
    String sql =
        "SAVEPOINT s; UPDATE stage SET price = '7'; ALTER TABLE stage DROP price; ALTER TABLE stage ADD price uuid";
    assertThat(sendBatch(sql)).isFalse();

    assertThat(sendBatch(sql)).isTrue();
  }

  @Test
  void neverStoresAResendUnderAnotherId() throws SQLException {
    assertThat(sendBatch("DROP TABLE stage")).isFalse();

    assertSqlState(
        "25001",
        () -> sendBatch("DROP TABLE stage; TRUNCATE prices; SET LOCAL cohash.batch_id = 'new'"));
    assertThat(queryColumn(connection, "SELECT id FROM prices")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO stage VALUES ('n/a')", "INSERT INTO absent VALUES (1)"})
  void recognizesAnAttemptThatRolledAFailedStatementBack(String sql) throws SQLException {
    for (boolean expected : new boolean[] {false, true}) {
      beginBatch(connection);
      execute(connection, "UPDATE prices SET price = price * 100; SAVEPOINT s");
      try {
        execute(connection, sql);
      } catch (SQLException _) {
        execute(connection, "ROLLBACK TO s");
      }
      assertThat(commitBatch(connection)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE stage; TRUNCATE stage; TABLE stage; ALTER TABLE stage RENAME TO published",
        "SAVEPOINT s; SELECT price FROM stage; RELEASE s; ALTER TABLE stage DROP price",
        "SELECT 1 / count(*) FROM stage; TRUNCATE stage",
        "SELECT price + 1 FROM stage; ALTER TABLE stage DROP price; ALTER TABLE stage ADD price uuid"
      })
  void skipsAQueryThatOnlyTheFirstAttemptCouldRun(String sql) throws SQLException {
    assertThat(sendBatch(sql)).isFalse();
    Map<String, String> expectedTables = readTables();

    assertThat(sendBatch(sql)).isTrue();
    assertThat(readTables()).isEqualTo(expectedTables);
  }

  @Test
  void skippedQueryHasAWarningAndNoResult() throws SQLException {
    assertThat(sendBatch("TABLE stage; DROP TABLE stage")).isFalse();

    beginBatch(connection);
    try (Statement statement = connection.createStatement()) {
      assertThat(statement.execute("TABLE stage")).isFalse();
      assertThat(statement.getWarnings().getMessage()).contains("the query was skipped");
    }
    assertSqlState(
        "25001",
        () -> execute(connection, "SET LOCAL cohash.batch_id = 'new'; TRUNCATE prices; COMMIT"));
    assertSqlState("42P01", () -> execute(connection, "TABLE stage"));
  }

  @Test
  void repeatsTheFailureOfAQueryThatFailedInTheFirstAttempt() throws SQLException {
    for (boolean expected : new boolean[] {false, true}) {
      beginBatch(connection);
      execute(connection, "SAVEPOINT s");
      assertSqlState("42P01", () -> execute(connection, "TABLE absent"));
      execute(connection, "ROLLBACK TO s; TRUNCATE stage");
      assertThat(commitBatch(connection)).isEqualTo(expected);
    }
  }

  @Test
  void saysThatTheBatchHasCommittedIfACursorOfItsResendFails() throws SQLException {
    String sql = "DECLARE c CURSOR FOR TABLE stage; ALTER TABLE stage RENAME TO published";
    assertThat(sendBatch(sql)).isFalse();

    assertSqlState("42P01", () -> sendBatch(sql)).hasMessageContaining("has already committed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "CREATE TABLE stage (id uuid, price boolean)"})
  void decodesParametersAsTheFirstAttemptDid(String laterSql) throws SQLException {
    assertThat(sendUntypedParameters("007")).isFalse();
    execute(connection, laterSql);

    assertThat(sendUntypedParameters("7")).isTrue();
    assertSqlState("23505", () -> sendUntypedParameters("8"));
  }

  @Test
  void refusesTheParameterTypesOfAResendInALaterTransaction() throws SQLException {
    String sql = "INSERT INTO stage VALUES (5, ?)";
    execute(connection, "ALTER TABLE stage DROP price; ALTER TABLE stage ADD price real");
    beginBatch(connection);
    executeUntyped(sql, "0.5");
    assertThat(commitBatch(connection)).isFalse();
    execute(connection, "DROP TABLE stage; CREATE TABLE stage (id integer, price float8)");

    try (Connection other = cluster.openConnection();
        PreparedStatement insert = other.prepareStatement(sql)) {
      insert.unwrap(PGStatement.class).setPrepareThreshold(1);
      beginBatch(other);
      insert.setObject(1, "0.5", Types.OTHER);
      insert.execute();
      assertThat(commitBatch(other)).isTrue();
      // The driver prepares the statement again after the error.
      insert.setObject(1, "0.1234567890123", Types.OTHER);
      insert.execute();
    }
    assertThat(queryColumn(connection, "SELECT price FROM stage"))
        .containsExactly("0.1234567890123");
  }

  @Test
  void distinguishesArrayParametersThatPrintAlike() throws SQLException {
    String sql = "UPDATE stage SET price = cardinality(?::text[])";
    beginBatch(connection);
    executeUntyped(sql, "{a,b}");
    assertThat(commitBatch(connection)).isFalse();
    beginBatch(connection);
    executeUntyped(sql, "{a,b}");
    assertThat(commitBatch(connection)).isTrue();
    beginBatch(connection);
    executeUntyped(sql, "{\"a, b\"}");
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> commitBatch(connection))
        .extracting(SQLException::getSQLState)
        .isEqualTo("23505");
  }

  @Test
  void distinguishesEqualNumbersOfDifferentDeclaredTypes() throws SQLException {
    assertThat(commitDivision(BigDecimal.ONE)).isFalse();
    assertThat(commitDivision(BigDecimal.ONE)).isTrue();
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> commitDivision(1))
        .extracting(SQLException::getSQLState)
        .isEqualTo("23505");
  }

  private boolean commitDivision(Number dividend) throws SQLException {
    beginBatch(connection);
    try (PreparedStatement statement =
        connection.prepareStatement("UPDATE stage SET price = ? / 2")) {
      statement.setObject(1, dividend);
      statement.execute();
    }
    return commitBatch(connection);
  }

  private boolean sendUntypedParameters(String value) throws SQLException {
    beginBatch(connection);
    executeUntyped("INSERT INTO stage VALUES (?, 1)", value);
    executeUntyped("SELECT count(*) FROM stage WHERE id = ?", value);
    execute(connection, "INSERT INTO prices TABLE stage; DROP TABLE stage");
    return commitBatch(connection);
  }

  private void executeUntyped(String sql, String value) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, value, Types.OTHER);
      statement.execute();
    }
  }

  private boolean publishRows(String data, int id) throws SQLException, IOException {
    beginBatch(connection);
    copyIn(connection, "COPY stage FROM STDIN", data);
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO stage VALUES (?)")) {
      insert.setInt(1, id);
      insert.execute();
    }
    execute(connection, "INSERT INTO prices TABLE stage; DROP TABLE stage");
    return commitBatch(connection);
  }

  private void assertResendOutcome(boolean isResend, String sql) throws SQLException {
    if (isResend) {
      assertThat(sendBatch(sql)).isTrue();
    } else {
      assertSqlState("23505", () -> sendBatch(sql));
    }
  }

  private boolean sendBatch(String sql) throws SQLException {
    beginBatch(connection);
    execute(connection, sql);
    return commitBatch(connection);
  }

  private static void beginBatch(Connection session) throws SQLException {
    execute(session, "BEGIN; SET LOCAL cohash.batch_id = 'batch-%d'".formatted(batchCount));
  }

  /** Returns whether the batch was recognized as a resend. */
  private static boolean commitBatch(Connection session) throws SQLException {
    try (Statement statement = session.createStatement()) {
      statement.execute("COMMIT");
      return String.valueOf(statement.getWarnings()).contains("already committed");
    }
  }

  private Map<String, String> readTables() throws SQLException {
    Map<String, String> rowsByTableName = new TreeMap<>();
    for (String name : queryColumn(connection, "SELECT tablename FROM pg_tables")) {
      rowsByTableName.put(
          name, queryRows(connection, "SELECT * FROM %s ORDER BY 1".formatted(name)).toString());
    }
    return rowsByTableName;
  }
}
