package dev.cohash.load;

import static dev.cohash.load.KeyIndex.ABSENT;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.KeyGroups.NumberedKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the primary keys of one table's rows with the stored rows and with each other. A row
 * that replaces a stored one is routed to it, and one that ON CONFLICT DO NOTHING omits to ABSENT.
 */
final class PrimaryKeyCheck {
  private record ChunkKeys(long firstRowNumber, KeyFingerprints fingerprints) {}

  private final RoutingState state;
  private final TableRows rows;
  private final RowRoutes routes;
  private final Table table;

  /**
   * The parent key, if the primary key contains it; a row can then exist only beside its parent.
   */
  private final @Nullable ForeignKey containedParentKey;

  /** The primary key, and then the columns of a {@link PlacementCheck}. */
  private final List<Integer> lookupColumns;

  private volatile boolean mayHaveDuplicates;

  PrimaryKeyCheck(RoutingState state, TableRows rows, RowRoutes routes) {
    this.state = state;
    this.rows = rows;
    this.routes = routes;
    table = rows.getTable();
    containedParentKey =
        table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
                && table.primaryKey().containsAll(parentKey.columnIndexes())
            ? parentKey
            : null;
    lookupColumns =
        Stream.concat(table.primaryKey().stream(), PlacementCheck.listColumns(rows).stream())
            .toList();
  }

  void checkKeys() {
    state
        .createGroups(rows, lookupColumns)
        .lookUpKeys(this::selectPossiblyStoredKeys, this::checkStoredRows);
    KeyIndex index = new KeyIndex(rows.getRowCount(), state.getMemory()::allocateZeroes);
    rows.processChunks(
        (chunk, firstRowNumber) -> {
          Batch keys = chunk.readColumns(table.primaryKey());
          indexNewKeys(new ChunkKeys(firstRowNumber, KeyFingerprints.hashKeys(keys)), index);
          return KeyLocator.coverKeys(keys);
        },
        ranges -> state.addKeyRanges(table, ranges));
    if (mayHaveDuplicates) {
      // Only one thread, in input order, can tell which row with a key is the first.
      index.clearKeys();
      rows.processChunks(
          (chunk, firstRowNumber) ->
              new ChunkKeys(
                  firstRowNumber, KeyFingerprints.hashKeys(chunk.readColumns(table.primaryKey()))),
          keys -> indexKeys(keys, index));
    }
    state.addBatchKeys(rows, index);
  }

  private NumberedKeys selectPossiblyStoredKeys(SpooledChunk chunk, long firstRowNumber) {
    Batch columns = chunk.readColumns(lookupColumns);
    byte[] newParentFlags = routes.getNewParentFlags(firstRowNumber, chunk.getRowCount());
    return NumberedKeys.selectKeys(
        columns,
        firstRowNumber,
        Arrays.stream(
                state
                    .getLocator()
                    .selectWrittenKeys(table, selectColumns(columns, table.primaryKey())))
            .filter(rowIndex -> containedParentKey == null || newParentFlags[rowIndex] == 0)
            .toArray());
  }

  private void checkStoredRows(NumberedKeys group) {
    long[] rowNumbers = group.rowNumbers();
    Batch keys = selectColumns(group.keys(), table.primaryKey());
    List<Integer> placementColumns = PlacementCheck.listColumns(rows);
    int[] storedPartitions =
        state
            .getLocator()
            .locateKeys(
                table,
                keys,
                containedParentKey == null
                    ? null
                    : Arrays.stream(rowNumbers).mapToInt(routes::getPartition).toArray(),
                placementColumns,
                new PlacementCheck(
                    rows, selectColumns(group.keys(), placementColumns), rowNumbers));
    if (containedParentKey != null) {
      searchHomePartitions(group.keys(), containedParentKey, storedPartitions);
    }
    for (int position = 0; position < rowNumbers.length; position++) {
      if (storedPartitions[position] == ABSENT) {
        continue;
      }
      if (rows.getOnConflict(rowNumbers[position]) == ConflictAction.REPLACE) {
        // A row that was stored before its root key was split stays in the home partition.
        routes.setPartition(rowNumbers[position], storedPartitions[position]);
      } else {
        omitRow(rowNumbers[position], "it already exists");
      }
    }
  }

  /** Adds to {@code storedPartitions} the rows stored before their root keys were split. */
  private void searchHomePartitions(Batch columns, ForeignKey parentKey, int[] storedPartitions) {
    int[] positions =
        state.findSplitRows(parentKey, selectColumns(columns, parentKey.columnIndexes()));
    Batch splitRows = columns.selectRows(positions);
    int[] homePartitions =
        state
            .getLocator()
            .locateKeys(
                table,
                selectColumns(splitRows, table.primaryKey()),
                state.computePartitions(selectColumns(splitRows, parentKey.columnIndexes())),
                List.of(),
                (_, _, _) -> {});
    IntStream.range(0, positions.length)
        .filter(index -> homePartitions[index] != ABSENT)
        .forEach(index -> storedPartitions[positions[index]] = homePartitions[index]);
  }

  /** Indexes the keys of one of many concurrent chunks, until any key may be a duplicate. */
  private void indexNewKeys(ChunkKeys keys, KeyIndex index) {
    KeyFingerprints fingerprints = keys.fingerprints();
    int[] partitions = routes.getPartitions(keys.firstRowNumber(), fingerprints.first().length);
    for (int rowIndex = 0; rowIndex < partitions.length && !mayHaveDuplicates; rowIndex++) {
      index.prefetchSlots(fingerprints, rowIndex);
      if (partitions[rowIndex] != ABSENT
          && !index.tryPutNewKey(fingerprints, rowIndex, partitions[rowIndex])) {
        mayHaveDuplicates = true;
      }
    }
  }

  private void indexKeys(ChunkKeys keys, KeyIndex index) {
    KeyFingerprints fingerprints = keys.fingerprints();
    int[] partitions = routes.getPartitions(keys.firstRowNumber(), fingerprints.first().length);
    for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
      index.prefetchSlots(fingerprints, rowIndex);
      if (partitions[rowIndex] != ABSENT
          && index.putIfAbsent(fingerprints, rowIndex, partitions[rowIndex]) != ABSENT) {
        omitRow(keys.firstRowNumber() + rowIndex, "it occurs earlier in this batch");
      }
    }
  }

  /** Omits a row whose key is taken, or fails if its statement does not allow that. */
  private void omitRow(long rowNumber, String reason) {
    switch (rows.getOnConflict(rowNumber)) {
      case REPLACE ->
          throw createViolation(
              SqlState.CARDINALITY_VIOLATION,
              rowNumber,
              "ON CONFLICT DO UPDATE cannot affect a row a second time: " + reason);
      case ERROR ->
          throw createViolation(
              SqlState.UNIQUE_VIOLATION,
              rowNumber,
              "duplicate key value violates unique constraint \"%s_pkey\": %s"
                  .formatted(table.name(), reason));
      default -> routes.setPartition(rowNumber, ABSENT);
    }
  }

  private SqlException createViolation(SqlState sqlState, long rowNumber, String problem) {
    return rows.createViolation(sqlState, rowNumber, table.primaryKey(), problem);
  }

  /** Returns the table's {@code columnIndexes} of rows that have the lookup columns. */
  private Batch selectColumns(Batch columns, List<Integer> columnIndexes) {
    return columns.selectColumns(Lists.transform(columnIndexes, lookupColumns::indexOf));
  }
}
