package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.key.DistinctKeys;
import dev.cohash.load.routing.KeyGroups.NumberedKeys;
import dev.cohash.load.spool.SpooledPage;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Finds the rows that one foreign key references, in the batch or on the nodes, or fails. */
final class ForeignKeyResolver {
  private final RoutingState state;
  private final TableRows rows;
  private final ForeignKey foreignKey;
  private final Table referenced;

  ForeignKeyResolver(RoutingState state, TableRows rows, ForeignKey foreignKey) {
    this.state = state;
    this.rows = rows;
    this.foreignKey = foreignKey;
    this.referenced = state.getCatalog().getTable(foreignKey.referencedTableId());
  }

  /** Checks the key, and routes each row to its parent's partition, or to ABSENT if it has none. */
  void routeToParents(RowRoutes routes) {
    state
        .createGroups(rows, foreignKey.columnIndexes())
        .lookUpKeys(
            (page, firstRowNumber) -> routeToBatchParents(page, firstRowNumber, routes),
            group -> routes.setPartitions(group.rowNumbers(), locateStoredRows(group)));
  }

  void checkReferences() {
    state
        .createGroups(rows, foreignKey.columnIndexes())
        .lookUpKeys(
            (page, firstRowNumber) -> {
              Batch keys = readKeys(page);
              int[] rowIndexes = DistinctKeys.findKeys(keys).firstRowIndexes();
              int[] partitions = state.locateBatchRows(referenced, keys.selectRows(rowIndexes));
              return NumberedKeys.selectKeys(
                  keys,
                  firstRowNumber,
                  IntStream.range(0, rowIndexes.length)
                      .filter(position -> partitions[position] == ABSENT)
                      .map(position -> rowIndexes[position])
                      .toArray());
            },
            this::locateStoredRows);
  }

  private Batch readKeys(SpooledPage page) {
    return state
        .getCatalog()
        .findPadding(rows.getTable(), foreignKey)
        .trimKeys(page.readColumns(foreignKey.columnIndexes()));
  }

  /** Returns the keys whose parents the batch does not write. */
  private NumberedKeys routeToBatchParents(
      SpooledPage page, long firstRowNumber, RowRoutes routes) {
    Batch keys = readKeys(page);
    DistinctKeys distinct = DistinctKeys.findKeys(keys);
    int[] keyPartitions =
        state.locateBatchRows(referenced, keys.selectRows(distinct.firstRowIndexes()));
    byte newParentFlag = (byte) (state.getRole(referenced) == RowRole.INSERTED ? 1 : 0);
    int[] partitions = new int[keys.rowCount()];
    byte[] newParentFlags = new byte[partitions.length];
    int[] unresolvedRowIndexes = new int[partitions.length];
    int unresolvedCount = 0;
    for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
      int keyIndex = distinct.keyIndexes()[rowIndex];
      partitions[rowIndex] = keyIndex == ABSENT ? ABSENT : keyPartitions[keyIndex];
      if (partitions[rowIndex] != ABSENT) {
        newParentFlags[rowIndex] = newParentFlag;
      } else if (keyIndex != ABSENT) {
        unresolvedRowIndexes[unresolvedCount++] = rowIndex;
      }
    }
    routes.setPartitions(firstRowNumber, partitions);
    routes.setNewParentFlags(firstRowNumber, newParentFlags);
    return NumberedKeys.selectKeys(
        keys, firstRowNumber, Arrays.copyOf(unresolvedRowIndexes, unresolvedCount));
  }

  /** Returns the partition of each referenced row, sending each distinct key to the nodes once. */
  @CanIgnoreReturnValue
  private int[] locateStoredRows(NumberedKeys group) {
    DistinctKeys distinct = DistinctKeys.findKeys(group.keys());
    int[] keyPartitions =
        state
            .getLocator()
            .locateKeys(referenced, group.keys().selectRows(distinct.firstRowIndexes()));
    int[] partitions = new int[group.rowNumbers().length];
    for (int position = 0; position < partitions.length; position++) {
      partitions[position] = keyPartitions[distinct.keyIndexes()[position]];
      if (partitions[position] == ABSENT) {
        throw state
            .getReadCheck()
            .classifyViolation(
                KeyViolations.createMissingReference(
                    referenced,
                    rows.describeRow(group.rowNumbers()[position], foreignKey.columnIndexes())),
                rows.getTable(),
                referenced,
                group.keys().selectRows(new int[] {position}));
      }
    }
    return partitions;
  }
}
