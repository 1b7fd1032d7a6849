package dev.cohash.sql.binder;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.stream.Stream;

/**
 * Detects the names that a rename has given another meaning between two catalogs. Tables and views
 * are identified by their ids.
 */
record RenameDetector(Catalog source, Catalog target) {
  /**
   * Returns whether {@code name}, or the name of one of its columns, was reassigned by a rename. A
   * new relation or column that replaces a dropped one does not count.
   */
  boolean isReassigned(RelationName name) {
    if (isSameRelation(name)) {
      return source.findTable(name).filter(this::hasReassignedColumn).isPresent();
    }
    return target.containsRelation(name)
        && (isRenamed(name)
            || new RenameDetector(/* source= */ target, /* target= */ source).isRenamed(name));
  }

  private boolean hasReassignedColumn(Table table) {
    Table current = target.getTable(table.id());
    return current.listColumnIndexes().stream()
        .filter(index -> index < table.columns().size())
        .anyMatch(
            index ->
                current.findColumnIndex(table.columns().get(index).name()).orElse(index) != index
                    || table.findColumnIndex(current.columns().get(index).name()).orElse(index)
                        != index);
  }

  /** Returns whether the relation {@code name} of the source has a new name in the target. */
  private boolean isRenamed(RelationName name) {
    Stream<RelationName> tableNames =
        source.findTable(name).stream()
            .flatMap(table -> target.tables().stream().filter(other -> other.id() == table.id()))
            .map(Table::name);
    Stream<RelationName> viewNames =
        source.findView(name).stream()
            .flatMap(view -> target.views().stream().filter(other -> other.id() == view.id()))
            .map(View::name);
    return Stream.concat(tableNames, viewNames).anyMatch(other -> !isSameRelation(other));
  }

  private boolean isSameRelation(RelationName name) {
    return source
        .findTable(name)
        .map(table -> target.findTable(name).stream().anyMatch(other -> other.id() == table.id()))
        .or(
            () ->
                source
                    .findView(name)
                    .map(
                        view ->
                            target.findView(name).stream()
                                .anyMatch(other -> other.id() == view.id())))
        // No catalog has a system or temporary relation.
        .orElseGet(() -> !target.containsRelation(name));
  }
}
