package dev.cohash.common.catalog;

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
 * The schema of a cluster. {@code tables} is in creation order, so a parent precedes its children.
 */
public record Catalog(int partitionCount, List<Table> tables, List<View> views, List<Role> roles) {
  /** {@code roles} is null in metadata that was stored before there were roles. */
  public Catalog(
      int partitionCount, List<Table> tables, List<View> views, @Nullable List<Role> roles) {
    this.partitionCount = partitionCount;
    this.tables = tables;
    this.views = views;
    this.roles = roles == null ? List.of() : roles;
  }

  public Catalog(int partitionCount, List<Table> tables, List<View> views) {
    this(partitionCount, tables, views, List.of());
  }

  /** Returns this catalog with no foreign keys but the parent keys of colocated tables. */
  public Catalog retainParentKeys() {
    List<Table> reducedTables =
        tables.stream()
            .map(
                table ->
                    new Table(
                        table.id(),
                        table.name(),
                        table.columns(),
                        table.primaryKey(),
                        table.findParentKey().stream().toList(),
                        table.distribution(),
                        table.splitThreshold(),
                        table.onParentDelete()))
            .toList();
    return new Catalog(partitionCount, reducedTables, views, roles);
  }

  /** Indexes {@code roles} and the built-in ones, in time linear in their count. */
  public RoleGraph createRoleGraph() {
    return new RoleGraph(roles);
  }

  public Table getTable(int tableId) {
    for (Table table : tables) {
      if (table.id() == tableId) {
        return table;
      }
    }
    throw new NoSuchElementException("no table has id " + tableId);
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public Optional<View> findView(String name) {
    return views.stream().filter(view -> view.name().equals(name)).findFirst();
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
