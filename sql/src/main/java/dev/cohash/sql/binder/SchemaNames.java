package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.system.SystemCatalog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Resolves the names of user tables, which are all in the schema {@code public}. */
final class SchemaNames {
  private SchemaNames() {}

  static boolean isUserSchema(QualifiedName name) {
    return name.schemaName() == null || name.schemaName().equals(SystemCatalog.USER_SCHEMA);
  }

  /** Returns the name of an object that a statement creates or drops. */
  static String getUserObjectName(QualifiedName name) {
    if (!isUserSchema(name)) {
      throw createUnsupportedError(
          "changing schema \"" + name.schemaName() + "\"",
          "All tables and views are in the schema public.");
    }
    return name.name();
  }

  static String getTemporaryName(QualifiedName name) {
    if (name.schemaName() != null && !name.schemaName().equals(SystemCatalog.TEMPORARY_SCHEMA)) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    return name.name();
  }

  static Table resolveTable(Catalog catalog, QualifiedName name) {
    if (isUserSchema(name) && catalog.findView(name.name()).isPresent()) {
      throw createError(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is a view, not a table", name);
    }
    return catalog
        .findTable(name.name())
        .filter(_ -> isUserSchema(name))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"" + name + "\" does not exist",
                    Spelling.createHint(
                        "table", name.name(), Lists.transform(catalog.tables(), Table::name))));
  }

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
