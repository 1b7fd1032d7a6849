package dev.cohash.sql.system;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.type.Constants.createText;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.sql.parser.Tokens;
import java.util.List;
import java.util.Set;

/** Writes parts of table definitions as SQL. */
public final class Definitions {
  private static final Set<String> RESERVED_WORDS = Set.copyOf(Tokens.getReservedWords());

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
                  quoteName(catalog.getTable(key.referencedTableId()).name()),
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
        .map(column -> quoteName(column.name()))
        .collect(joining(", ", "(", ")"));
  }

  public static String quoteName(String name) {
    if (RESERVED_WORDS.contains(name)) {
      return '"' + name + '"';
    }
    return (String)
        requireNonNull(
            ConstantEvaluator.evaluateConstant(
                createCall(DataType.TEXT, ScalarFunction.QUOTE_IDENT, createText(name))));
  }
}
