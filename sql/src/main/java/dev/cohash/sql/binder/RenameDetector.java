package dev.cohash.sql.binder;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Detects the names that a rename has given another meaning between two catalogs. A table is
 * identified by its id, and a view by its text and the relations that it reads.
 */
record RenameDetector(Catalog source, Catalog target) {
  /**
   * Returns whether {@code name}, or the name of one of its columns, was reassigned by a rename. A
   * new relation or column that replaces a dropped one does not count.
   */
  boolean isReassigned(RelationName name) {
    if (isSameRelation(name, name)) {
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
            .flatMap(view -> target.views().stream().filter(other -> isSameView(view, other)))
            .map(View::name);
    return Stream.concat(tableNames, viewNames).anyMatch(other -> !isSameRelation(other, other));
  }

  private boolean isSameRelation(RelationName sourceName, RelationName targetName) {
    return source
        .findTable(sourceName)
        .map(
            table ->
                target.findTable(targetName).stream().anyMatch(other -> other.id() == table.id()))
        .or(
            () ->
                source
                    .findView(sourceName)
                    .map(
                        view ->
                            target.findView(targetName).stream()
                                .anyMatch(other -> isSameView(view, other))))
        // No catalog has a system or temporary relation.
        .orElseGet(() -> sourceName.equals(targetName) && !target.containsRelation(targetName));
  }

  private boolean isSameView(View sourceView, View targetView) {
    List<RelationName> sourceNames = sourceView.listDependencyNames();
    List<RelationName> targetNames = targetView.listDependencyNames();
    return sourceView.querySql().equals(targetView.querySql())
        && sourceNames.size() == targetNames.size()
        && IntStream.range(0, sourceNames.size())
            .allMatch(index -> isSameRelation(sourceNames.get(index), targetNames.get(index)));
  }
}
