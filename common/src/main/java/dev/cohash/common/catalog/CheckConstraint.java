package dev.cohash.common.catalog;

import java.util.Map;

/**
 * A condition that no row of a table may make false. It is bound again at each use.
 *
 * @param tableName the table's name at the definition, by which {@code condition} may qualify
 *     columns
 * @param columnIndexes the columns that {@code condition} reads, by their names at the definition
 */
public record CheckConstraint(
    String name, Column.Default condition, String tableName, Map<String, Integer> columnIndexes) {
  public String describeViolation(RelationName relation) {
    return "new row for relation \"%s\" violates check constraint \"%s\"".formatted(relation, name);
  }
}
