package dev.cohash.demo.retail;

import com.google.common.collect.Maps;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Streams generated batches into Cohash through COPY. */
public final class RetailLoader {
  private RetailLoader() {}

  /** Creates the schema and loads the history. */
  public static void loadHistory(Connection connection, RetailGenerator generator, int batchCount)
      throws SQLException, IOException {
    createSchema(connection);
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      loadBatch(connection, generator, generator.getSpec().getHistoryBatch(batchIndex, batchCount));
    }
  }

  /** Creates the tables that do not exist. */
  public static void createSchema(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : RetailTable.getSchemaStatements()) {
        statement.execute(sql.replaceFirst("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
      }
    }
  }

  /** Loads one batch under an id, so that a call may be repeated after any failure. */
  public static void loadBatch(Connection connection, RetailGenerator generator, OrderRange batch)
      throws SQLException, IOException {
    loadRows(
        connection,
        generator,
        "orders-%d-%d".formatted(batch.start(), batch.end()),
        Maps.toMap(generator.getTables(batch), table -> generator.getRowNumbers(table, batch)));
  }

  static void loadRows(
      Connection connection,
      RetailGenerator generator,
      String batchId,
      Map<RetailTable, OrderRange> rowNumbers)
      throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SET LOCAL cohash.batch_id = '%s'".formatted(batchId));
      for (Map.Entry<RetailTable, OrderRange> entry : rowNumbers.entrySet()) {
        try (PGCopyOutputStream output =
            new PGCopyOutputStream(
                connection.unwrap(PGConnection.class),
                "COPY %s FROM STDIN (FORMAT csv, HEADER true)"
                    .formatted(entry.getKey().getTableName()))) {
          generator.writeRows(entry.getKey(), entry.getValue(), output);
        }
      }
      statement.execute("COMMIT");
      if (statement.getWarnings() != null) {
        checkTablesLoaded(statement, batchId, rowNumbers);
      }
    }
  }

  /** A batch id outlives its tables, so a resend stores nothing after they were created again. */
  private static void checkTablesLoaded(
      Statement statement, String batchId, Map<RetailTable, OrderRange> rowNumbers)
      throws SQLException {
    for (Map.Entry<RetailTable, OrderRange> entry : rowNumbers.entrySet()) {
      String tableName = entry.getKey().getTableName();
      statement.execute(
          "BEGIN; SET LOCAL cohash.answer_mode = exact; SET LOCAL cohash.deadline = '1min'");
      boolean hasRows =
          statement.executeQuery("SELECT 1 FROM %s LIMIT 1".formatted(tableName)).next();
      statement.execute("COMMIT");
      if (!hasRows && entry.getValue().start() < entry.getValue().end()) {
        throw new SQLException(
            "batch \"%s\" has committed, but table %s has been emptied since; generate into a new cluster"
                .formatted(batchId, tableName),
            "55000");
      }
    }
  }
}
