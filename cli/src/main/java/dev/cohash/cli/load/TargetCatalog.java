package dev.cohash.cli.load;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.PgType;
import dev.cohash.load.copy.FileHeader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the loader reads from the cluster before it starts.
 *
 * @param tables by {@code schema.table}, and by the name alone if the search path finds that: their
 *     columns, with the OID as the id; keys are the server's concern
 */
record TargetCatalog(Map<String, Table> tables) {
  /** Behind a pooler, a session's setting would also apply to other clients. */
  static final String BEGIN_WITH_DEADLINE = "BEGIN; SET LOCAL cohash.deadline = '1min'";

  private static final String COLUMNS_QUERY =
      """
      SELECT c.oid, relname, attname, atttypid, atttypmod, attnotnull AND NOT atthasdef,
        nspname, pg_table_is_visible(c.oid)
      FROM pg_catalog.pg_class c
        JOIN pg_catalog.pg_attribute ON attrelid = c.oid
        JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
      WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'cohash')
        AND relkind = 'r' AND attnum > 0 ORDER BY c.oid, attnum""";

  static TargetCatalog readCatalog(Connection connection) throws SQLException {
    TargetCatalog catalog = new TargetCatalog(new TreeMap<>());
    try (Statement statement = connection.createStatement()) {
      statement.execute(BEGIN_WITH_DEADLINE);
      Map<RelationName, Integer> oids = new HashMap<>();
      ListMultimap<RelationName, Column> columns = ArrayListMultimap.create();
      Set<RelationName> visibleNames = new HashSet<>();
      for (ResultSet row = statement.executeQuery(COLUMNS_QUERY); row.next(); ) {
        RelationName name = new RelationName(row.getString(7), row.getString(2));
        oids.put(name, row.getInt(1));
        if (row.getBoolean(8)) {
          visibleNames.add(name);
        }
        columns.put(
            name,
            new Column(
                row.getString(3),
                PgType.decodeType(row.getInt(4), row.getInt(5)),
                !row.getBoolean(6)));
      }
      oids.forEach(
          (name, oid) -> {
            Table table = createTable(oid, name, columns.get(name));
            catalog.tables.putIfAbsent(name.schemaName() + "." + name.localName(), table);
            if (visibleNames.contains(name)) {
              catalog.tables.put(name.localName(), table);
            }
          });
      statement.execute("COMMIT");
    }
    return catalog;
  }

  static long readClusterId(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(BEGIN_WITH_DEADLINE);
      ResultSet row = statement.executeQuery("SELECT cluster_id FROM cohash.identity");
      row.next();
      long clusterId = row.getLong(1);
      statement.execute("COMMIT");
      return clusterId;
    }
  }

  static Table createTable(int id, RelationName name, List<Column> columns) {
    return new Table(id, name, columns, List.of(), List.of(), new Distribution.Replicated());
  }

  /** Returns the column of that name, or the only one that differs just in case and punctuation. */
  static Optional<Column> findColumn(List<Column> columns, String name) {
    String normalizedName = FileHeader.normalizeName(name);
    List<Column> matches =
        columns.stream()
            .filter(column -> FileHeader.normalizeName(column.name()).equals(normalizedName))
            .toList();
    return matches.stream()
        .filter(column -> matches.size() == 1 || column.name().equals(name))
        .findFirst();
  }

  Table getTable(BatchFiles.TableFile file) {
    try {
      return getTable(file.tableName());
    } catch (SqlException e) {
      throw BadRows.addFile(file, e);
    }
  }

  /** Returns the table of that name, or the only one that differs just in case and punctuation. */
  Table getTable(String name) {
    Table table = tables.get(name);
    if (table != null) {
      return table;
    }
    List<Table> similarTables =
        tables.values().stream()
            .filter(
                other ->
                    other.equals(tables.get(other.name().localName()))
                        && FileHeader.normalizeName(other.name().localName())
                            .equals(FileHeader.normalizeName(name)))
            .distinct()
            .toList();
    // The dot after a schema's name is not punctuation.
    if (similarTables.size() != 1 || name.contains(".")) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "table \"%s\" does not exist; the tables are %s"
              .formatted(
                  name,
                  tables.values().stream()
                      .map(other -> other.name().toString())
                      .distinct()
                      .sorted()
                      .toList()),
          "Create it, or name the file's table as TABLE=FILE or SCHEMA.TABLE=FILE.");
    }
    return similarTables.getFirst();
  }
}
