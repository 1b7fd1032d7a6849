package dev.cohash.coordinator.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.common.primitives.Booleans;
import dev.cohash.common.catalog.CatalogChange.Creator;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.digest.HashSum;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.context.TemporaryView;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The temporary tables and views of one session. They are in the coordinator's memory, and a query
 * carries their rows to the nodes. A rollback undoes their changes.
 */
public final class TemporaryTables {
  static final int MAX_TABLE_COUNT = 100;
  static final int MAX_ROW_COUNT = 100_000;
  static final int MAX_SESSION_BYTES = 16 << 20;
  private static final long INPUT_COPY_COUNT = 4;

  private final ClientMemory.Account memory;

  private Map<String, Contents> committedTables = Map.of();
  private Map<String, Contents> tables = new LinkedHashMap<>();
  private boolean changed;

  /** The bytes of the committed tables and of everything that the transaction has added. */
  private int reservedBytes;

  private record Contents(
      Table table, Batch rows, int byteCount, @Nullable TemporaryView view, Creator creator) {}

  public TemporaryTables(ClientMemory.Account memory) {
    this.memory = memory;
  }

  public List<SystemTable> listTables() {
    return tables.values().stream()
        .map(
            contents ->
                new SystemTable(
                    Schema.TEMPORARY,
                    contents.table().name().localName(),
                    // A table declares the scale of a computed numeric, and a view must not.
                    contents.view() == null
                        ? contents.table().columns()
                        : contents.view().definition().columns(),
                    contents.rows()::toRows,
                    contents.view(),
                    contents.creator()))
        .toList();
  }

  public boolean containsTable(String name) {
    return tables.containsKey(name);
  }

  /** Returns at least those tables from before the transaction that {@code sql} may read. */
  List<String> findCommittedNames(String sql) {
    if (committedTables.isEmpty()) {
      return List.of();
    }
    String text = normalizeName(sql);
    List<String> names =
        committedTables.keySet().stream()
            .filter(name -> text.contains(normalizeName(name)))
            .toList();
    return names.stream().anyMatch(name -> requireNonNull(committedTables.get(name)).view() != null)
        ? List.copyOf(committedTables.keySet())
        : names;
  }

  /** Returns a digest of what the tables {@code names} had before the transaction. */
  String digestCommittedTables(Set<String> names) {
    return committedTables.values().stream()
        .filter(contents -> names.contains(contents.table().name().localName()))
        .map(
            contents ->
                contents.table().name().localName()
                    + contents.table().columns().stream().map(Column::name).toList()
                    + (contents.view() == null
                        ? HashSum.hashRows(contents.rows(), 0).formatSum()
                        : formatQuery(contents.view().definition())))
        .sorted()
        .collect(Collectors.joining(" "));
  }

  /** Returns the definitions of the views that {@code sql} names, also through other views. */
  List<String> listViewDefinitions(String sql) {
    return findViews(sql).entrySet().stream()
        .map(
            entry ->
                entry.getKey() + entry.getValue().columnNames() + formatQuery(entry.getValue()))
        .toList();
  }

  /** Returns the settings by which the literals of the same views are read. */
  List<InputSettings> listViewSettings(String sql) {
    return findViews(sql).values().stream()
        .map(View::inputSettings)
        .filter(Objects::nonNull)
        .toList();
  }

  private Map<String, View> findViews(String sql) {
    Map<String, View> definitionsByName = new TreeMap<>();
    collectViewDefinitions(sql, definitionsByName);
    return definitionsByName;
  }

  private void collectViewDefinitions(String sql, Map<String, View> definitionsByName) {
    for (Contents contents : tables.values()) {
      String name = contents.table().name().localName();
      if (contents.view() != null
          && !definitionsByName.containsKey(name)
          && containsName(sql, name)) {
        View view = contents.view().definition();
        definitionsByName.put(name, view);
        collectViewDefinitions(view.querySql(), definitionsByName);
      }
    }
  }

  /**
   * Returns the query of {@code view} and the names of its relations. Omits those in public and the
   * system schemas, as the stored digests of format 3 do.
   */
  private static String formatQuery(View view) {
    return view.querySql()
        + view.listDependencyNames().stream()
            .filter(name -> !name.schemaName().equals(Schema.PUBLIC))
            .filter(name -> !Schema.isReservedName(name.schemaName()))
            .map(name -> "\0" + name)
            .collect(Collectors.joining());
  }

  private static boolean containsName(String sql, String name) {
    return Pattern.compile(
            "(?<!\\w)" + Pattern.quote(name.replace("\"", "\"\"")) + "(?!\\w)",
            Pattern.CASE_INSENSITIVE)
        .matcher(sql)
        .find();
  }

