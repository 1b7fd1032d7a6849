package dev.cohash.system;

import static dev.cohash.system.Sql.assertSqlState;
import static dev.cohash.system.Sql.copyIn;
import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Functions, constraints and altered tables survive a restart, a backup and a restore. */
final class StoredDefinitionTest {
  private static final String SETTINGS =
      "SET cohash.answer_mode = exact; SET cohash.deadline = '5min'";

  @Test
  void keepsDefinitionsAcrossARestartAndARestore(@TempDir Path directory)
      throws IOException, SQLException {
    try (TestCluster source = TestCluster.start(directory.resolve("source"), 2, 8);
        Connection connection = source.openConnection()) {
      execute(connection, SETTINGS);
      execute(connection, "CREATE TABLE sales (id integer, amount text)");
      copyIn(connection, "COPY sales FROM STDIN (FORMAT csv)", formatRows(1, 100));
      execute(connection, "ALTER TABLE sales ALTER amount TYPE numeric(8,2) USING amount::numeric");
      execute(connection, "ALTER TABLE sales ADD PRIMARY KEY (id)");
      execute(connection, "ALTER TABLE sales ADD units integer NOT NULL DEFAULT 2");
      execute(connection, "ALTER TABLE sales ADD CHECK (amount >= units)");
      execute(
          connection,
          "CREATE FUNCTION per_unit(amount numeric, units integer) RETURNS numeric LANGUAGE sql RETURN round(amount / units, 1)");
      execute(
          connection, "CREATE VIEW prices AS SELECT per_unit(amount, units) AS price FROM sales");
      assertDefinitions(connection);
    }
    try (TestCluster source = TestCluster.start(directory.resolve("source"), 2, 8);
        Connection connection = source.openConnection()) {
      assertDefinitions(connection);
      execute(connection, "BACKUP TO '%s'".formatted(directory.resolve("backup")));
    }
    try (TestCluster target = TestCluster.start(directory.resolve("target"), 2, 8);
        Connection connection = target.openConnection()) {
      execute(connection, "RESTORE FROM '%s'".formatted(directory.resolve("backup")));
      assertDefinitions(connection);
      assertThat(
              copyIn(
                  connection,
                  "COPY sales (id, amount) FROM STDIN (FORMAT csv)",
                  formatRows(101, 20_000)))
          .isEqualTo(19_900);
    }
  }

  private static void assertDefinitions(Connection connection) throws SQLException {
    execute(connection, SETTINGS);
    assertThat(queryColumn(connection, "SELECT sum(price) FROM prices")).containsExactly("250.0");
    assertSqlState("2BP01", () -> execute(connection, "DROP FUNCTION per_unit"));
    assertSqlState("23505", () -> execute(connection, "INSERT INTO sales VALUES (1, 5)"));
    assertSqlState("23502", () -> execute(connection, "INSERT INTO sales VALUES (0, 5, NULL)"));
    assertSqlState(
            "23514",
            () ->
                copyIn(
                    connection,
                    "COPY sales (id, amount) FROM STDIN (FORMAT csv)",
                    formatRows(101, 20_000) + "0,1\n"))
        .hasMessageContaining("line 19901")
        .hasMessageContaining("sales_check");
  }

  private static String formatRows(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId)
        .mapToObj(id -> id + ",5\n")
        .collect(Collectors.joining());
  }
}
