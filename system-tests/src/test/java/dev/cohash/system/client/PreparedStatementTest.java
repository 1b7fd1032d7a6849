package dev.cohash.system.client;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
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

/** Tests statements and temporary views that outlive a change of their tables, and parameters. */
final class PreparedStatementTest {
  private static TestCluster cluster;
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
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
    execute(connection, "SET cohash.answer_mode = exact");
    replacePrices("cost numeric(8,2), price numeric(8,2)");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "price numeric(8,2), cost numeric(8,2)",
        "cost numeric(9,3), price numeric(8,2)",
        "cost numeric(8,2), price numeric(8,2), currency text"
      })
  void preparesAgainAfterChangeOfColumns(String columns) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM prices")) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(1);
      for (int run = 0; run < 3; run++) {
        statement.executeQuery().close();
      }
      replacePrices(columns);
      try (ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getBigDecimal("cost")).isEqualByComparingTo("4");
        assertThat(result.getMetaData().getScale(result.findColumn("cost")))
            .isEqualTo(result.getBigDecimal("cost").scale());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "price numeric(8,2), cost numeric(8,2)",
        "currency text, cost numeric(8,2), price numeric(8,2)"
      })
  void readsColumnsOfTemporaryViewByName(String columns) throws SQLException {
    execute(connection, "CREATE TEMP VIEW mine (first, second) AS SELECT * FROM prices");
    replacePrices(columns);
    assertThat(queryColumn(connection, "SELECT first || ' ' || second FROM mine"))
        .containsExactly("4.00 10.00");
  }

  @Test
  void readsLiteralsByTheSettingsOfThePreparation() throws SQLException {
    String sql = "SELECT concat(date '01/02/2024', ' ', timestamptz '2024-02-01')";
    execute(connection, "SET TIME ZONE 'UTC'; SET DateStyle = 'ISO, DMY'");
    execute(connection, "PREPARE dates(date) AS %s || ' ' || $1".formatted(sql));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(1);
      statement.executeQuery().close();
      execute(connection, "SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = 'ISO, MDY'");

      try (ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo("2024-02-01 2024-02-01 09:00:00+09");
      }
    }
    assertThat(queryColumn(connection, "EXECUTE dates('01/02/2024')"))
        .containsExactly("2024-02-01 2024-02-01 09:00:00+09 2024-01-02");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'ab   '", "'ab'::char(5)", "'ab   '::text", "'ab' || '   '"})
  void keepsTheTrailingSpacesOfACharArgument(String argument) throws SQLException {
    execute(connection, "PREPARE padded(char(9)) AS SELECT concat($1, '|', $1 = 'ab')");

    assertThat(queryColumn(connection, "EXECUTE padded(%s)".formatted(argument)))
        .containsExactly("ab   |t");
  }

  @Test
  void rejectsTemporaryViewOfMissingColumn() throws SQLException {
    execute(connection, "ALTER TABLE prices ADD currency text");
    execute(connection, "CREATE TEMP VIEW mine AS SELECT * FROM prices");
    replacePrices("cost numeric(8,2), price numeric(8,2)");
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(connection, "SELECT * FROM mine"))
        .extracting(SQLException::getSQLState)
        .isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(ints = {Types.OTHER, Types.VARCHAR})
  void readsParameterByDateStyle(int sqlType) throws SQLException {
    execute(connection, "SET DateStyle = 'ISO, DMY'");
    assertThat(queryFirstValue("SELECT ?::date::text", "01/02/2024", sqlType))
        .isEqualTo("2024-02-01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?::date FROM generate_series(1, 2) n GROUP BY ROLLUP (n)",
        "SELECT cell::timestamptz::date FROM (VALUES (?)) AS cells (cell)",
        "SELECT (string_to_array(?, ',')::date[])[1]"
      })
  void castsComputedTextByDateStyle(String query) throws SQLException {
    execute(connection, "SET DateStyle = 'ISO, MDY'");
    assertThat(queryFirstValue(query, "01/02/2024", Types.VARCHAR)).isEqualTo("2024-01-02");
    execute(connection, "SET DateStyle = 'ISO, DMY'");
    assertThat(queryFirstValue(query, "01/02/2024", Types.VARCHAR)).isEqualTo("2024-02-01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT concat(?::bpchar, '|') => a  |
          SELECT ?::bpchar LIKE 'a' => f
          SELECT octet_length(?::bpchar) FROM generate_series(1, 2) n GROUP BY ROLLUP (n) => 3
          SELECT concat(CASE WHEN ?::bpchar = 'a' THEN 'b ' ELSE 'c'::char(4) END, '|') => b |
          SELECT ?::bpchar || '|' => a|
          SELECT 'a'::char(4) IN (?, 'b ') => t
          """)
  void keepsTrailingSpacesOfCharConstant(String query, String expected) throws SQLException {
    assertThat(queryFirstValue(query, "a  ", Types.OTHER)).isEqualTo(expected);
  }

  private String queryFirstValue(String query, String parameter, int sqlType) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      statement.setObject(1, parameter, sqlType);
      try (ResultSet result = statement.executeQuery()) {
        assertThat(result.next()).isTrue();
        return result.getString(1);
      }
    }
  }

  /** Uses another session, because pgjdbc discards its statements after some of its own. */
  private static void replacePrices(String columns) throws SQLException {
    try (Connection writer = cluster.openConnection()) {
      execute(writer, "DROP TABLE IF EXISTS prices");
      execute(writer, "CREATE TABLE prices (%s)".formatted(columns));
      execute(writer, "INSERT INTO prices (cost, price) VALUES (4, 10)");
    }
  }
}
