package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.hash.Hashing;
import dev.cohash.common.format.InputSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A named query, bound again at each use.
 *
 * @param id random, and kept by a rename or a redefinition; 0 until the view enters a catalog
 * @param dependencies the tables and views that the query names
 * @param searchPath that of its creation, by which a relation's name in a literal is read
 * @param inputSettings those of the session that created the view, by which its literals are read;
 *     null in a view that release 0.1.0 stored
 * @param functions the SQL functions that the query calls
 * @param resolvesOverloads whether a call means the function that matches best. Before format 5, it
 *     meant a built-in function that accepts the arguments, or else the first on the search path.
 *     The keys of grouping sets then also matched expressions that are written otherwise.
 * @param constantIds by the text of a regclass constant, the id of the view or the OID of the table
 *     or index that it meant; null if there is none, and before format 5
 */
public record View(
    long id,
    RelationName name,
    List<Column> columns,
    String querySql,
    List<Dependency> dependencies,
    List<String> searchPath,
    @Nullable InputSettings inputSettings,
    List<SqlFunction.Signature> functions,
    boolean resolvesOverloads,
    @Nullable Map<String, Long> constantIds) {
  /** The relations of pg_catalog in format 1. Formats 2 and 3 also have pg_stat_activity. */
  private static final Set<String> FORMAT_1_SYSTEM_NAMES =
      Set.of(
          """
          pg_am pg_attrdef pg_attribute pg_auth_members pg_class pg_collation pg_constraint
          pg_database pg_depend pg_description pg_enum pg_event_trigger pg_extension
          pg_foreign_table pg_get_keywords pg_index pg_indexes pg_inherits pg_language
          pg_matviews pg_namespace pg_opclass pg_partitioned_table pg_policy pg_proc
          pg_publication pg_publication_namespace pg_publication_rel pg_range pg_rewrite
          pg_roles pg_sequence pg_settings pg_shdescription pg_stat_user_tables
          pg_statistic_ext pg_tables pg_tablespace pg_trigger pg_type pg_user pg_views
          """
              .split("\\s"));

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

  /**
   * Formats 1 to 3 store {@code columnCounts}, by name, instead of {@code dependencies}. They have
   * no ids and never rename a view, so its name determines its id.
   */
  @JsonCreator
  static View decodeView(
      @JsonProperty("id") @Nullable Long storedId,
      @JsonProperty("name") RelationName name,
      @JsonProperty("columns") List<Column> columns,
      @JsonProperty("querySql") String querySql,
      @JsonProperty("dependencies") List<Dependency> dependencies,
      @JsonProperty("searchPath") List<String> searchPath,
      @JsonProperty("inputSettings") @Nullable InputSettings inputSettings,
      @JsonProperty("functions") @Nullable List<SqlFunction.Signature> functions,
      @JsonProperty("resolvesOverloads") @Nullable Boolean resolvesOverloads,
      @JsonProperty("constantIds") @Nullable Map<String, Long> constantIds,
      @JsonProperty("dependencyColumnCounts") @Nullable Map<String, Integer> columnCounts) {
    long id =
        storedId != null
            ? storedId
            : Hashing.farmHashFingerprint64()
                .hashUnencodedChars(name.schemaName() + "." + name.localName())
                .asLong();
    if (columnCounts == null) {
      return new View(
          id,
          name,
          columns,
          querySql,
          dependencies,
          searchPath,
          inputSettings,
          functions == null ? List.of() : functions,
          Boolean.TRUE.equals(resolvesOverloads),
          constantIds);
    }
    List<Dependency> migrated = new ArrayList<>();
    new TreeMap<>(columnCounts)
        .forEach(
            (text, columnCount) -> {
              RelationName relation = RelationName.createPublic(text);
              // Without its schema, such a name meant the relation of pg_catalog.
              boolean wasShadowed =
                  FORMAT_1_SYSTEM_NAMES.contains(text)
                      || (text.equals("pg_stat_activity") && inputSettings != null);
              migrated.add(new Dependency(relation, !wasShadowed, relation, columnCount));
            });
    return new View(
        id,
        name,
        columns,
        querySql,
        List.copyOf(migrated),
        List.of(Schema.SYSTEM, Schema.PUBLIC),
        inputSettings,
        List.of(),
        false,
        null);
  }

  public View withId(long otherId) {
    return new View(
        otherId,
        name,
        columns,
        querySql,
        dependencies,
        searchPath,
        inputSettings,
        functions,
        resolvesOverloads,
        constantIds);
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
        id,
        name.equals(oldName) ? newName : name,
        columns,
        querySql,
        followed,
        searchPath,
        inputSettings,
        functions,
        resolvesOverloads,
        constantIds);
  }
}
