package dev.cohash.sql.system;

import static java.util.stream.Collectors.joining;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.sql.parser.Tokens;
import java.util.List;

/** Writes parts of table definitions as SQL. */
public final class Definitions {

  private Definitions() {}

  /** Returns the clause of CREATE TABLE that gives {@code table} its distribution. */
  public static String describeDistribution(Catalog catalog, Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> "DISTRIBUTED REPLICATED";
      case Distribution.Hashed hashed ->
          "DISTRIBUTED BY " + listColumns(table, hashed.columnIndexes()) + describeOptions(table);
      case Distribution.Colocated(ForeignKey key) ->
          "COLOCATE WITH %s %s%s"
              .formatted(
                  quoteParentName(catalog.getTable(key.referencedTableId()).name()),
                  listColumns(table, key.columnIndexes()),
                  table.cascadesDeletes(key) ? " ON DELETE CASCADE" : "");
    };
  }

  private static String describeOptions(Table table) {
    Long threshold = table.splitThreshold();
    return threshold == null
        ? ""
        : " WITH (split_threshold = %s)"
            .formatted(threshold == Table.SPLITTING_DISABLED ? "off" : threshold);
  }

  /** Returns the names of the columns in parentheses. */
  public static String listColumns(Table table, List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(table.columns()::get)
        .filter(column -> !column.isDropped())
        .map(column -> Tokens.quoteName(column.name()))
        .collect(joining(", ", "(", ")"));
  }

  static String quoteName(RelationName name, boolean omitsSchema) {
    return (omitsSchema ? "" : Tokens.quoteName(name.schemaName()) + ".")
        + Tokens.quoteName(name.localName());
  }

  private static String quoteParentName(RelationName name) {
    return quoteName(name, name.schemaName().equals(Schema.PUBLIC));
  }
}
