package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.key.KeyFingerprints;
import dev.cohash.load.key.KeyIndex;
import dev.cohash.load.routing.KeyGroups.NumberedKeys;
import dev.cohash.load.spool.SpooledPage;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the primary keys of one table's rows with the stored rows and with each other. A row
 * that replaces a stored one is routed to it, unless it has another parent.
 */
final class PrimaryKeyCheck {
  private record PageKeys(long firstRowNumber, KeyFingerprints fingerprints) {}

  private final RoutingState state;
  private final TableRows rows;
  private final RowRoutes routes;
  private final Table table;
  private final RowMover mover;

  /**
   * The parent key, if the primary key contains it; a row can then exist only beside its parent.
   */
  private final @Nullable ForeignKey containedParentKey;

  /** The parent key, if an upsert may change it. */
  private final List<Integer> changeableParentKey;

  /** The primary key, and then {@link #changeableParentKey}. */
  private final List<Integer> lookupColumns;

  private volatile boolean mayHaveDuplicates;

  PrimaryKeyCheck(RoutingState state, TableRows rows, RowRoutes routes, RowMover mover) {
    this.state = state;
    this.mover = mover;
    this.rows = rows;
    this.routes = routes;
    table = rows.getTable();
    containedParentKey =
        table.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
                && table.primaryKey().containsAll(parentKey.columnIndexes())
            ? parentKey
            : null;
    changeableParentKey =
        table
            .findParentKey()
            .filter(_ -> containedParentKey == null && rows.hasUpserts())
            .map(ForeignKey::columnIndexes)
            .orElse(List.of());
    lookupColumns =
        Stream.concat(table.primaryKey().stream(), changeableParentKey.stream()).toList();
  }

  void checkKeys() {
    state
        .createGroups(rows, lookupColumns)
        .lookUpKeys(this::selectPossiblyStoredKeys, this::checkStoredRows);
    KeyIndex index = new KeyIndex(rows.getRowCount(), state.getMemory()::allocateZeroes);
    rows.processPages(
        (page, firstRowNumber) -> {
          Batch keys = page.readColumns(table.primaryKey());
          indexNewKeys(new PageKeys(firstRowNumber, KeyFingerprints.hashKeys(keys)), index);
          return KeyRanges.coverKeys(keys);
        },
        ranges -> state.addKeyRanges(table, ranges));
    if (mayHaveDuplicates) {
      // Only one thread, in input order, can tell which row with a key is the first.
      index.clearKeys();
      rows.processPages(
          (page, firstRowNumber) ->
              new PageKeys(
                  firstRowNumber, KeyFingerprints.hashKeys(page.readColumns(table.primaryKey()))),
          keys -> indexKeys(keys, index));
    }
    state.addBatchKeys(rows, index);
  }

  private NumberedKeys selectPossiblyStoredKeys(SpooledPage page, long firstRowNumber) {
    Batch columns = page.readColumns(lookupColumns);
    byte[] newParentFlags = routes.getNewParentFlags(firstRowNumber, page.getRowCount());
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
    Batch parentKeys = selectColumns(group.keys(), changeableParentKey);
    BitSet movedPositions = new BitSet();
    ParentKeyCollector oldParents =
        new ParentKeyCollector(state.getCatalog().findParentKeyPadding(table));
    int[] storedPartitions =
        state
            .getLocator()
            .locateKeys(
                table,
                keys,
                containedParentKey == null
                    ? null
                    : Arrays.stream(rowNumbers).mapToInt(routes::getPartition).toArray(),
                changeableParentKey,
                (position, stored, rowIndex) -> {
                  if (!areEqual(parentKeys.getRow(position), stored.getRow(rowIndex))) {
                    movedPositions.set(position);
                    oldParents.addKey(stored, rowIndex);
                  }
                });
    state.addOldParentKeys(table, oldParents.coverKeys());
    if (containedParentKey != null) {
      searchHomePartitions(group.keys(), containedParentKey, storedPartitions);
    }
    for (int position = 0; position < rowNumbers.length; position++) {
      if (storedPartitions[position] == ABSENT) {
        continue;
      }
      if (rows.getOnConflict(rowNumbers[position]) != ConflictAction.REPLACE) {
        throw rows.createKeyConflict(rowNumbers[position], "it already exists");
      }
      if (!movedPositions.get(position)) {
        // A row that was stored before its root key was split stays in the home partition.
        routes.setPartition(rowNumbers[position], storedPartitions[position]);
      }
    }
    mover.addMovedRows(
        table,
        keys.selectRows(movedPositions.stream().toArray()),
        movedPositions.stream().map(position -> storedPartitions[position]).toArray());
  }

  private static boolean areEqual(List<@Nullable Object> first, List<@Nullable Object> second) {
    for (int index = 0; index < first.size(); index++) {
      if ((first.get(index) instanceof BigDecimal left
              && second.get(index) instanceof BigDecimal right)
          ? left.compareTo(right) != 0
          : !Objects.equals(first.get(index), second.get(index))) {
        return false;
      }
    }
    return true;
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

  /** Indexes the keys of one of many concurrent pages, until any key may be a duplicate. */
  private void indexNewKeys(PageKeys keys, KeyIndex index) {
    KeyFingerprints fingerprints = keys.fingerprints();
    int[] partitions = routes.getPartitions(keys.firstRowNumber(), fingerprints.first().length);
    for (int rowIndex = 0; rowIndex < partitions.length && !mayHaveDuplicates; rowIndex++) {
      index.prefetchSlots(fingerprints, rowIndex);
      if (!index.tryPutNewKey(fingerprints, rowIndex, partitions[rowIndex])) {
        mayHaveDuplicates = true;
      }
    }
  }

  private void indexKeys(PageKeys keys, KeyIndex index) {
    KeyFingerprints fingerprints = keys.fingerprints();
    int[] partitions = routes.getPartitions(keys.firstRowNumber(), fingerprints.first().length);
    for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
      index.prefetchSlots(fingerprints, rowIndex);
      if (index.putIfAbsent(fingerprints, rowIndex, partitions[rowIndex]) != ABSENT) {
        throw rows.createKeyConflict(
            keys.firstRowNumber() + rowIndex, "it occurs earlier in this batch");
      }
    }
  }

  /** Returns the table's {@code columnIndexes} of rows that have the lookup columns. */
  private Batch selectColumns(Batch columns, List<Integer> columnIndexes) {
    return columns.selectColumns(Lists.transform(columnIndexes, lookupColumns::indexOf));
  }
}
