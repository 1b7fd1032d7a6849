package dev.cohash.bench.depth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.cohash.bench.check.DuckDatabase;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * The TPC-H data set and its 22 queries, with the literals of the specification's validation run.
 * Orders and line items are co-hashed by customer, and the other tables are replicated.
 */
public record TpchWorkload(double scaleFactor, int batchCount) implements Workload {
  public static final int QUERY_COUNT = 22;

  static final double LINES_PER_SCALE_FACTOR = 6e6;

  private static final String REPLICATED = "DISTRIBUTED REPLICATED";

  /** {@code primaryKey} lists column names. */
  private record Table(TpchTable<?> source, String primaryKey, String distribution) {}

  /** The tables that the first batch loads whole. */
  private static final List<Table> DIMENSIONS =
      List.of(
          new Table(TpchTable.REGION, "r_regionkey", REPLICATED),
          new Table(TpchTable.NATION, "n_nationkey", REPLICATED),
          new Table(TpchTable.PART, "p_partkey", REPLICATED),
          new Table(TpchTable.SUPPLIER, "s_suppkey", REPLICATED),
          new Table(TpchTable.PART_SUPPLIER, "ps_partkey, ps_suppkey", REPLICATED),
          new Table(TpchTable.CUSTOMER, "c_custkey", "DISTRIBUTED BY (c_custkey)"));

  private static final List<Table> FACTS =
      List.of(
          new Table(TpchTable.ORDERS, "o_orderkey", "COLOCATE WITH customer (o_custkey)"),
          new Table(
              TpchTable.LINE_ITEM,
              "l_orderkey, l_linenumber",
              "COLOCATE WITH orders (l_orderkey)"));

  private static final Map<String, String> REFERENCED_KEYS =
      Map.of(
          "o_custkey", "customer (c_custkey)",
          "l_orderkey", "orders (o_orderkey)",
          "l_partkey", "part (p_partkey)",
          "l_suppkey", "supplier (s_suppkey)");

  /** Returns the text of a query's {@code sql} or {@code result} file, without comments. */
  public static String readResource(int queryNumber, String extension) {
    URL resource =
        Resources.getResource("io/trino/tpch/queries/q%d.%s".formatted(queryNumber, extension));
    try {
      return Resources.toString(resource, UTF_8)
          .lines()
          .filter(line -> !line.startsWith("--") && !line.isBlank())
          .collect(joining("\n"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a query, which may read a view that the loads have created. */
  public static String getQuerySql(int queryNumber) {
    return readStatements(queryNumber).getLast();
  }

  @Override
  public void loadCluster(Connection connection) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : listSchemaStatements()) {
        statement.execute(sql);
      }
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        statement.execute("BEGIN");
        for (Table table : listTables(batchIndex)) {
          String sql = "COPY %s FROM STDIN (DELIMITER '|')".formatted(table.source.getTableName());
          writeRows(
              table,
              batchIndex,
              new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql));
        }
        statement.execute("COMMIT");
      }
    }
  }

  @Override
  public void loadReference(DuckDatabase reference) throws SQLException, IOException {
    reference.createTables(listSchemaStatements());
    Path file = reference.getDatabaseFile().resolveSibling("rows.csv");
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      for (Table table : listTables(batchIndex)) {
        writeRows(table, batchIndex, Files.newOutputStream(file));
        reference.consumeFile(table.source.getTableName(), file, "HEADER false, DELIMITER '|'");
      }
    }
  }

  @Override
  public List<Query> listQueries() {
    return IntStream.rangeClosed(1, QUERY_COUNT)
        .mapToObj(
            number -> {
              String sql = getQuerySql(number);
              return new Query("q" + number, _ -> new Statements(sql, sql));
            })
        .toList();
  }

  private static List<Table> listTables(int batchIndex) {
    return batchIndex == 0 ? Stream.concat(DIMENSIONS.stream(), FACTS.stream()).toList() : FACTS;
  }

  private static List<String> readStatements(int queryNumber) {
    return Splitter.on(';')
        .trimResults()
        .omitEmptyStrings()
        .splitToList(readResource(queryNumber, "sql"));
  }

  private static List<String> listSchemaStatements() {
    List<String> statements = new ArrayList<>();
    for (Table table : listTables(0)) {
      statements.add(
          "CREATE TABLE %s (%s,\n PRIMARY KEY (%s)\n) %s"
              .formatted(
                  table.source.getTableName(),
                  table.source.getColumns().stream()
                      .map(TpchWorkload::formatColumn)
                      .collect(joining(", ")),
                  table.primaryKey,
                  table.distribution));
    }
    for (int queryNumber = 1; queryNumber <= QUERY_COUNT; queryNumber++) {
      List<String> queryStatements = readStatements(queryNumber);
      statements.addAll(queryStatements.subList(0, queryStatements.size() - 1));
    }
    return statements;
  }

  private static String formatColumn(TpchColumn<?> column) {
    String type =
        switch (column.getType().getBase()) {
          case IDENTIFIER -> "bigint";
          case INTEGER -> "integer";
          case DATE -> "date";
          case DOUBLE -> "numeric(15,2)";
          case VARCHAR -> "varchar(%d)".formatted(column.getType().getPrecision().orElseThrow());
        };
    String referencedKey = REFERENCED_KEYS.get(column.getColumnName());
    return "%s %s%s"
        .formatted(
            column.getColumnName(),
            type,
            referencedKey == null ? "" : " REFERENCES " + referencedKey);
  }

  /** Writes one batch of {@code table}, and closes {@code output}. */
  private void writeRows(Table table, int batchIndex, OutputStream output) throws IOException {
    int partCount = FACTS.contains(table) ? batchCount : 1;
    try (Writer writer = new BufferedWriter(new OutputStreamWriter(output, UTF_8))) {
      for (TpchEntity row : table.source.createGenerator(scaleFactor, batchIndex + 1, partCount)) {
        String line = row.toLine();
        writer.append(line, 0, line.length() - "|".length()).append('\n');
      }
    }
  }
}
