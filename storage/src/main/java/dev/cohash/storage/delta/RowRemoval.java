package dev.cohash.storage.delta;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyJoin;
import dev.cohash.storage.key.RowIndex;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.RunWriter;
import dev.cohash.storage.segment.RunWriter.SegmentSource;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.statistics.StatisticsCollector;
import dev.cohash.storage.table.ColumnSources;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The rows of a snapshot that the deletions and upserts of a batch affect. A row that an upsert
 * replaces gets a new ordinal, so its descendants are displaced: they are deleted and added again,
 * which keeps every join index valid and sorted without any indirection for readers.
 */
public final class RowRemoval {
  /** Disjoint sets of live rows of one table. */
  private record TableRemoval(
      TableLayout layout, TableSnapshot table, Bitmap deleted, Bitmap replaced, Bitmap displaced) {
    SegmentSource gatherRows(IntArray ordinals) {
      return index -> ColumnSources.gatherColumn(table, index, layout.types().get(index), ordinals);
    }
  }

  private final Scratch scratch;
  private final boolean hasCompleteRemovedCounts;
  private final Map<Integer, TableStatistics> truncatedTables = new HashMap<>();
  private final Map<Integer, TableRemoval> tables = new LinkedHashMap<>();

  public RowRemoval(PartitionSnapshot base, DeltaSet deltas, Scratch scratch) {
    this(base, deltas, Map.of(), scratch);
  }

  /** Also displaces {@code movedRowsByTableId}, unless the batch deletes or replaces them. */
  RowRemoval(
      PartitionSnapshot base,
      DeltaSet deltas,
      Map<Integer, Bitmap> movedRowsByTableId,
      Scratch scratch) {
    this.scratch = scratch;
    hasCompleteRemovedCounts = base.hasCompleteRemovedCounts();
    if (deltas.removesRows() || !movedRowsByTableId.isEmpty()) {
      for (TableLayout layout : base.readLayouts()) {
        int tableId = layout.tableId();
        TableSnapshot table = base.findTable(tableId).orElse(null);
        if (table == null) {
          continue;
        }
        if (deltas.selectRows(tableId, SegmentKind.TRUNCATION).getOrdinalCount() > 0) {
          truncateTable(layout, table, base.getStatistics().getTable(tableId));
        } else {
          addTable(layout, table, deltas, movedRowsByTableId.getOrDefault(tableId, new Bitmap()));
        }
      }
    }
  }

  /** Returns the rows of a table that the batch deletes, as opposed to replacing or displacing. */
  Bitmap getDeletedRows(int tableId) {
    TableRemoval removal = tables.get(tableId);
    return removal == null ? new Bitmap() : removal.deleted;
  }

  /** Returns the rows of {@link #getDeletedRows} as the live rows of a table, if there are any. */
  public Optional<TableSnapshot> selectDeletedRows(int tableId) {
    return Optional.ofNullable(tables.get(tableId))
        .map(removal -> removal.table.selectRows(removal.deleted));
  }

  /** Returns the negated counts and sums of the deleted and replaced rows. */
  public PartitionStatistics computeStatistics() {
    return computeStatistics(_ -> true);
  }

  /**
   * Like {@link #computeStatistics()}, for the manifest. A replica's recorded sums keep the
   * rounding errors of removed values, which the manifest's may no longer have or account for.
   */
  public PartitionStatistics measureStatistics() {
    return computeStatistics(table -> hasCompleteRemovedCounts && !table.mayContainRemovedValues());
  }

  /** {@code isReusable} accepts the recorded statistics that replace a truncated table's scan. */
  private PartitionStatistics computeStatistics(Predicate<TableStatistics> isReusable) {
    ImmutableMap.Builder<Integer, TableStatistics> statistics = ImmutableMap.builder();
    tables.forEach(
        (tableId, removal) -> {
          TableStatistics truncated = truncatedTables.get(tableId);
          if (truncated != null && isReusable.test(truncated)) {
            statistics.put(tableId, negateStatistics(truncated));
            return;
          }
          IntArray ordinals =
              Bitmap.createUnion(removal.deleted, removal.replaced).listBits(scratch);
          StatisticsCollector collector =
              new StatisticsCollector(
                  scratch.allocateInts(ordinals.getLength()), scratch.allocateBytes(Double.BYTES));
          statistics.put(
              tableId,
              negateStatistics(
                  collector.collectStatistics(
                      removal.layout.types(), removal.gatherRows(ordinals))));
        });
    return new PartitionStatistics(statistics.buildOrThrow());
  }

  /** Returns, by table id, the ordinals that the batch frees. Omits the tables without any. */
  Map<Integer, Bitmap> computeDeletedRows() {
    Map<Integer, Bitmap> deletedRows = new LinkedHashMap<>();
    tables.forEach(
        (tableId, removal) ->
            deletedRows.put(
                tableId, Bitmap.createUnion(removal.deleted, removal.replaced, removal.displaced)));
    deletedRows.values().removeIf(Bitmap::isEmpty);
    return deletedRows;
  }

  /** By table id. */
  Map<Integer, Bitmap> getDisplacedRows() {
    return Maps.transformValues(tables, TableRemoval::displaced);
  }

  boolean hasDisplacedRows() {
    return tables.values().stream().anyMatch(removal -> !removal.displaced.isEmpty());
  }

