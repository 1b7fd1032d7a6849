package dev.cohash.common.catalog;

import java.util.List;
import java.util.Map;

/**
 * A named query, bound again at each use.
 *
 * @param dependencyColumnCounts the column count, when the view was created, of each table and view
 *     that it names; columns added later are invisible to it
 */
public record View(
    String name,
    List<Column> columns,
    String querySql,
    Map<String, Integer> dependencyColumnCounts) {
  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  /** Returns the names of the tables and views that the query names. */
  public List<String> dependencies() {
    return dependencyColumnCounts.keySet().stream().sorted().toList();
  }
}