  /** Returns whether the current transaction has changed a table. */
  boolean isChanged() {
    return changed;
  }

  /**
   * Creates or replaces an empty table, or {@code view} with the name and columns of {@code table}.
   */
  public void createTable(Table table, @Nullable TemporaryView view, Creator creator) {
    checkLimit(
        Sets.union(tables.keySet(), Set.of(table.name().localName())).size(),
        MAX_TABLE_COUNT,
        "tables in a session");
    int byteCount =
        reserveBytes((long) table.toString().length() + Objects.toString(view, "").length());
    tables.put(
        table.name().localName(),
        new Contents(
            table, Batch.fromRows(table.getColumnTypes(), List.of()), byteCount, view, creator));
  }

  public void dropTables(List<String> names) {
    changed |= tables.keySet().removeAll(names);
  }

  public void dropAllTables() {
    dropTables(List.copyOf(tables.keySet()));
  }

  public void appendRows(String name, Batch newRows) {
    Contents contents = requireNonNull(tables.get(name));
    checkLimit(
        (long) contents.rows().rowCount() + newRows.rowCount(), MAX_ROW_COUNT, "rows in a table");
    checkLimit(newRows.countExpandedBytes(), MAX_SESSION_BYTES, "bytes in a session");
    // A vector takes 8 bytes per value, and the encoded form accounts for the texts.
    int byteCount =
        reserveBytes(
            (long) Long.BYTES * newRows.rowCount() * newRows.columns().size()
                + newRows.toBytes().length);
    Table table = contents.table();
    Batch rows =
        Batch.concatenateBatches(table.getColumnTypes(), List.of(contents.rows(), newRows));
    checkNotNull(table, newRows);
    checkPrimaryKey(table, rows);
    tables.put(
        name,
        new Contents(table, rows, contents.byteCount() + byteCount, null, contents.creator()));
  }

  void endTransaction(boolean committed) {
    if (!changed) {
      return;
    }
    if (committed) {
      committedTables = tables;
    }
    tables = new LinkedHashMap<>(committedTables);
    changed = false;
    int usedBytes = tables.values().stream().mapToInt(Contents::byteCount).sum();
    memory.releaseBytes(reservedBytes - usedBytes);
    reservedBytes = usedBytes;
  }

  /** Runs {@code reader}, whose buffers take up to a few times the bytes that it has read. */
  public long readInput(InputStream input, StatementResult.CopyReader reader) throws IOException {
    AtomicLong inputBytes = new AtomicLong();
    try {
      return reader.readRows(
          new FilterInputStream(input) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              int readCount = in.read(buffer, offset, length);
              long byteCount = INPUT_COPY_COUNT * Math.max(0, readCount);
              memory.reserveBytes(byteCount);
              inputBytes.addAndGet(byteCount);
              return readCount;
            }
          });
    } finally {
      memory.releaseBytes(inputBytes.get());
    }
  }

  /** Releases all memory, at the end of the session. */
  public void close() {
    dropAllTables();
    endTransaction(true);
  }

  private static String normalizeName(String text) {
    return Ascii.toLowerCase(text).replace("\"", "");
  }

  private int reserveBytes(long byteCount) {
    checkLimit(reservedBytes + byteCount, MAX_SESSION_BYTES, "bytes in a session");
    memory.reserveBytes(byteCount);
    changed = true;
    reservedBytes += (int) byteCount;
    return (int) byteCount;
  }

  private static void checkNotNull(Table table, Batch rows) {
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      Column column = table.columns().get(columnIndex);
      boolean[] nulls = rows.columns().get(columnIndex).nulls();
      int rowIndex = column.nullable() || nulls == null ? -1 : Booleans.indexOf(nulls, true);
      if (rowIndex >= 0 && rowIndex < rows.rowCount()) {
        throw new SqlException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of temporary table \"%s\" violates not-null constraint"
                .formatted(column.name(), table.name().localName()));
      }
    }
  }

  private static void checkPrimaryKey(Table table, Batch rows) {
    if (table.primaryKey().isEmpty()) {
      return;
    }
    Batch keys = rows.selectColumns(table.primaryKey());
    Set<List<@Nullable Object>> seenKeys = new HashSet<>();
    for (int rowIndex = 0; rowIndex < keys.rowCount(); rowIndex++) {
      if (!seenKeys.add(keys.getRow(rowIndex))) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key %s in row %d of temporary table \"%s\""
                .formatted(keys.getRow(rowIndex), rowIndex + 1, table.name().localName()));
      }
    }
  }

  private static void checkLimit(long count, int maximum, String unit) {
    if (count > maximum) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "temporary tables are limited to %d %s".formatted(maximum, unit),
          "Larger data belongs in a permanent table.");
    }
  }
}
