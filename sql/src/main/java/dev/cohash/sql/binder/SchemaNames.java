package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Resolves and checks lists of column names. */
final class SchemaNames {
  private SchemaNames() {}

  /** Returns the indexes of the columns {@code names}; all columns if there are no names. */
  static List<Integer> resolveColumns(Table table, List<String> names) {
    if (names.isEmpty()) {
      return table.listColumnIndexes();
    }
    checkDistinctColumns(names);
    return names.stream()
        .map(
            name ->
                table
                    .findColumnIndex(name)
                    .orElseThrow(
                        () ->
                            new SqlException(
                                SqlState.UNDEFINED_COLUMN,
                                "column \"%s\" of relation \"%s\" does not exist"
                                    .formatted(name, table.name()),
                                Spelling.createHint(
                                    "column",
                                    name,
                                    Lists.transform(table.columns(), Column::name)))))
        .toList();
  }

  static void checkDistinctColumns(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once", name);
      }
    }
  }
}
