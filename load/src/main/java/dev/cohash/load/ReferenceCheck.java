package dev.cohash.load;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Rejects a deletion that would leave a foreign key dangling. A deletion cascades along parent
 * keys; every other foreign key restricts it, unless the referencing row is deleted too.
 */
record ReferenceCheck(LoadContext context, ClusterState state, DeletedKeys deletedKeys) {
  /**
   * Checks the references to the rows of {@code table} with {@code keys}, and to their descendants.
   */
  void checkReferences(Table table, Batch keys) {
    for (Table other : state.catalog().tables()) {
      for (ForeignKey foreignKey : other.foreignKeys()) {
        if (foreignKey.referencedTableId() != table.id()) {
          continue;
        }
        if (!isParentKey(other, foreignKey)) {
          findRows(other, foreignKey, keys, result -> checkRowsDeleted(table, keys, other, result));
        } else if (isRestricted(other)) {
          List<Batch> childKeys = new ArrayList<>();
          findRows(other, foreignKey, keys, result -> childKeys.add(result.outputs().getFirst()));
          if (!childKeys.isEmpty()) {
            checkReferences(
                other, Batch.concatenateBatches(childKeys.getFirst().types(), childKeys));
          }
        }
      }
    }
  }

  /**
   * Returns whether a foreign key other than a parent key references {@code table} or a descendant.
   */
  private boolean isRestricted(Table table) {
    return state.catalog().tables().stream()
        .anyMatch(
            other ->
                other.foreignKeys().stream()
                    .anyMatch(
                        key ->
                            key.referencedTableId() == table.id()
                                && (!isParentKey(other, key) || isRestricted(other))));
  }

  private void findRows(
      Table table, ForeignKey foreignKey, Batch keys, Consumer<FindKeys.PartitionResult> consumer) {
    KeySearch search =
        new KeySearch(
            context,
            state,
            new KeySearch.Query(
                table, foreignKey.columnIndexes(), keys, deletedKeys.listKeyOutputs(table)),
            result -> {
              consumer.accept(result);
              if (result.truncated()) {
                throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "more than %d rows of table \"%s\" in one partition depend on the deleted rows, too many to check their foreign keys"
                        .formatted(result.keyIndexes().length, table.name()),
                    "Delete the rows of that table in an earlier transaction.");
              }
              return true;
            });
    int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
    IntStream.range(
            REPLICATED_PARTITION_INDEX,
            keys.rowCount() == 0 ? REPLICATED_PARTITION_INDEX : state.catalog().partitionCount())
        .filter(
            index ->
                state.manifest().getEntry(index).statistics().getTable(table.id()).rowCount() > 0)
        .forEach(index -> search.addPartition(index, keyIndexes));
    search.searchPartitions();
  }

  private void checkRowsDeleted(
      Table table, Batch keys, Table referencing, FindKeys.PartitionResult result) {
    boolean[] isDeleted = deletedKeys.markDeletedRows(referencing, result.outputs());
    for (int rowIndex = 0; rowIndex < isDeleted.length; rowIndex++) {
      if (!isDeleted[rowIndex]) {
        throw new SqlException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "delete on table \"%s\" violates a foreign key constraint: key %s is still referenced from table \"%s\""
                .formatted(
                    table.name(), keys.getRow(result.keyIndexes()[rowIndex]), referencing.name()),
            "Delete the referencing rows first.");
      }
    }
  }

  private static boolean isParentKey(Table table, ForeignKey foreignKey) {
    return table.distribution().equals(new Distribution.Colocated(foreignKey));
  }
}
