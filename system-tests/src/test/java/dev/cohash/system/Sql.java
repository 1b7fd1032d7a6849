package dev.cohash.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.postgresql.PGConnection;

/** JDBC shorthands for tests. */
public final class Sql {
  private Sql() {}

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static void grantEstimatesToAdmin(String sqlUrl) {
    try (Connection connection = SqlUrl.openConnection(sqlUrl)) {
      execute(connection, "GRANT analysts TO admin");
    } catch (SQLException e) {
      throw new IllegalStateException("cannot grant analysts to admin", e);
    }
  }

  public static long copyIn(Connection connection, String copySql, String data)
      throws SQLException, IOException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(copySql, new StringReader(data));
  }

  /** Asserts that {@code action} fails with {@code expectedState}. */
  public static AbstractThrowableAssert<?, ?> assertSqlState(
      String expectedState, ThrowingCallable action) {
    return assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }

  /** Returns each row as its text values by column name. */
  public static List<Map<String, String>> queryRows(Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<Map<String, String>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new LinkedHashMap<>());
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          rows.getLast().put(result.getMetaData().getColumnLabel(column), result.getString(column));
        }
      }
      return rows;
    }
  }

  /** Returns the text of the first column of each row. */
  public static List<String> queryColumn(Connection connection, String sql) throws SQLException {
    return queryRows(connection, sql).stream().map(row -> row.values().iterator().next()).toList();
  }
}