  /** Writes the displaced rows as the run of a delta that inserts them. */
  void writeDisplacedRows(ByteOutput output) {
    RunWriter run = new RunWriter(output);
    for (TableRemoval removal : tables.values()) {
      IntArray ordinals = removal.displaced.listBits(scratch);
      run.writeSegment(
          SegmentKind.INSERTED, removal.layout, ordinals.getLength(), removal.gatherRows(ordinals));
    }
    run.finishRun();
  }

  private void truncateTable(TableLayout layout, TableSnapshot table, TableStatistics statistics) {
    Bitmap liveRows =
        table.getDeletedRows().copyToBitmap().computeComplement(table.getOrdinalCount());
    tables.put(
        layout.tableId(), new TableRemoval(layout, table, liveRows, new Bitmap(), new Bitmap()));
    truncatedTables.put(layout.tableId(), statistics);
  }

  private void addTable(
      TableLayout layout, TableSnapshot table, DeltaSet deltas, Bitmap movedRows) {
    TableSnapshot deletedKeys = deltas.selectRows(layout.tableId(), SegmentKind.DELETED_KEYS);
    TableSnapshot upsertedRows = deltas.selectRows(layout.tableId(), SegmentKind.UPSERTED);
    TableSnapshot deletedRows = deltas.selectRows(layout.tableId(), SegmentKind.DELETED_ROWS);
    TableRemoval parent = tables.get(layout.parentTableId());
    if (parent == null
        && movedRows.isEmpty()
        && deletedKeys.getOrdinalCount() == 0
        && deletedRows.getOrdinalCount() == 0
        && upsertedRows.getOrdinalCount() == 0) {
      return;
    }
    Bitmap deleted = new Bitmap();
    Bitmap replaced = new Bitmap();
    Bitmap displaced = new Bitmap();
    markKeys(table, deletedKeys, new Bitmap(), deleted);
    if (deletedRows.getOrdinalCount() > 0) {
      RowIndex.indexRows(deletedRows, scratch)
          .findMatches(table, (_, ordinal) -> deleted.setBit(ordinal));
    }
    if (parent != null) {
      markChildren(table, parent.deleted, new Bitmap(), deleted);
    }
    markKeys(table, upsertedRows, deleted, replaced);
    for (int row = movedRows.findSetBit(0); row >= 0; row = movedRows.findSetBit(row + 1)) {
      if (!deleted.isSet(row) && !replaced.isSet(row)) {
        displaced.setBit(row);
      }
    }
    if (parent != null) {
      Bitmap movedParents = Bitmap.createUnion(parent.replaced, parent.displaced);
      markChildren(table, movedParents, Bitmap.createUnion(deleted, replaced), displaced);
    }
    if (!deleted.isEmpty() || !replaced.isEmpty() || !displaced.isEmpty()) {
      tables.put(layout.tableId(), new TableRemoval(layout, table, deleted, replaced, displaced));
    }
  }

  /**
   * Marks the live rows that have the primary key of a row of {@code source}, unless excluded. A
   * key that {@code source} repeats marks all its rows, of which a discard may have left several.
   */
  private void markKeys(TableSnapshot table, TableSnapshot source, Bitmap excluded, Bitmap marked) {
    if (source.getOrdinalCount() == 0) {
      return;
    }
    List<KeyJoin.Target> targets = List.of(new KeyJoin.Target(table, ordinal -> ordinal));
    IntArray ordinals =
        KeyJoin.findOrdinals(source, source.readLayout().primaryKey(), targets, scratch);
    boolean hasRepeatedKey = false;
    for (int index = 0; index < ordinals.getLength(); index++) {
      int ordinal = ordinals.getValue(index);
      if (ordinal >= 0 && !excluded.isSet(ordinal)) {
        hasRepeatedKey |= marked.isSet(ordinal);
        marked.setBit(ordinal);
      }
    }
    if (hasRepeatedKey) {
      markKeys(table.deleteRows(Bitmap.createUnion(marked)), source, excluded, marked);
    }
  }

  /** Marks the live rows whose parent is in {@code parents}, unless excluded. */
  private static void markChildren(
      TableSnapshot table, Bitmap parents, Bitmap excluded, Bitmap marked) {
    if (parents.isEmpty()) {
      return;
    }
    ParentReader reader = new ParentReader();
    int[] children = new int[Math.min(BLOCK_ROW_COUNT, table.getOrdinalCount())];
    for (int end = table.getOrdinalCount(), start; end > 0; end = start) {
      start = table.getBlockGroupStart(end - 1);
      if (end - start == PackedLongs.GROUP_ROW_COUNT
          && !reader.mayHaveChildren(table, parents, start, end - start)) {
        continue;
      }
      start = table.getBlockStart(end - 1);
      int count = reader.selectChildren(table, parents, start, end - start, children);
      for (int index = 0; index < count; index++) {
        if (!excluded.isSet(children[index])) {
          marked.setBit(children[index]);
        }
      }
    }
  }

  private static TableStatistics negateStatistics(TableStatistics table) {
    List<ColumnStatistics> columns =
        table.columns().stream()
            .map(
                column ->
                    new ColumnStatistics(
                        -column.nullCount(),
                        Double.POSITIVE_INFINITY,
                        Double.NEGATIVE_INFINITY,
                        -column.sum(),
                        0))
            .toList();
    return new TableStatistics(-table.rowCount(), 0, columns);
  }
}
