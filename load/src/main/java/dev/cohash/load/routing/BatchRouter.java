package dev.cohash.load.routing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyIndex;
import dev.cohash.load.request.RowSearch;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Assigns each row of a batch to a partition and enforces its keys, against the batch itself and
 * one load version. The deletions take effect first; then come the tables, parents first.
 */
public final class BatchRouter implements AutoCloseable {
  /**
   * The outcome of routing.
   *
   * @param routeDigest equal in two runs only if every row has the same partition in both
   * @param splitRows as in {@link dev.cohash.metadata.commit.BatchCommit}
   */
  public record Routing(
      List<TableWrite> tableWrites, long routeDigest, Map<Integer, Batch> splitRows) {}

  /** Receives checked rows, or keys to delete, and the partition of each; concurrently. */
  public interface RowSink {
    void addRows(int tableId, RowRole role, Batch rows, int[] partitions);

    /** Receives the root rows of all keys of a table that are split after the batch. */
    default void setSplitRows(int tableId, Batch rows) {}
  }

  /** The hashes of more keys would enlarge every commit of a bulk load. */
  private static final int MAX_HASHED_KEY_COUNT = 4096;

  private final LoadContext context;
  private final ClusterState clusterState;
  private final BatchContents contents;
  private final RowSink sink;
  private final ReadVersionCheck readCheck;
  private final RoutingState state;
  private final RowMover mover;
  private final Map<Integer, Batch> splitRows = new HashMap<>();

  public BatchRouter(
      LoadContext context, ClusterState clusterState, BatchContents contents, RowSink sink) {
    this.context = context;
    this.clusterState = clusterState;
    this.contents = contents;
    this.sink = sink;
    this.readCheck = new ReadVersionCheck(context, contents, clusterState);
    this.state = new RoutingState(context, clusterState, contents.truncatedTableIds(), readCheck);
    this.mover = new RowMover(context, clusterState, state, sink);
  }

  /** {@code countsStoredRows} is as in {@link KeySplitter#detectKeys}. */
  public Routing routeBatch(boolean countsStoredRows) {
    readCheck.checkReadVersions();
    Set<Integer> skippingTableIds = checkSkippedKeys();
    state.getCatalog().tables().forEach(this::routeTruncation);
    routeDeletions();
    DeletedKeys deletedKeys = state.getDeletedKeys();
    List<TableWrite> tableWrites = new ArrayList<>();
    for (Table table : state.getCatalog().tables()) {
      List<SpooledPage> carried = mover.readCarriedRows(table, contents.pages());
      TableRows rows = new TableRows(context, table, Iterables.concat(carried, contents.pages()));
      KeySplitter splitter = state.findSplitter(table);
      if (splitter == null) {
        routeRows(rows, sink);
      } else {
        splitter.detectKeys(contents.pages(), countsStoredRows);
        routeRows(rows, splitter.captureRows(sink));
        copySplitRows(table, splitter);
      }
      if (deletedKeys.deletesUnlistedKeys(table)) {
        state.addKeyRanges(table, context.getWrittenKeys(table.id()));
      }
      if (rows.getRowCount() > 0
          || skippingTableIds.contains(table.id())
          || deletedKeys.affectsTable(table)
          || splitRows.containsKey(table.id())) {
        tableWrites.add(
            new TableWrite(
                table.id(),
                state.getKeyRanges(table),
                deletedKeys.affectsTable(table),
                readCheck.getCheckedVersion(table),
                coverParentKeys(rows),
                coverKeyHashes(rows),
                deletedKeys.isTruncated(table)));
      }
    }
    return new Routing(tableWrites, state.getRouteDigest(), splitRows);
  }

  @Override
  public void close() {
    mover.close();
    state.close();
  }

