package dev.cohash.load.routing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.batch.BatchRows;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.RowGroups;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Moves the rows whose upserts change their parent key, with all their descendants. A moved row is
 * deleted from its partition, which removes its descendants there, and is routed like a new row.
 * The descendants are read from that partition and join the batch, so they follow it. For each
 * table, parents first, the calls are {@link #readCarriedRows}, {@link #addMovedRows} and {@link
 * #finishTable}.
 */
final class RowMover implements AutoCloseable {
  /** The primary keys of stored rows that leave their {@code partitions}. */
  private record LeavingRows(DeletedKeys.Page keys, int[] partitions) {}

  private static final Set<TypeKind> INEXACTLY_HASHED_KINDS =
      Set.of(TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE);

  private final LoadContext context;
  private final ClusterState clusterState;
  private final RoutingState state;
  private final BatchRouter.RowSink sink;
  private final SpoolFile spool;
  private final ListMultimap<Integer, LeavingRows> leavingRowsByTableId =
      ArrayListMultimap.create();
  private final Queue<LeavingRows> movedRows = new ConcurrentLinkedQueue<>();

  RowMover(
      LoadContext context,
      ClusterState clusterState,
      RoutingState state,
      BatchRouter.RowSink sink) {
    this.context = context;
    this.clusterState = clusterState;
    this.state = state;
    this.sink = sink;
    spool = new SpoolFile(context.spoolDirectory());
  }

  /**
   * Returns the stored rows of {@code table} whose parents leave their partitions, except those
   * that the batch deletes or that its {@code pages} replace. A row without a key is never
   * replaced.
   */
  List<SpooledPage> readCarriedRows(Table table, List<SpooledPage> pages) {
    ForeignKey parentKey = table.findParentKey().orElse(null);
    if (parentKey == null
        || state.getDeletedKeys().isTruncated(table)
        || !leavingRowsByTableId.containsKey(parentKey.referencedTableId())) {
      return List.of();
    }
    KeyFingerprintSet replacedKeys = new KeyFingerprintSet(state.getMemory());
    pages.stream()
        .filter(
            page ->
                page.getTable().id() == table.id()
                    && !table.primaryKey().isEmpty()
                    && page.getOnConflict() == ConflictAction.REPLACE)
        .forEach(page -> replacedKeys.addKeys(page.readColumns(table.primaryKey())));
    ReferenceSearch search =
        new ReferenceSearch(
            context,
            clusterState,
            table,
            parentKey,
            List.of(DeletedKeys.createCopiedOutput(table)));
    List<SpooledPage> carried = new ArrayList<>();
    for (LeavingRows parents :
        List.copyOf(leavingRowsByTableId.get(parentKey.referencedTableId()))) {
      RowGroups groups =
          RowGroups.groupRows(parents.partitions(), state.getCatalog().partitionCount());
      Map<Integer, int[]> keyIndexesByPartition = new HashMap<>();
      Arrays.stream(parents.partitions())
          .forEach(index -> keyIndexesByPartition.computeIfAbsent(index, groups::getGroup));
      List<FindKeys.PartitionResult> results = new ArrayList<>();
      int[] rowCount = {0};
      long[] byteCount = {0};
      search.findRows(
          parents.keys().readKeys(),
          keyIndexesByPartition,
          result -> {
            results.add(result);
            rowCount[0] += result.keyIndexes().length;
            byteCount[0] += PageSizes.measureRows(result.outputs().getFirst());
            if (rowCount[0] >= BatchRows.PAGE_ROW_COUNT
                || byteCount[0] >= PageSizes.MAX_BYTE_COUNT) {
              carried.addAll(carryRows(table, results, replacedKeys));
              results.clear();
              rowCount[0] = 0;
              byteCount[0] = 0;
            }
          });
      carried.addAll(carryRows(table, results, replacedKeys));
    }
    return List.copyOf(carried);
  }

  /** Records that the stored rows with {@code keys} leave their {@code partitions}. Thread-safe. */
  void addMovedRows(Table table, Batch keys, int[] partitions) {
    if (partitions.length > 0) {
      sink.addRows(table.id(), RowRole.DELETED_KEY, keys, partitions);
      movedRows.add(new LeavingRows(DeletedKeys.Page.spoolKeys(table, keys, spool), partitions));
    }
  }

  void finishTable(Table table) {
    long digest = 0;
    for (LeavingRows rows : movedRows) {
      Batch keys = rows.keys().readKeys();
      state.getDeletedKeys().addMovedKeys(table, keys);
      leavingRowsByTableId.put(table.id(), rows);
      long[] hashes = RowHash.hashRows(keys, 0);
      for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
        digest += hashes[rowIndex] * (2L * rows.partitions()[rowIndex] + 1);
      }
    }
    movedRows.clear();
    state.extendRouteDigest(digest);
  }

  @Override
  public void close() {
    spool.close();
  }

  /** Returns at most one page. A replaced row is not carried, but its descendants are. */
  private List<SpooledPage> carryRows(
      Table table, List<FindKeys.PartitionResult> results, KeyFingerprintSet replacedKeys) {
    Batch rows =
        Batch.concatenateBatches(
            table.getColumnTypes(),
            results.stream().map(result -> result.outputs().getFirst()).toList());
    int[] partitions =
        results.stream()
            .flatMapToInt(
                result -> Arrays.stream(result.keyIndexes()).map(_ -> result.partitionIndex()))
            .toArray();
    Batch keys = rows.selectColumns(table.primaryKey());
    boolean[] isDeleted = state.getDeletedKeys().markDeletedKeys(table, keys);
    int[] liveIndexes =
        IntStream.range(0, rows.rowCount()).filter(index -> !isDeleted[index]).toArray();
    if (liveIndexes.length > 0 && !table.primaryKey().isEmpty()) {
      leavingRowsByTableId.put(
          table.id(),
          new LeavingRows(
              DeletedKeys.Page.spoolKeys(table, keys.selectRows(liveIndexes), spool),
              Arrays.stream(liveIndexes).map(index -> partitions[index]).toArray()));
    }
    boolean[] isReplaced = replacedKeys.markKeys(keys);
    Batch carried =
        rows.selectRows(Arrays.stream(liveIndexes).filter(index -> !isReplaced[index]).toArray());
    // The staged copies are stale if a concurrent batch has changed any of these rows.
    state.extendRouteDigest(hashExactly(carried));
    return carried.rowCount() == 0
        ? List.of()
        : List.of(new SpooledPage(RowPage.numberRows(table, ConflictAction.ERROR, carried), spool));
  }

  /**
   * Ignores the order of {@code rows}. Unlike {@link RowHash}, tells 1.5 from 1.50 and 0 from -0.
   */
  private static long hashExactly(Batch rows) {
    long[] hashes = RowHash.hashRows(rows, 0);
    for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
      if (INEXACTLY_HASHED_KINDS.contains(rows.types().get(columnIndex).kind())) {
        for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
          long valueHash = Objects.hashCode(rows.getValue(rowIndex, columnIndex));
          hashes[rowIndex] = Hashing.murmur3_128().hashLong(hashes[rowIndex] + valueHash).asLong();
        }
      }
    }
    return Arrays.stream(hashes).sum();
  }
}
