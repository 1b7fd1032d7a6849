package dev.cohash.bench.depth;

import dev.cohash.bench.check.DuckDatabase;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.retail.SqlScripts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.postgresql.PGConnection;

/**
 * A workload that the SQL files of a directory define. docs/benchmark-workloads.md has their
 * format.
 *
 * @param rowQueries by table: the DuckDB query that returns its rows in one batch
 * @param literals by parameter: the values from which a query draws
 */
public record FileWorkload(
    Path directory,
    long lineCount,
    int batchCount,
    List<String> schemaStatements,
    Map<String, String> rowQueries,
    Map<String, List<String>> literals,
    Map<String, String> queryTemplates)
    implements Workload {
  private static final String IN_MEMORY_URL = "jdbc:duckdb:";

  private interface CsvConsumer {
    void loadFile(String tableName, Path file) throws SQLException, IOException;
  }

  public static FileWorkload readDirectory(Path directory, long lineCount, int batchCount)
      throws IOException, SQLException {
    return new FileWorkload(
        directory.toAbsolutePath(),
        lineCount,
        batchCount,
        SqlScripts.splitStatements(Files.readString(directory.resolve("schema.sql"))),
        readNamedStatements(directory.resolve("data.sql")),
        computeLiterals(readNamedStatements(directory.resolve("parameters.sql"))),
        readNamedStatements(directory.resolve("queries.sql")));
  }

  @Override
  public void loadCluster(Connection connection) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : schemaStatements) {
        statement.execute(sql);
      }
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        statement.execute("BEGIN");
        generateBatch(batchIndex, (tableName, file) -> copyFile(connection, tableName, file));
        statement.execute("COMMIT");
      }
    }
  }

  @Override
  public void loadReference(DuckDatabase reference) throws SQLException, IOException {
    reference.createTables(schemaStatements);
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      generateBatch(
          batchIndex,
          (tableName, file) ->
              reference.consumeFile(
                  tableName, file, "HEADER true, AUTO_DETECT false, ALLOW_QUOTED_NULLS false"));
    }
  }

  @Override
  public List<Query> listQueries() {
    return queryTemplates.entrySet().stream()
        .map(entry -> new Query(entry.getKey(), seed -> drawStatements(entry.getValue(), seed)))
        .toList();
  }

  private Statements drawStatements(String template, long seed) {
    String sql = drawLiterals(template, seed);
    return new Statements(sql, sql);
  }

  /** Returns one of {@link #queryTemplates} with the literals that {@code seed} determines. */
  public String drawLiterals(String template, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return SqlScripts.replaceParameters(
        template,
        name -> {
          List<String> candidates = getParameter(literals, name);
          return candidates.get(random.nextInt(candidates.size()));
        });
  }

  /** Returns the rows of one batch as text, by table name. */
  public Map<String, ResultTable> generateRows(int batchIndex) throws SQLException {
    Map<String, ResultTable> tables = new HashMap<>();
    try (Connection generator = DriverManager.getConnection(IN_MEMORY_URL)) {
      for (Map.Entry<String, String> entry : rowQueries.entrySet()) {
        tables.put(
            entry.getKey(),
            ResultTable.runQuery(generator, selectBatch(entry.getValue(), batchIndex)));
      }
    }
    return tables;
  }

  private String selectBatch(String rowQuery, int batchIndex) {
    Map<String, Object> parameters =
        Map.of(
            "batch", batchIndex, "batches", batchCount, "lines", lineCount, "directory", directory);
    return SqlScripts.replaceParameters(
        rowQuery, name -> escapeQuotes(getParameter(parameters, name)));
  }

  private void generateBatch(int batchIndex, CsvConsumer consumer)
      throws SQLException, IOException {
    Path file = Files.createTempFile("cohash", ".csv");
    try (Connection generator = DriverManager.getConnection(IN_MEMORY_URL);
        Statement statement = generator.createStatement()) {
      for (Map.Entry<String, String> entry : rowQueries.entrySet()) {
        String query = selectBatch(entry.getValue(), batchIndex);
        statement.execute(
            "COPY (%s\n) TO '%s' (FORMAT csv, HEADER true)".formatted(query, escapeQuotes(file)));
        consumer.loadFile(entry.getKey(), file);
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static void copyFile(Connection connection, String tableName, Path file)
      throws SQLException, IOException {
    try (InputStream input = Files.newInputStream(file)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY %s FROM STDIN (FORMAT csv, HEADER true)".formatted(tableName), input);
    }
  }

  private static Map<String, List<String>> computeLiterals(Map<String, String> queries)
      throws SQLException {
    Map<String, List<String>> literals = new HashMap<>();
    try (Connection generator = DriverManager.getConnection(IN_MEMORY_URL);
        Statement statement = generator.createStatement()) {
      for (Map.Entry<String, String> entry : queries.entrySet()) {
        for (ResultSet rows = statement.executeQuery(entry.getValue()); rows.next(); ) {
          literals.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>()).add(rows.getString(1));
        }
      }
    }
    return literals;
  }

  private static Map<String, String> readNamedStatements(Path file) throws IOException {
    return SqlScripts.parseNamedStatements(Files.readString(file));
  }

  private static <T> T getParameter(Map<String, T> values, String name) {
    T value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "parameter %s has no value; the defined ones are %s".formatted(name, values.keySet()));
    }
    return value;
  }

  private static String escapeQuotes(Object value) {
    return value.toString().replace("'", "''");
  }
}
