package dev.cohash.storage.delta;

import dev.cohash.common.type.DataType;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How the upserts and new split keys of a step change the stored rows. An upserted row keeps its
 * ordinal if it is unchanged, or if {@link RowComparison} patches its columns. Otherwise it moves
 * to the new run, and its descendants are displaced: they are deleted and added again, which keeps
 * every join index valid and sorted without any indirection for readers.
 */
final class UpdatePlan {
  /**
   * @param moved the rows that get a new ordinal
   * @param displaced those of them that no upsert replaces
   */
  private record TablePlan(
      TableLayout layout, TableSnapshot table, Bitmap moved, Bitmap displaced) {}

  /** Descendants of this multiple of their mean size cause a second plan. */
  private static final double MAX_SIZE_ERROR = 4;

  private final PartitionSnapshot base;
  private final RowRemoval removal;
  private final Scratch scratch;
  private final List<TableLayout> layouts;
  private final Map<Integer, TablePlan> tables = new LinkedHashMap<>();
  private final Map<Integer, Bitmap> absorbedUpserts = new HashMap<>();
  private final List<RowComparison.Patch> patches = new ArrayList<>();

  /** What the plan assumes for the size of a row with its descendants, relative to the mean. */
  private final double sizeFactor;

  /** The assumed size of the upserted rows that move for their own changes, with descendants. */
  private double expectedByteCount;

  static UpdatePlan createPlan(
      PartitionSnapshot base,
      DeltaSet deltas,
      RowRemoval removal,
      RootKeyUpdate keyUpdate,
      Scratch scratch) {
    UpdatePlan plan = new UpdatePlan(base, deltas, removal, keyUpdate, 1, scratch);
    double displacedByteCount =
        plan.tables.values().stream()
            .filter(table -> !table.displaced.isEmpty())
            .mapToDouble(
                table ->
                    (double) measureTable(table.table)
                        / table.table.getOrdinalCount()
                        * table.displaced.countBits(0, Integer.MAX_VALUE))
            .sum();
    return plan.expectedByteCount > 0
            && displacedByteCount > MAX_SIZE_ERROR * plan.expectedByteCount
        ? new UpdatePlan(
            base, deltas, removal, keyUpdate, displacedByteCount / plan.expectedByteCount, scratch)
        : plan;
  }

  private UpdatePlan(
      PartitionSnapshot base,
      DeltaSet deltas,
      RowRemoval removal,
      RootKeyUpdate keyUpdate,
      double sizeFactor,
      Scratch scratch) {
    this.base = base;
    this.sizeFactor = sizeFactor;
    this.removal = removal;
    this.scratch = scratch;
    Map<Integer, Bitmap> splitRows = keyUpdate.findNewlySplitRows();
    layouts = deltas.removesRows() || !splitRows.isEmpty() ? base.readLayouts() : List.of();
    for (TableLayout layout : layouts) {
      base.findTable(layout.tableId())
          .ifPresent(
              table ->
                  addTable(
                      layout,
                      table,
                      deltas.selectRows(layout.tableId(), SegmentKind.UPSERTED),
                      splitRows.getOrDefault(layout.tableId(), new Bitmap()),
                      keyUpdate.getBaseKeys()));
    }
  }

  List<RowComparison.Patch> getPatches() {
    return patches;
  }

  /** Returns the indexes of the upserted rows that the new run omits. */
  Bitmap getAbsorbedUpserts(int tableId) {
    return absorbedUpserts.getOrDefault(tableId, new Bitmap());
  }

  /** Returns, by table id, the ordinals that the step frees. Omits the tables without any. */
  Map<Integer, Bitmap> computeDeletedRows() {
    Map<Integer, Bitmap> deletedRows = new LinkedHashMap<>();
    tables.forEach(
        (tableId, plan) ->
            deletedRows.put(
                tableId, Bitmap.createUnion(removal.getDeletedRows(tableId), plan.moved)));
    deletedRows.values().removeIf(Bitmap::isEmpty);
    return deletedRows;
  }

  boolean hasDisplacedRows() {
    return tables.values().stream().anyMatch(plan -> !plan.displaced.isEmpty());
  }

  /** Writes the displaced rows as the run of a delta that inserts them. */
  void writeDisplacedRows(ByteOutput output) {
    RunWriter run = new RunWriter(output);
    for (TablePlan plan : tables.values()) {
      IntArray ordinals = plan.displaced.listBits(scratch);
      List<DataType> types = plan.layout.types();
      run.writeSegment(
          SegmentKind.INSERTED,
          plan.layout,
          ordinals.getLength(),
          index -> ColumnSources.gatherColumn(plan.table, index, types.get(index), ordinals));
    }
    run.finishRun();
  }

  /** Returns the space for the patches, and for the displaced rows and their temporary run. */
  ApplySpace estimateSpace() {
    long byteCount = 0;
    long rowCount = 0;
    for (TablePlan plan : tables.values()) {
      for (int index = 0; index < plan.table.getSegmentCount(); index++) {
        Segment segment = plan.table.getSegment(index);
        int start = plan.table.getSegmentStart(index);
        byteCount += segment.estimateCopyBytes(plan.displaced, start);
        rowCount += plan.displaced.countBits(start, start + segment.getRowCount());
      }
    }
    long patchByteCount = patches.stream().mapToLong(RowComparison.Patch::byteCount).sum();
    return new ApplySpace(byteCount + patchByteCount, byteCount, rowCount);
  }

  private void addTable(
      TableLayout layout,
      TableSnapshot table,
      TableSnapshot upserts,
      Bitmap splitRows,
      RootKeys rootKeys) {
    int tableId = layout.tableId();
    Bitmap deleted = removal.getDeletedRows(tableId);
    Bitmap replaced = removal.getReplacedRows(tableId);
    TablePlan parent = tables.get(layout.parentTableId());
    Bitmap moved =
        (parent == null ? splitRows : ParentReader.findChildren(table, parent.moved))
            .computeDifference(deleted);
    Bitmap displaced = moved.computeDifference(replaced);
    IntArray matches = removal.findUpsertMatches(tableId);
    Bitmap candidates = replaced.computeDifference(moved);
    Bitmap keptRows = new Bitmap();
    if (matches != null && !candidates.isEmpty()) {
      RowComparison comparison =
          new RowComparison(
              layout.addColumns(upserts.readLayout()),
              table,
              upserts,
              matches,
              candidates,
              scratch);
      double rowByteCount = sizeFactor * measureSubtree(tableId) / table.getOrdinalCount();
      patches.addAll(
          comparison.choosePatches(rootKeys.listHashColumns(layout), rowByteCount, keptRows));
      expectedByteCount +=
          rowByteCount * candidates.computeDifference(keptRows).countBits(0, Integer.MAX_VALUE);
      absorbedUpserts.put(tableId, comparison.findUpserts(keptRows));
    }
    moved = Bitmap.createUnion(moved, replaced.computeDifference(keptRows));
    tables.put(tableId, new TablePlan(layout, table, moved, displaced));
  }

  /** Returns the stored bytes of a table and of its descendants. */
  private long measureSubtree(int tableId) {
    long byteCount = measureTable(base.findTable(tableId).orElse(TableSnapshot.EMPTY));
    for (TableLayout layout : layouts) {
      byteCount += layout.parentTableId() == tableId ? measureSubtree(layout.tableId()) : 0;
    }
    return byteCount;
  }

  private static long measureTable(TableSnapshot table) {
    return IntStream.range(0, table.getSegmentCount())
        .mapToLong(index -> table.getSegment(index).getByteCount())
        .sum();
  }
}
