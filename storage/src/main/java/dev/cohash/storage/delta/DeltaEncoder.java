package dev.cohash.storage.delta;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.bucket.RootKeys.RootKey;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.FileFormat;
import dev.cohash.storage.file.FrameKind;
import dev.cohash.storage.partition.StatisticsCodec;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.statistics.DeltaFamilies;
import dev.cohash.storage.table.ColumnSources;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Encodes one partition's share of a load batch. A large batch may give a partition any number of
 * deltas; they take effect together, so a child may be in an earlier delta than its parent. The
 * caller has checked the keys. Not thread-safe; reuse an instance for many partitions.
 *
 * <pre>
 * delta = header run frame([from format version 2: rootKeys] statistics)
 * </pre>
 *
 * <p>The rows keep their order and their parent keys; each replica sorts and joins them.
 */
public final class DeltaEncoder {
  /** The rows of one table whose parents are split keys, and the hashes of those keys. */
  private record SplitChildren(BitSet rowIndexes, Set<Long> parentHashes) {}

  private final Catalog catalog;
  private final Map<Integer, TableLayout> layouts = new HashMap<>();
  private final Map<Integer, long[]> splitHashesByTableId = new HashMap<>();
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final ByteOutput output = new ByteOutput(bytes, "a delta");

  /** Returns an encoder for tables without split keys. */
  public DeltaEncoder(Catalog catalog) {
    this(catalog, Map.of());
  }

  /** {@code splitRowsByTableId} holds the root rows of the keys that are split after the batch. */
  public DeltaEncoder(Catalog catalog, Map<Integer, Batch> splitRowsByTableId) {
    this.catalog = catalog;
    splitRowsByTableId.forEach(
        (tableId, rows) -> {
          long[] hashes =
              PartitionHash.hashKeys(rows.selectColumns(catalog.getTable(tableId).primaryKey()));
          Arrays.sort(hashes);
          splitHashesByTableId.put(tableId, hashes);
        });
  }

  /** Encodes new rows. {@code rowsByTableId} holds all columns of each table, in any row order. */
  public Delta encodeDelta(Map<Integer, Batch> rowsByTableId) {
    return encodeDelta(rowsByTableId, Set.of(), Map.of());
  }

  /**
   * Encodes rows and deletions. The statistics of the result describe only the added rows; {@code
   * ReplicaStore.computeRemovedStatistics} describes the others.
   *
   * @param upsertedTableIds the tables whose rows replace any row of an earlier batch that has the
   *     same primary key; the new row inherits its children, and must have the same parent
   * @param deletedKeysByTableId the {@link Table#listIdentityColumns} of rows of earlier batches to
   *     delete with all their descendants; absent keys are ignored, and no row of the batch may be
   *     a child of one
   */
  public Delta encodeDelta(
      Map<Integer, Batch> rowsByTableId,
      Set<Integer> upsertedTableIds,
      Map<Integer, Batch> deletedKeysByTableId) {
    return encodeDelta(rowsByTableId, upsertedTableIds, deletedKeysByTableId, Set.of());
  }

  /** Also deletes all earlier rows of {@code truncatedTableIds}, and their descendants. */
  public Delta encodeDelta(
      Map<Integer, Batch> rowsByTableId,
      Set<Integer> upsertedTableIds,
      Map<Integer, Batch> deletedKeysByTableId,
      Set<Integer> truncatedTableIds) {
    Map<Integer, Batch> addedRows = new TreeMap<>(rowsByTableId);
    addedRows.values().removeIf(rows -> rows.rowCount() == 0);
    Map<Integer, SplitChildren> splitChildren = new TreeMap<>();
    addedRows.forEach(
        (tableId, rows) -> splitChildren.put(tableId, findSplitChildren(tableId, rows)));
    // An upserted row may predate the split, and then stays with its family.
    Map<Integer, BitSet> spreadRows =
        Maps.transformValues(
            Maps.filterKeys(splitChildren, tableId -> !upsertedTableIds.contains(tableId)),
            SplitChildren::rowIndexes);
    PartitionStatistics statistics =
        new DeltaFamilies(catalog, addedRows, spreadRows).computeStatistics();
    RunWriter run = beginDelta();
    addedRows.forEach(
        (tableId, rows) -> {
          SegmentKind kind =
              upsertedTableIds.contains(tableId) ? SegmentKind.UPSERTED : SegmentKind.INSERTED;
          writeSegment(run, kind, getLayout(tableId), rows);
        });
    new TreeMap<>(deletedKeysByTableId)
        .forEach((tableId, keys) -> writeDeletions(run, catalog.getTable(tableId), keys));
    for (int tableId : new TreeSet<>(truncatedTableIds)) {
      writeSegment(
          run,
          SegmentKind.TRUNCATION,
          getLayout(tableId).selectNoColumns(),
          new Batch(List.of(), List.of(), 1));
    }
    return finishDelta(run, collectRootKeys(splitChildren), statistics);
  }

