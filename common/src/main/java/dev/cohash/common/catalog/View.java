package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.cohash.common.format.InputSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A named query, bound again at each use.
 *
 * @param dependencies the tables and views that the query names
 * @param searchPath that of its creation, by which its regclass constants are read
 * @param inputSettings those of the session that created the view, by which its literals are read;
 *     null in a view that release 0.1.0 stored
 */
public record View(
    RelationName name,
    List<Column> columns,
    String querySql,
    List<Dependency> dependencies,
    List<String> searchPath,
    @Nullable InputSettings inputSettings) {
  /**
   * What a name in the query meant when the view was created, which no search path changes.
   *
   * @param originalName the relation's name at that time
   * @param isUnqualified whether the query may name it without its schema
   * @param name its current name
   * @param columnCount its column count at that time; later columns are invisible to the view
   */
  public record Dependency(
      RelationName originalName, boolean isUnqualified, RelationName name, int columnCount) {
    public boolean matchesReference(@Nullable String schemaName, String localName) {
      return originalName.localName().equals(localName)
          && (schemaName == null ? isUnqualified : originalName.schemaName().equals(schemaName));
    }
  }

  /** Formats 1 to 3 store {@code columnCounts}, by name, instead of {@code dependencies}. */
  @JsonCreator
  static View decodeView(
      @JsonProperty("name") RelationName name,
      @JsonProperty("columns") List<Column> columns,
      @JsonProperty("querySql") String querySql,
      @JsonProperty("dependencies") List<Dependency> dependencies,
      @JsonProperty("searchPath") List<String> searchPath,
      @JsonProperty("inputSettings") @Nullable InputSettings inputSettings,
      @JsonProperty("dependencyColumnCounts") @Nullable Map<String, Integer> columnCounts) {
    if (columnCounts == null) {
      return new View(name, columns, querySql, dependencies, searchPath, inputSettings);
    }
    List<Dependency> migrated = new ArrayList<>();
    new TreeMap<>(columnCounts)
        .forEach(
            (text, columnCount) -> {
              RelationName relation = RelationName.createPublic(text);
              migrated.add(new Dependency(relation, true, relation, columnCount));
            });
    return new View(
        name,
        columns,
        querySql,
        List.copyOf(migrated),
        List.of(Schema.SYSTEM, Schema.PUBLIC),
        inputSettings);
  }

  public List<String> columnNames() {
    return columns.stream().map(Column::name).toList();
  }

  public List<RelationName> listDependencyNames() {
    return dependencies.stream().map(Dependency::name).distinct().toList();
  }

  /** Returns this view after it, or a relation that it reads, has moved to {@code newName}. */
  public View followRename(RelationName oldName, RelationName newName) {
    List<Dependency> followed =
        dependencies.stream()
            .map(
                item ->
                    item.name().equals(oldName)
                        ? new Dependency(
                            item.originalName(), item.isUnqualified(), newName, item.columnCount())
                        : item)
            .toList();
    return new View(
        name.equals(oldName) ? newName : name,
        columns,
        querySql,
        followed,
        searchPath,
        inputSettings);
  }
}
