package dev.cohash.common.catalog;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions in a cluster. {@code tables} is in creation order, so a parent precedes its
 * children.
 */
public record Catalog(
    int partitionCount,
    List<Table> tables,
    List<View> views,
    List<Role> roles,
    List<Schema> schemas,
    List<Acl> acls,
    List<Comment> comments,
    List<SavedQuery> savedQueries) {
  /**
   * The components from {@code roles} on are null in metadata that was stored before they existed.
   */
  public Catalog(
      int partitionCount,
      List<Table> tables,
      List<View> views,
      @Nullable List<Role> roles,
      @Nullable List<Schema> schemas,
      @Nullable List<Acl> acls,
      @Nullable List<Comment> comments,
      @Nullable List<SavedQuery> savedQueries) {
    this.partitionCount = partitionCount;
    this.tables = tables;
    this.views = views;
    this.roles = roles == null ? List.of() : roles;
    this.schemas = schemas == null ? List.of(new Schema(Schema.PUBLIC, null)) : schemas;
    this.acls = acls == null ? Acl.createLegacyLists(listRelationNames(Schema.PUBLIC)) : acls;
    this.comments = comments == null ? List.of() : comments;
    this.savedQueries = savedQueries == null ? List.of() : savedQueries;
  }

  public Catalog(int partitionCount, List<Table> tables, List<View> views) {
    this(partitionCount, tables, views, null, null, null, null, null);
  }

  /** Returns the catalog of a new cluster of {@code formatVersion}. */
  public static Catalog createInitial(int partitionCount, int formatVersion) {
    if (formatVersion < 6) {
      return new Catalog(partitionCount, List.of(), List.of());
    }
    List<Role> roles = List.of(Role.BOOTSTRAP.withMemberships(List.of()));
    return new Catalog(
        partitionCount, List.of(), List.of(), roles, null, Acl.createClusterLists(), null, null);
  }

  /** Returns this catalog with no foreign keys but the parent keys of colocated tables. */
  public Catalog retainParentKeys() {
    List<Table> reducedTables =
        tables.stream()
            .map(
                table ->
                    table.withColumns(table.columns(), table.findParentKey().stream().toList()))
            .toList();
    return new Catalog(
        partitionCount, reducedTables, views, roles, schemas, acls, comments, savedQueries);
  }

  /** Indexes {@code roles} and the built-in ones, in time linear in their count. */
  public RoleGraph createRoleGraph() {
    return new RoleGraph(roles);
  }

  /** The id of a view is a random or hashed long, and so differs from those of tables. */
  public Map<Long, RelationName> indexRelationNames() {
    Map<Long, RelationName> names = new HashMap<>();
    tables.forEach(table -> names.put((long) table.id(), table.name()));
    views.forEach(view -> names.put(view.id(), view.name()));
    return names;
  }

  /** Returns {@code table}, its parent, and so on to the root. */
  public List<Table> listLineage(Table table) {
    List<Table> lineage = new ArrayList<>(List.of(table));
    while (lineage.getLast().distribution()
        instanceof Distribution.Colocated(ForeignKey parentKey)) {
      lineage.add(getTable(parentKey.referencedTableId()));
    }
    return lineage;
  }

  public KeyPadding findPadding(Table table, ForeignKey key) {
    return KeyPadding.mayHavePadding(table, key)
        ? KeyPadding.findPadding(table, key, getTable(key.referencedTableId()))
        : KeyPadding.NONE;
  }

  /** Is empty if {@code table} has no parent. */
  public KeyPadding findParentKeyPadding(Table table) {
    return table.findParentKey().map(key -> findPadding(table, key)).orElse(KeyPadding.NONE);
  }

  /** Returns the ids of {@code table} and of the tables to which its deletions cascade. */
  public Set<Integer> listCascadingTableIds(Table table) {
    Set<Integer> tableIds = Sets.newHashSet(table.id());
    for (Table other : tables) {
      if (other
          .findParentKey()
          .filter(key -> other.cascadesDeletes(key) && tableIds.contains(key.referencedTableId()))
          .isPresent()) {
        tableIds.add(other.id());
      }
    }
    return tableIds;
  }

  public Table getTable(int tableId) {
    for (Table table : tables) {
      if (table.id() == tableId) {
        return table;
      }
    }
    throw new NoSuchElementException("no table has id " + tableId);
  }

  public Optional<Table> findTable(RelationName name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public Optional<View> findView(RelationName name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst();
  }

  public Optional<SqlFunction> findFunction(RelationName name) {
    return findSchema(name.schemaName()).stream()
        .flatMap(schema -> schema.functions().stream())
        .filter(function -> function.getName().equals(name))
        .findFirst();
  }

  public List<RelationName> listCallingViews(SqlFunction function) {
    return views.stream()
        .filter(view -> view.functions().contains(function.signature()))
        .map(View::name)
        .toList();
  }

  public List<SqlFunction> listCallingFunctions(SqlFunction function) {
    return schemas.stream()
        .flatMap(schema -> schema.functions().stream())
        .filter(caller -> caller.functions().contains(function.signature()))
        .toList();
  }

  /** Returns the schemas, tables and views that any of {@code roleIds} owns. */
  public List<Securable> listOwnedObjects(List<Long> roleIds) {
    return acls.stream()
        .filter(
            acl ->
                roleIds.contains(acl.ownerId()) && !(acl.object() instanceof Securable.OfDefaults))
        .map(Acl::object)
        .toList();
  }

  public boolean containsRelation(RelationName name) {
    return findTable(name).isPresent() || findView(name).isPresent();
  }

  /** Returns the names of the tables, and then of the views, in one schema. */
  public List<RelationName> listRelationNames(String schemaName) {
    return Stream.concat(tables.stream().map(Table::name), views.stream().map(View::name))
        .filter(name -> name.schemaName().equals(schemaName))
        .toList();
  }

  /** Returns the columns of the existing table or view {@code name}. */
  public List<Column> getColumns(RelationName name) {
    return findTable(name)
        .map(Table::columns)
        .or(() -> findView(name).map(View::columns))
        .orElseThrow();
  }

  public Optional<Schema> findSchema(String name) {
    return schemas.stream().filter(schema -> schema.name().equals(name)).findFirst();
  }

  /** Fails with 3F000 if there is no such schema. */
  public Schema getSchema(String name) {
    return findSchema(name).orElseThrow(() -> Schema.createUndefinedError(name));
  }

  public void checkSchema(String name) {
    Schema _ = getSchema(name);
  }

  /** Returns the top of the hierarchy that contains {@code table}. */
  public Table getRootTable(Table table) {
    return table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
        ? getRootTable(getTable(parentKey.referencedTableId()))
        : table;
  }

  /** Returns the indexes of the dropped columns, by the id of each table that has any. */
  public Map<Integer, Set<Integer>> findDroppedColumns() {
    Map<Integer, Set<Integer>> indexesByTableId = new TreeMap<>();
    for (Table table : tables) {
      for (int index = 0; index < table.columns().size(); index++) {
        if (table.columns().get(index).isDropped()) {
          indexesByTableId.computeIfAbsent(table.id(), _ -> new TreeSet<>()).add(index);
        }
      }
    }
    return indexesByTableId;
  }
}
