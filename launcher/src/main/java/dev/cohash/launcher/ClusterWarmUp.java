package dev.cohash.launcher;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Queries the largest table of a restarted cluster through each coordinator. The warm-up of each
 * process only links its classes. Compiling the scans, growing the heaps and connecting the
 * processes would otherwise take the shared cores from the first queries, for several deadlines.
 */
final class ClusterWarmUp {
  /** The cold processes scan fewer rows in a small part of the default deadline. */
  private static final long MIN_ROW_COUNT = 100_000;

  private static final int MAX_TABLE_COUNT = 64;
  private static final int MAX_COLUMN_COUNT = 4;

  /** Exact answers and estimates run different code. */
  private static final List<Integer> SAMPLE_PERCENTS = List.of(100, 5, 100, 5);

  /** The few small queries that choose the table take seconds only on starved cores. */
  private static final Duration PREPARATION_DEADLINE = Duration.ofSeconds(20);

  /** A scan of a large table is stopped after this time. */
  private static final Duration SCAN_DEADLINE = Duration.ofSeconds(3);

  private record Table(long oid, String quotedName) {}

  private ClusterWarmUp() {}

  /** Ignores errors, since a cold cluster is still correct. Each query has a deadline. */
  static void runQueries(List<String> sqlUrls) {
    try (Connection connection = openConnection(sqlUrls.getFirst(), PREPARATION_DEADLINE, 1);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      createQuery(connection)
          .ifPresent(sql -> sqlUrls.forEach(url -> executor.execute(() -> repeatQuery(url, sql))));
    } catch (SQLException _) {
      // The cluster has no table that can be read now.
    }
  }

  /** Returns a grouping of the largest table, or empty if the cluster has few rows. */
  private static Optional<String> createQuery(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      String rowCount =
          queryTexts(statement, "SELECT coalesce(sum(row_count), 0) FROM cohash.partitions")
              .getFirst();
      List<Table> tables =
          Long.parseLong(rowCount) < MIN_ROW_COUNT ? List.of() : listTables(statement);
      if (tables.isEmpty()) {
        return Optional.empty();
      }
      Table table = findLargestTable(statement, tables);
      List<String> columns = listNumericColumns(statement, table);
      List<String> joins = listJoins(statement, table);
      return Optional.of(
          "SELECT count(*)%s FROM %s t%s%s"
              .formatted(
                  columns.stream().map(", sum(%s)"::formatted).collect(joining()),
                  table.quotedName(),
                  String.join("", joins),
                  columns.isEmpty()
                      ? ""
                      : " GROUP BY %s::bigint %% 100".formatted(columns.getFirst())));
    }
  }

  private static List<Table> listTables(Statement statement) throws SQLException {
    String sql =
        """
        SELECT c.oid, quote_ident(n.nspname) || '.' || quote_ident(c.relname)
        FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relkind = 'r' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'cohash')
        ORDER BY c.oid LIMIT %d"""
            .formatted(MAX_TABLE_COUNT);
    List<Table> tables = new ArrayList<>();
    try (ResultSet row = statement.executeQuery(sql)) {
      while (row.next()) {
        tables.add(new Table(row.getLong(1), row.getString(2)));
      }
    }
    return tables;
  }

  /** The manifest proves each count, so a small sample suffices. */
  private static Table findLargestTable(Statement statement, List<Table> tables)
      throws SQLException {
    String counts =
        IntStream.range(0, tables.size())
            .mapToObj(
                index ->
                    "SELECT %d, count(*) FROM %s".formatted(index, tables.get(index).quotedName()))
            .collect(joining(" UNION ALL "));
    try (ResultSet row = statement.executeQuery(counts + " ORDER BY 2 DESC NULLS LAST")) {
      return tables.get(row.next() ? row.getInt(1) : 0);
    }
  }

  private static List<String> listNumericColumns(Statement statement, Table table)
      throws SQLException {
    return queryTexts(
        statement,
        """
        SELECT 't.' || quote_ident(attname) FROM pg_attribute
        WHERE attrelid = %d AND attnum > 0
          AND format_type(atttypid, NULL) IN ('smallint', 'integer', 'bigint', 'numeric')
        ORDER BY attnum LIMIT %d"""
            .formatted(table.oid(), MAX_COLUMN_COUNT));
  }

  /** Returns one join for each foreign key of one column. */
  private static List<String> listJoins(Statement statement, Table table) throws SQLException {
    return queryTexts(
        statement,
        """
        SELECT ' JOIN ' || quote_ident(n.nspname) || '.' || quote_ident(c.relname) || ' p' || k.oid
          || ' ON t.' || quote_ident(a.attname) || ' = p' || k.oid || '.' || quote_ident(b.attname)
        FROM pg_constraint k JOIN pg_class c ON c.oid = k.confrelid
          JOIN pg_namespace n ON n.oid = c.relnamespace
          JOIN pg_attribute a ON a.attrelid = k.conrelid AND a.attnum = k.conkey[1]
          JOIN pg_attribute b ON b.attrelid = k.confrelid AND b.attnum = k.confkey[1]
        WHERE k.conrelid = %d AND k.contype = 'f' AND cardinality(k.conkey) = 1
        ORDER BY a.attnum LIMIT %d"""
            .formatted(table.oid(), MAX_COLUMN_COUNT));
  }

  private static void repeatQuery(String sqlUrl, String sql) {
    for (int samplePercent : SAMPLE_PERCENTS) {
      try (Connection connection = openConnection(sqlUrl, SCAN_DEADLINE, samplePercent);
          Statement statement = connection.createStatement()) {
        statement.execute(sql);
      } catch (SQLException _) {
        // A refused query has compiled code too.
      }
    }
  }

  private static Connection openConnection(String sqlUrl, Duration deadline, int samplePercent)
      throws SQLException {
    Connection connection = SqlUrl.openConnection(sqlUrl, PREPARATION_DEADLINE.multipliedBy(2));
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET cohash.answer_mode = best_effort; SET cohash.deadline = '%ds'; SET cohash.sample_percent = %d"
              .formatted(deadline.toSeconds(), samplePercent));
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private static List<String> queryTexts(Statement statement, String sql) throws SQLException {
    List<String> texts = new ArrayList<>();
    try (ResultSet row = statement.executeQuery(sql)) {
      while (row.next()) {
        texts.add(row.getString(1));
      }
    }
    return texts;
  }
}
