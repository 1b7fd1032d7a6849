package dev.cohash.system.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Rewrites the expected types, rows and SQLSTATEs of the SQL test files with the results of a
 * PostgreSQL server. {@code system-tests/write-expected-results} runs this class.
 */
@EnabledIfSystemProperty(named = "sql.writeExpectedResults", matches = "true")
final class ExpectedResultWriter {
  @Test
  void writeExpectedResults() throws IOException, SQLException {
    try (PostgresServer server = new PostgresServer();
        Connection postgres = server.openConnection()) {
      SyntheticSchema.createRetailSchema(SqlLogicRecord.RETAIL_SEED).loadTables(postgres, false);
      for (Path file : SqlLogicRecord.listFiles(SqlLogicRecord.DIRECTORY)) {
        List<String> records = new ArrayList<>();
        for (SqlLogicRecord record : SqlLogicRecord.readFile(file)) {
          records.add(
              (record.runsOnPostgres() ? runRecord(postgres, record) : record).formatRecord());
        }
        Files.writeString(file, String.join("\n", records));
      }
    }
  }

  private static SqlLogicRecord runRecord(Connection postgres, SqlLogicRecord record)
      throws SQLException {
    try (Statement statement = postgres.createStatement()) {
      if (record.isQuery()) {
        return record.replaceResult(ResultTable.executeQuery(postgres, record.sql()));
      }
      statement.execute(record.sql().replaceFirst("\\s(DISTRIBUTED|COLOCATE WITH) .*$", ""));
      return record.replaceDirective("statement ok");
    } catch (SQLException error) {
      if (!record.directive().startsWith("statement error")) {
        throw new SQLException("PostgreSQL rejects " + record.sql(), error);
      }
      return record.replaceDirective("statement error " + error.getSQLState());
    }
  }
}