  /**
   * Checks that the rows for which ON CONFLICT DO NOTHING skipped others still exist, before the
   * batch's own deletions. Returns their tables, in which a concurrent deletion must conflict.
   */
  private Set<Integer> checkSkippedKeys() {
    Set<Integer> tableIds = new HashSet<>();
    for (DeletedKeys.Page page : contents.skippedKeys()) {
      LoadContext.checkTableUnchanged(page.table(), state.getCatalog());
      if (Ints.contains(
          state.getLocator().locateKeys(page.table(), page.readKeys()), KeyIndex.ABSENT)) {
        throw LoadContext.createRetryableError(
            "could not serialize access: a concurrent batch deleted a row of table \"%s\" after ON CONFLICT DO NOTHING had skipped its key"
                .formatted(page.table().name()));
      }
      tableIds.add(page.table().id());
    }
    return tableIds;
  }

  /** Returns the {@link TableWrite#keyHashes} of {@code rows} and of their table's deletions. */
  private KeyRanges coverKeyHashes(TableRows rows) {
    Table table = rows.getTable();
    if (table.primaryKey().size() < 2
        || rows.getRowCount() > MAX_HASHED_KEY_COUNT
        || state.getDeletedKeys().deletesUnlistedKeys(table)
        || splitRows.containsKey(table.id())) {
      return KeyRanges.ALL;
    }
    List<long[]> hashes = new ArrayList<>();
    rows.processPages(
        (page, _) -> RowHash.hashRows(page.readColumns(table.primaryKey()), 0), hashes::add);
    long keyCount = rows.getRowCount();
    for (DeletedKeys.Page page : contents.deletions()) {
      if (page.table().id() == table.id()) {
        hashes.add(RowHash.hashRows(page.readKeys(), 0));
        keyCount += hashes.getLast().length;
        if (keyCount > MAX_HASHED_KEY_COUNT) {
          return KeyRanges.ALL;
        }
      }
    }
    return KeyRanges.coverValues(Longs.concat(hashes.toArray(long[][]::new)));
  }

  /** Returns the {@link TableWrite#parentKeys} of {@code rows}. */
  private KeyRanges coverParentKeys(TableRows rows) {
    Table table = rows.getTable();
    KeyPadding padding = state.getCatalog().findParentKeyPadding(table);
    KeyRanges[] ranges = {state.getOldParentKeys(table)};
    table
        .findParentKey()
        .filter(table::cascadesDeletes)
        .ifPresent(
            key ->
                rows.processPages(
                    (page, _) ->
                        KeyRanges.coverKeys(
                            padding.trimKeys(page.readColumns(key.columnIndexes()))),
                    pageRanges -> ranges[0] = ranges[0].computeUnion(pageRanges)));
    return ranges[0];
  }

  private void routeRows(TableRows rows, RowSink tableSink) {
    if (rows.getRowCount() > 0) {
      // The copy that ALTER TABLE makes of a carried table has the same rows under another id.
      state.extendRouteDigest(rows.getTable().id());
      new TableRouter(state, rows, mover).routeRows(tableSink);
      mover.finishTable(rows.getTable());
    }
  }

  private void copySplitRows(Table root, KeySplitter splitter) {
    splitter.writeCopies(state.getRole(root), sink);
    // A delta names the split keys of its rows, so it is valid only while those stay split.
    Batch rows = splitter.getSplitRows();
    sink.setSplitRows(root.id(), rows);
    Arrays.stream(PartitionHash.hashKeys(rows.selectColumns(root.primaryKey())))
        .forEach(state::extendRouteDigest);
    if (splitter.hasChanges()) {
      splitRows.put(root.id(), rows);
      state.addKeyRanges(root, splitter.getChangedKeys());
      state.extendRouteDigest(splitter.hashChanges());
    }
  }

