package dev.cohash.bench.check;

import com.google.common.io.MoreFiles;
import dev.cohash.bench.retail.RetailGenerator;
import dev.cohash.bench.retail.RetailSpec.OrderRange;
import dev.cohash.bench.retail.RetailTable;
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
import java.util.Properties;
import java.util.regex.Pattern;
import org.duckdb.DuckDBConnection;

/** The retail data set in an embedded DuckDB, which supplies true results. */
public final class ReferenceDatabase implements AutoCloseable {
  /** Distribution clauses, and constraints, whose indexes would only slow DuckDB's loads. */
  private static final Pattern OMITTED_CLAUSES =
      Pattern.compile(
          ",\\s+PRIMARY KEY \\(.*\\)| PRIMARY KEY| REFERENCES \\w+ \\(\\w+\\)| (DISTRIBUTED|COLOCATE) .*");

  private final Path directory;
  private final RetailGenerator generator;
  private final Connection connection;

  /** Creates empty tables in a new database under {@code parentDirectory}. */
  public ReferenceDatabase(Path parentDirectory, RetailGenerator generator)
      throws SQLException, IOException {
    this.directory = Files.createTempDirectory(parentDirectory, "reference");
    this.generator = generator;
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("storage_compatibility_version", "latest");
    connection = DriverManager.getConnection("jdbc:duckdb:" + getDatabaseFile(), properties);
    for (String sql : RetailTable.getSchemaStatements()) {
      executeStatement(OMITTED_CLAUSES.matcher(sql).replaceAll(""));
    }
  }

  public Path getDatabaseFile() {
    return directory.resolve("retail.duckdb");
  }

  public void loadBatch(OrderRange batch) throws SQLException, IOException {
    generator.writeFiles(batch, directory);
    for (RetailTable table : generator.getTables(batch)) {
      Path file = RetailGenerator.getFile(directory, table);
      executeStatement(
          "COPY %s FROM '%s' (FORMAT csv, HEADER true, DELIMITER ',')"
              .formatted(table.getTableName(), file.toString().replace("'", "''")));
      Files.delete(file);
    }
  }

  public void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Several threads may run queries at once. */
  public ResultTable runQuery(String sql) throws SQLException {
    try (Connection duplicate = connection.unwrap(DuckDBConnection.class).duplicate()) {
      return ResultTable.runQuery(duplicate, sql);
    }
  }

  /** A result, and the CPU time that DuckDB needed to compute it, without reading it. */
  public record MeasuredResult(ResultTable table, Duration cpuTime) {}

  /** Counts only the calling thread, which does all the work after {@code SET threads = 1}. */
  public MeasuredResult measureQuery(String sql) throws SQLException {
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
    MoreFiles.deleteRecursively(directory);
  }
}
