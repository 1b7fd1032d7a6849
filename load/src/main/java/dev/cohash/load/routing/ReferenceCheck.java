package dev.cohash.load.routing;

import com.google.common.primitives.Booleans;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;

/**
 * Rejects a deletion that would leave a foreign key dangling. It cascades along the parent keys
 * that declare ON DELETE CASCADE; every other foreign key restricts it, unless the referencing row
 * is deleted too.
 *
 * @param target the table from which a statement deletes
 */
record ReferenceCheck(
    LoadContext context,
    ClusterState state,
    DeletedKeys deletedKeys,
    ReadVersionCheck readCheck,
    Table target) {
  /**
   * Checks the references to the rows of {@code table} with {@code keys}, and to those deleted with
   * them.
   */
  void checkReferences(Table table, Batch keys) {
    for (Table other : state.catalog().tables()) {
      for (ForeignKey foreignKey : other.foreignKeys()) {
        if (foreignKey.referencedTableId() != table.id() || deletedKeys.isTruncated(other)) {
          continue;
        }
        ReferenceSearch search =
            new ReferenceSearch(
                context, state, other, foreignKey, deletedKeys.listKeyOutputs(other));
        if (!other.cascadesDeletes(foreignKey)) {
          search.findRows(keys, result -> checkRowsDeleted(table, keys, other, result));
        } else if (isRestricted(other)) {
          search.findPages(keys, childKeys -> checkReferences(other, childKeys));
        }
      }
    }
  }

  /**
   * Returns whether a restricting key references {@code table}, or a table to which it cascades.
   */
  private boolean isRestricted(Table table) {
    return state.catalog().tables().stream()
        .anyMatch(
            other ->
                other.foreignKeys().stream()
                    .anyMatch(
                        key ->
                            key.referencedTableId() == table.id()
                                && (!other.cascadesDeletes(key) || isRestricted(other))));
  }

  private void checkRowsDeleted(
      Table table, Batch keys, Table referencing, FindKeys.PartitionResult result) {
    int rowIndex =
        Booleans.indexOf(deletedKeys.markRemovedRows(referencing, result.outputs()), false);
    if (rowIndex >= 0) {
      // The role may be unable to read the key of a table to which the deletion cascades.
      String key =
          table.id() == target.id()
              ? "key " + keys.getRow(result.keyIndexes()[rowIndex])
              : "a deleted key";
      throw readCheck.classifyViolation(
          KeyViolations.createRestrictedDeletion(table, key, referencing),
          target,
          referencing,
          result.outputs().getFirst().selectRows(new int[] {rowIndex}));
    }
  }
}
