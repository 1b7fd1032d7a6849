package dev.cohash.load.routing;

import static dev.cohash.common.manifest.PartitionEntry.REPLICATED_PARTITION_INDEX;
import static dev.cohash.load.key.KeyIndex.ABSENT;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.SpooledPage;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Assigns the rows of one table to partitions and enforces their keys. Each step is a parallel pass
 * over the columns that it needs. The other foreign keys come last, as they may reference the table
 * itself.
 */
final class TableRouter {
  private final RoutingState state;
  private final TableRows rows;
  private final Table table;
  private final RowRoutes routes;
  private final RowMover mover;

  TableRouter(RoutingState state, TableRows rows, RowMover mover) {
    this.mover = mover;
    this.state = state;
    this.rows = rows;
    this.table = rows.getTable();
    this.routes = new RowRoutes(rows.getRowCount(), state.getMemory());
  }

  void routeRows(BatchRouter.RowSink sink) {
    if (table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)) {
      new ForeignKeyResolver(state, rows, parentKey).routeToParents(routes);
    }
    rows.processPages(
        (page, firstRowNumber) -> {
          routes.setPartitions(firstRowNumber, computePartitions(page, firstRowNumber));
          return true;
        },
        _ -> {});
    if (!table.primaryKey().isEmpty()) {
      new PrimaryKeyCheck(state, rows, routes, mover).checkKeys();
    }
    for (ForeignKey foreignKey : table.foreignKeys()) {
      if (!table.distribution().equals(new Distribution.Colocated(foreignKey))) {
        new ForeignKeyResolver(state, rows, foreignKey).checkReferences();
      }
    }
    RowRole role = state.getRole(table);
    rows.processPages(
        (page, firstRowNumber) -> {
          int[] partitions = routes.getPartitions(firstRowNumber, page.getRowCount());
          sink.addRows(table.id(), role, page.readRows(), partitions);
          return RoutingState.hashRoutes(partitions);
        },
        state::extendRouteDigest);
  }

  private int[] computePartitions(SpooledPage page, long firstRowNumber) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ ->
          IntStream.generate(() -> REPLICATED_PARTITION_INDEX).limit(page.getRowCount()).toArray();
      case Distribution.Hashed hashed ->
          state.computePartitions(page.readColumns(hashed.columnIndexes()));
      case Distribution.Colocated(ForeignKey parentKey) ->
          hashUnplacedRows(
              page, parentKey, routes.getPartitions(firstRowNumber, page.getRowCount()));
    };
  }

  /** A row without a parent, or whose parent has a split key, is hashed on its own key. */
  private int[] hashUnplacedRows(SpooledPage page, ForeignKey parentKey, int[] partitions) {
    Arrays.stream(state.findSplitRows(parentKey, page.readColumns(parentKey.columnIndexes())))
        .forEach(rowIndex -> partitions[rowIndex] = ABSENT);
    int[] rowIndexes =
        IntStream.range(0, partitions.length)
            .filter(rowIndex -> partitions[rowIndex] == ABSENT)
            .toArray();
    if (rowIndexes.length > 0) {
      Batch keys =
          table.primaryKey().isEmpty() ? page.readRows() : page.readColumns(table.primaryKey());
      int[] hashedPartitions = state.computePartitions(keys.selectRows(rowIndexes));
      for (int position = 0; position < rowIndexes.length; position++) {
        partitions[rowIndexes[position]] = hashedPartitions[position];
      }
    }
    return partitions;
  }
}
