package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.cohash.system.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Seeded upserts and deletes, after which segments hold superseded and deleted rows. */
final class Modifications {
  private static final int UPDATED_PERCENT = 25;
  private static final int DELETED_PERCENT = 8;

  private Modifications() {}

  /** Modifies each table with a primary key; {@code distributed} says whether it is in Cohash. */
  static void modifyTables(SyntheticSchema schema, Connection connection, boolean distributed)
      throws SQLException {
    Random random = new Random(schema.batchCount());
    List<SyntheticTable> keyedTables =
        schema.tables().stream()
            .filter(table -> !table.primaryKey.isEmpty() && table.rowCount > 0)
            .toList();
    for (SyntheticTable table : keyedTables) {
      updateRows(table, connection, random);
    }
    for (SyntheticTable table : keyedTables) {
      if (table.isPartitioned()) {
        String keys =
            drawRows(table, DELETED_PERCENT, random)
                .mapToObj(rowIndex -> matchKey(table, rowIndex))
                .collect(joining(" OR "));
        Sql.execute(connection, "DELETE FROM %s WHERE %s".formatted(table.name, keys));
      }
    }
    // Cohash deletes the descendants of a row with it.
    for (SyntheticTable table : distributed ? List.<SyntheticTable>of() : schema.tables()) {
      for (SyntheticTable.Reference reference : table.references) {
        deleteOrphans(table, reference, connection);
      }
    }
  }

  /** Gives the last column of some rows the value of another row, or NULL. */
  private static void updateRows(SyntheticTable table, Connection connection, Random random)
      throws SQLException {
    SyntheticTable.Column column = table.columns.getLast();
    String rows =
        drawRows(table, UPDATED_PERCENT, random).mapToObj(table::formatRow).collect(joining(", "));
    String value = column.values().get(random.nextInt(table.rowCount));
    Sql.execute(
        connection,
        "INSERT INTO %s VALUES %s ON CONFLICT (%s) DO UPDATE SET %s = %s"
            .formatted(
                table.name,
                rows,
                String.join(", ", table.primaryKey),
                column.name(),
                value == null || random.nextBoolean() ? "NULL" : "'" + value + "'"));
  }

  private static void deleteOrphans(
      SyntheticTable table, SyntheticTable.Reference reference, Connection connection)
      throws SQLException {
    String hasKey =
        reference.columnNames().stream()
            .map(name -> "c." + name + " IS NOT NULL")
            .collect(joining(" AND "));
    String matchesParent =
        Streams.zip(
                reference.columnNames().stream(),
                reference.parent().primaryKey.stream(),
                "c.%s = p.%s"::formatted)
            .collect(joining(" AND "));
    Sql.execute(
        connection,
        "DELETE FROM %s c WHERE %s AND NOT EXISTS (SELECT 1 FROM %s p WHERE %s)"
            .formatted(table.name, hasKey, reference.parent().name, matchesParent));
  }

  /** Returns a random subset of the row indexes, which includes the last. */
  private static IntStream drawRows(SyntheticTable table, int percent, Random random) {
    return IntStream.range(0, table.rowCount)
        .filter(rowIndex -> random.nextInt(100) < percent || rowIndex == table.rowCount - 1);
  }

  private static String matchKey(SyntheticTable table, int rowIndex) {
    return table.primaryKey.stream()
        .map(name -> "%s = '%s'".formatted(name, table.getColumn(name).values().get(rowIndex)))
        .collect(joining(" AND ", "(", ")"));
  }
}
