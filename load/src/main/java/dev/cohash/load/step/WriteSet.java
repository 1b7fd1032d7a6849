package dev.cohash.load.step;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.RowChange;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.TableWrite;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The tables that a step writes, which decide whether it commutes with other writes.
 *
 * @param isAppendOnly whether it neither deletes nor replaces rows
 */
public record WriteSet(Set<Integer> tableIds, boolean isAppendOnly) {
  public static WriteSet fromChanges(Table table, List<RowChange> changes) {
    return new WriteSet(
        Set.of(table.id()),
        changes.stream().allMatch(change -> change.kind() == RowChange.Kind.INSERT));
  }

  /** Returns whether checking these writes needs the result of {@code earlier} ones. */
  boolean dependsOn(WriteSet earlier, Catalog catalog) {
    // No key check of an insertion reads a table without a primary key.
    return earlier.isRelatedTo(tableIds, catalog)
        && !(isAppendOnly
            && earlier.isAppendOnly
            && catalog.tables().stream()
                .filter(table -> earlier.tableIds.contains(table.id()))
                .allMatch(table -> table.primaryKey().isEmpty()));
  }

  /** Returns whether these writes may affect a read or a key check of {@code otherTableIds}. */
  public boolean isRelatedTo(Set<Integer> otherTableIds, Catalog catalog) {
    return !Collections.disjoint(listRelatedTableIds(tableIds, catalog), otherTableIds)
        || !Collections.disjoint(
            listRelatedTableIds(otherTableIds, catalog), listChangedTableIds(catalog));
  }

  /** Includes the tables to which a deletion may cascade. */
  private Set<Integer> listChangedTableIds(Catalog catalog) {
    return isAppendOnly
        ? tableIds
        : catalog.tables().stream()
            .filter(table -> tableIds.contains(table.id()))
            .flatMap(table -> catalog.listCascadingTableIds(table).stream())
            .collect(Collectors.toCollection(() -> new HashSet<>(tableIds)));
  }

  /**
   * Returns what batches have written to related tables between two load versions, in either order.
   */
  List<TableWrite> listConcurrentWrites(
      MetadataService metadata, Catalog catalog, long firstVersion, long secondVersion) {
    if (firstVersion == secondVersion) {
      return List.of();
    }
    long afterVersion = Math.min(firstVersion, secondVersion);
    long lastVersion = Math.max(firstVersion, secondVersion);
    boolean hasLostRows =
        metadata.getLosses().values().stream().anyMatch(loss -> loss.loadVersion() > afterVersion);
    return listRelatedTableIds(tableIds, catalog).stream()
        .flatMap(
            tableId ->
                hasLostRows
                    ? Stream.of(new TableWrite(tableId, KeyRanges.ALL, true))
                    : metadata.listWrites(tableId, afterVersion, lastVersion).stream())
        .toList();
  }

  /**
   * Returns the hierarchies of the written tables, and the tables that a foreign key links to
   * those.
   */
  private static Set<Integer> listRelatedTableIds(Set<Integer> tableIds, Catalog catalog) {
    Set<Integer> rootIds =
        catalog.tables().stream()
            .filter(table -> tableIds.contains(table.id()))
            .map(table -> catalog.getRootTable(table).id())
            .collect(Collectors.toSet());
    Set<Integer> hierarchyIds =
        catalog.tables().stream()
            .filter(table -> rootIds.contains(catalog.getRootTable(table).id()))
            .map(Table::id)
            .collect(Collectors.toSet());
    Set<Integer> relatedIds = new TreeSet<>(hierarchyIds);
    for (Table table : catalog.tables()) {
      if (hierarchyIds.contains(table.id())) {
        table.foreignKeys().forEach(key -> relatedIds.add(key.referencedTableId()));
      } else if (table.referencesAny(hierarchyIds)) {
        relatedIds.add(table.id());
      }
    }
    return relatedIds;
  }
}
