package dev.cohash.bench.check;

import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import dev.cohash.demo.retail.RetailTable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.duckdb.DuckDBConnection;

/** An embedded DuckDB in one file. */
public class DuckDatabase implements AutoCloseable {
  /** Distribution clauses, and constraints, whose indexes would only slow DuckDB's loads. */
  private static final Pattern OMITTED_CLAUSES =
      Pattern.compile(
          ",\\s+PRIMARY KEY \\(.*\\)| PRIMARY KEY| REFERENCES \\w+ \\(\\w+\\)| (DISTRIBUTED|COLOCATE) .*");

  /** A result, and the CPU time that DuckDB needed to compute it, without reading it. */
  public record MeasuredResult(ResultTable table, Duration cpuTime) {}

  private final Path databaseFile;
  private final Connection connection;

  /** Opens or creates {@code databaseFile}. Its directory also receives temporary files. */
  public DuckDatabase(Path databaseFile) throws SQLException {
    this.databaseFile = databaseFile;
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("storage_compatibility_version", "latest");
    connection = DriverManager.getConnection("jdbc:duckdb:" + databaseFile, properties);
  }

  public final Path getDatabaseFile() {
    return databaseFile;
  }

  /** Runs Cohash's CREATE TABLE statements, without their keys and distributions. */
  public final void createTables(List<String> statements) throws SQLException {
    for (String sql : statements) {
      executeStatement(OMITTED_CLAUSES.matcher(sql).replaceAll(""));
    }
  }

  public final void loadBatch(RetailGenerator generator, OrderRange batch)
      throws SQLException, IOException {
    Path directory = databaseFile.resolveSibling(".");
    generator.writeFiles(batch, directory);
    for (RetailTable table : generator.getTables(batch)) {
      consumeFile(
          table.getTableName(),
          RetailGenerator.getFile(directory, table),
          "HEADER true, DELIMITER ','");
    }
  }

  /** Appends a CSV file to a table, with the given COPY options, and deletes the file. */
  public final void consumeFile(String tableName, Path file, String options)
      throws SQLException, IOException {
    executeStatement(
        "COPY %s FROM '%s' (FORMAT csv, %s)"
            .formatted(tableName, file.toString().replace("'", "''"), options));
    Files.delete(file);
  }

  public final void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Several threads may run queries at once. */
  public final ResultTable runQuery(String sql) throws SQLException {
    try (Connection duplicate = connection.unwrap(DuckDBConnection.class).duplicate()) {
      return ResultTable.runQuery(duplicate, sql);
    }
  }

  /** Counts only the calling thread, which does all the work after {@code SET threads = 1}. */
  public final MeasuredResult measureQuery(String sql) throws SQLException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    try (Statement statement = connection.createStatement()) {
      long startNanos = threads.getCurrentThreadCpuTime();
      ResultSet result = statement.executeQuery(sql);
      Duration cpuTime = Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos);
      return new MeasuredResult(ResultTable.readResult(result), cpuTime);
    }
  }

  @Override
  public void close() throws SQLException, IOException {
    connection.close();
  }
}