  private void routeTruncation(Table table) {
    if (!state.getDeletedKeys().isTruncated(table)) {
      if (table.referencesAny(contents.truncatedTableIds())
          && clusterState.manifest().hasRows(table.id())) {
        throw LoadContext.createRetryableError(
            "table \"%s\", which references a truncated table, was created and written during the load"
                .formatted(table.name()));
      }
      return;
    }
    state.addOldParentKeys(table, KeyRanges.ALL);
    int[] partitions =
        IntStream.range(
                PartitionEntry.REPLICATED_PARTITION_INDEX, state.getCatalog().partitionCount())
            .filter(
                index ->
                    clusterState
                            .manifest()
                            .getEntry(index)
                            .statistics()
                            .getTable(table.id())
                            .rowCount()
                        > 0)
            .toArray();
    state.extendRouteDigest(RoutingState.hashRoutes(partitions));
    sink.addRows(
        table.id(),
        RowRole.TRUNCATION,
        new Batch(List.of(), List.of(), partitions.length),
        partitions);
    KeySplitter splitter = state.findSplitter(table);
    if (splitter != null) {
      splitter.deleteCopies(splitter.getSplitRows().selectColumns(table.primaryKey()), sink);
    }
  }

  private void routeDeletions() {
    List<DeletedKeys.Page> deletions = contents.deletions();
    for (DeletedKeys.Page page : deletions) {
      Table table = page.table();
      Batch keys = page.readKeys();
      KeyPadding padding = state.getCatalog().findParentKeyPadding(table);
      List<Integer> parentKey =
          table
              .findParentKey()
              .filter(table::cascadesDeletes)
              .map(ForeignKey::columnIndexes)
              .orElse(List.of());
      if (table.primaryKey().isEmpty()) {
        if (!parentKey.isEmpty()) {
          state.addOldParentKeys(
              table, KeyRanges.coverKeys(padding.trimKeys(keys.selectColumns(parentKey))));
        }
        routeDeletedRows(table, keys);
        continue;
      }
      ParentKeyCollector oldParents = new ParentKeyCollector(padding);
      int[] partitions =
          state
              .getLocator()
              .locateKeys(
                  table,
                  keys,
                  null,
                  parentKey,
                  (_, stored, rowIndex) -> oldParents.addKey(stored, rowIndex));
      state.addOldParentKeys(table, oldParents.coverKeys());
      state.extendRouteDigest(RoutingState.hashRoutes(partitions));
      state.addKeyRanges(table, KeyRanges.coverKeys(keys));
      sink.addRows(table.id(), RowRole.DELETED_KEY, keys, partitions);
      KeySplitter splitter = state.findSplitter(table);
      if (splitter != null) {
        splitter.deleteCopies(keys, sink);
      }
    }
    deletions.forEach(page -> state.getDeletedKeys().addDeletedKeys(page.table(), page.readKeys()));
    deletions.forEach(
        page ->
            new ReferenceCheck(
                    context, clusterState, state.getDeletedKeys(), readCheck, page.table())
                .checkReferences(page.table(), page.readKeys()));
  }

  /**
   * Sends the {@code rows} of a table without a primary key to each partition that may have equal
   * ones.
   */
  private void routeDeletedRows(Table table, Batch rows) {
    ObjIntConsumer<Batch> sendRows =
        (selected, partitionIndex) -> {
          int[] partitions = new int[selected.rowCount()];
          Arrays.fill(partitions, partitionIndex);
          sink.addRows(table.id(), RowRole.DELETED_KEY, selected, partitions);
        };
    switch (table.distribution()) {
      case Distribution.Replicated _ ->
          sendRows.accept(rows, PartitionEntry.REPLICATED_PARTITION_INDEX);
      case Distribution.Hashed(List<Integer> columnIndexes) when !table.hasDroppedHashColumn() ->
          sink.addRows(
              table.id(),
              RowRole.DELETED_KEY,
              rows,
              state.computePartitions(rows.selectColumns(columnIndexes)));
      case Distribution.Hashed _, Distribution.Colocated _ ->
          Maps.filterValues(
                  new RowSearch(context, clusterState, table, rows).searchPartitions(),
                  indexes -> indexes.length > 0)
              .forEach(
                  (partitionIndex, rowIndexes) -> {
                    state.extendRouteDigest(RoutingState.hashRoutes(rowIndexes) + partitionIndex);
                    sendRows.accept(rows.selectRows(rowIndexes), partitionIndex);
                  });
    }
  }
}
