package dev.cohash.system.sql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;

/** The database whose results random queries are compared with: by default, DuckDB in memory. */
final class ReferenceConnection implements AutoCloseable {
  private static final String URL =
      System.getProperty("random.referenceUrl", "jdbc:duckdb:;threads=1");

  private final SyntheticSchema schema;
  private final boolean modified;
  private Connection connection;

  ReferenceConnection(SyntheticSchema schema, boolean modified) throws SQLException {
    this.schema = schema;
    this.modified = modified;
    this.connection = loadDatabase();
  }

  /** Returns empty for the few queries that the reference fails on. */
  Optional<ResultTable> executeQuery(String sql) throws SQLException {
    try {
      return Optional.of(ResultTable.executeQuery(connection, sql));
    } catch (SQLException error) {
      System.out.printf("The reference rejects %s: %s%n", sql, error.getMessage());
      // An internal error can leave DuckDB unusable until it is opened again.
      connection.close();
      connection = loadDatabase();
      return Optional.empty();
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private Connection loadDatabase() throws SQLException {
    Connection opened = DriverManager.getConnection(URL);
    schema.loadTables(opened, false);
    if (modified) {
      Modifications.modifyTables(schema, opened, false);
    }
    return opened;
  }
}
