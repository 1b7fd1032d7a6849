package dev.cohash.load.step;

import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.Optional;
import java.util.Set;

/** Which constraints of {@code table} a node can check at {@code state}, in one partition alone. */
record LocalConstraints(Table table, ClusterState state) {
  /**
   * Returns whether each foreign key of the table is its parent key or references a replicated
   * table.
   */
  boolean hasLocalReferences() {
    return table.foreignKeys().stream()
        .allMatch(
            key ->
                isParentKey(table, key)
                    || state.catalog().getTable(key.referencedTableId()).isReplicated());
  }

  /** Returns whether only parent keys can reference the rows that a deletion removes. */
  boolean isLocallyReferenced() {
    Set<Integer> deletedIds = state.catalog().listCascadingTableIds(table);
    return state.catalog().tables().stream()
        .filter(
            other ->
                other.foreignKeys().stream()
                    .anyMatch(
                        key ->
                            deletedIds.contains(key.referencedTableId())
                                && !isParentKey(other, key)))
        .noneMatch(other -> state.manifest().hasRows(other.id()));
  }

  static boolean isParentKey(Table table, ForeignKey key) {
    return table.findParentKey().equals(Optional.of(key));
  }
}
