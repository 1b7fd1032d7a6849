package dev.cohash.sql.context;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A read-only table whose rows the coordinator computes.
 *
 * @param rows returns rows of boxed values; called when a statement that names the table is bound
 * @param view the query of a temporary view, which replaces {@code rows}
 * @param creator the owner of a temporary relation
 */
public record SystemTable(
    String schemaName,
    String name,
    List<Column> columns,
    Supplier<? extends List<? extends List<?>>> rows,
    @Nullable TemporaryView view,
    CatalogChange.@Nullable Creator creator) {
  public SystemTable(
      String schemaName,
      String name,
      List<Column> columns,
      Supplier<? extends List<? extends List<?>>> rows) {
    this(schemaName, name, columns, rows, null, null);
  }

  public RelationName getQualifiedName() {
    return new RelationName(schemaName, name);
  }
}