  /**
   * Returns the delta that separates two steps of a batch; see {@link SegmentKind#STEP_BOUNDARY}.
   */
  public static byte[] encodeStepBoundary() {
    DeltaEncoder encoder = new DeltaEncoder(new Catalog(1, List.of(), List.of()));
    RunWriter run = encoder.beginDelta();
    int none = TableLayout.NONE;
    TableLayout layout =
        new TableLayout(none, none, none, 0, List.of(), List.of(), List.of(), List.of(), Set.of());
    writeSegment(run, SegmentKind.STEP_BOUNDARY, layout, new Batch(List.of(), List.of(), 1));
    return encoder.finishDelta(run, RootKeys.EMPTY, PartitionStatistics.EMPTY).bytes();
  }

  private void writeDeletions(RunWriter run, Table table, Batch keys) {
    TableLayout layout = getLayout(table.id());
    if (table.primaryKey().isEmpty()) {
      writeSegment(
          run, SegmentKind.DELETED_ROWS, layout.replaceKey(table.listColumnIndexes()), keys);
    } else {
      writeSegment(run, SegmentKind.DELETED_KEYS, layout.selectPrimaryKey(), keys);
    }
  }

  private RunWriter beginDelta() {
    output.flushBuffer();
    bytes.reset();
    FileFormat.DELTA.writeHeader(output);
    return new RunWriter(output);
  }

  private Delta finishDelta(RunWriter run, RootKeys rootKeys, PartitionStatistics statistics) {
    run.finishRun();
    output.beginChecksum();
    rootKeys.writeKeys(output);
    StatisticsCodec.writeStatistics(output, statistics);
    output.finishFrame(FrameKind.ATTRIBUTE);
    output.flushBuffer();
    return new Delta(bytes.toByteArray(), statistics);
  }

  /** Returns the keys of the roots of some rows, and the split keys of which they are children. */
  private RootKeys collectRootKeys(Map<Integer, SplitChildren> childrenByTableId) {
    RootKeys keys = RootKeys.EMPTY;
    for (Map.Entry<Integer, SplitChildren> entry : childrenByTableId.entrySet()) {
      Table table = catalog.getTable(entry.getKey());
      Table root = catalog.getRootTable(table);
      if (root.distribution() instanceof Distribution.Hashed(List<Integer> columnIndexes)) {
        RootKey key = new RootKey(columnIndexes, entry.getValue().parentHashes());
        keys = keys.merge(new RootKeys(Map.of(root.id(), key)));
      }
    }
    return keys;
  }

  private SplitChildren findSplitChildren(int tableId, Batch rows) {
    SplitChildren children = new SplitChildren(new BitSet(), new HashSet<>());
    TableLayout layout = getLayout(tableId);
    long[] splitHashes = splitHashesByTableId.get(layout.parentTableId());
    if (splitHashes != null && splitHashes.length > 0) {
      long[] hashes = PartitionHash.hashKeys(rows.selectColumns(layout.parentKey()));
      for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
        if (Arrays.binarySearch(splitHashes, hashes[rowIndex]) >= 0) {
          children.rowIndexes().set(rowIndex);
          children.parentHashes().add(hashes[rowIndex]);
        }
      }
    }
    return children;
  }

  private TableLayout getLayout(int tableId) {
    return layouts.computeIfAbsent(
        tableId, _ -> TableLayout.chooseLayout(catalog, catalog.getTable(tableId)));
  }

  private static void writeSegment(
      RunWriter run, SegmentKind kind, TableLayout layout, Batch rows) {
    checkArgument(
        rows.columns().size() == layout.types().size(),
        "table %s needs %s columns, not %s",
        layout.tableId(),
        layout.types().size(),
        rows.columns().size());
    checkArgument(
        kind == SegmentKind.INSERTED || layout.types().isEmpty() || !layout.primaryKey().isEmpty(),
        "table %s has no primary key",
        layout.tableId());
    run.writeSegment(
        kind,
        layout,
        rows.rowCount(),
        index -> ColumnSources.wrapVector(rows.columns().get(index)));
  }
}
