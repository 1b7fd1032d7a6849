package dev.cohash.common.catalog;

import dev.cohash.common.format.InputSettings;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A named query, bound again at each use.
 *
 * @param dependencyColumnCounts the column count, when the view was created, of each table and view
 *     that it names; columns added later are invisible to it
 * @param inputSettings those of the session that created the view, by which its literals are read;
 *     null in a view that release 0.1.0 stored
 */
public record View(
    String name,
    List<Column> columns,
    String querySql,
    Map<String, Integer> dependencyColumnCounts,
    @Nullable InputSettings inputSettings) {
  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  /** Returns the names of the tables and views that the query names. */
  public List<String> dependencies() {
    return dependencyColumnCounts.keySet().stream().sorted().toList();
  }
}
