package dev.cohash.sql.system;

import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A row of pg_constraint.
 *
 * @param referencedTable null for a primary key or CHECK constraint
 * @param conditionSql null for a key
 */
public record Constraint(
    long oid,
    String name,
    Table table,
    List<Integer> columnIndexes,
    @Nullable Table referencedTable,
    @Nullable String conditionSql) {

  /** Returns the text of {@code pg_get_constraintdef}, with {@code visibleNames} unqualified. */
  public String getDefinition(Set<RelationName> visibleNames) {
    if (conditionSql != null) {
      return "CHECK (" + conditionSql + ")";
    }
    String columns = Definitions.listColumns(table, columnIndexes);
    return referencedTable == null
        ? "PRIMARY KEY " + columns
        : "FOREIGN KEY %s REFERENCES %s%s%s"
            .formatted(
                columns,
                Definitions.quoteName(
                    referencedTable.name(), visibleNames.contains(referencedTable.name())),
                Definitions.listColumns(referencedTable, referencedTable.primaryKey()),
                cascadesDeletes() ? " ON DELETE CASCADE" : "");
  }

  boolean cascadesDeletes() {
    return referencedTable != null
        && table.cascadesDeletes(new ForeignKey(columnIndexes, referencedTable.id()));
  }
}
