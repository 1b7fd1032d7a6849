package dev.cohash.storage.delta;

import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyJoin;
import dev.cohash.storage.key.RowIndex;
import dev.cohash.storage.partition.PartitionSnapshot;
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
import org.jspecify.annotations.Nullable;

/** The rows of a snapshot that a step deletes, with their descendants, or replaces by upserts. */
public final class RowRemoval {
  /**
   * Disjoint sets of live rows of one table.
   *
   * @param upsertMatches see {@link #findUpsertMatches}
   */
  private record TableRemoval(
      TableLayout layout,
      TableSnapshot table,
      Bitmap deleted,
      Bitmap replaced,
      @Nullable IntArray upsertMatches) {
    SegmentSource gatherRows(IntArray ordinals) {
      return index -> ColumnSources.gatherColumn(table, index, layout.types().get(index), ordinals);
    }
  }

  private final Scratch scratch;
  private final boolean hasCompleteRemovedCounts;
  private final Map<Integer, TableStatistics> truncatedTables = new HashMap<>();
  private final Map<Integer, TableRemoval> tables = new LinkedHashMap<>();

  public RowRemoval(PartitionSnapshot base, DeltaSet deltas, Scratch scratch) {

    this.scratch = scratch;
    hasCompleteRemovedCounts = base.hasCompleteRemovedCounts();
    if (deltas.removesRows()) {
      for (TableLayout layout : base.readLayouts()) {
        int tableId = layout.tableId();
        TableSnapshot table = base.findTable(tableId).orElse(null);
        if (table == null) {
          continue;
        }
        if (deltas.selectRows(tableId, SegmentKind.TRUNCATION).getOrdinalCount() > 0) {
          truncateTable(layout, table, base.getStatistics().getTable(tableId));
        } else {
          addTable(layout, table, deltas);
        }
      }
    }
  }

  /** Returns the rows of a table that the batch deletes, as opposed to replacing. */
  Bitmap getDeletedRows(int tableId) {
    TableRemoval removal = tables.get(tableId);
    return removal == null ? new Bitmap() : removal.deleted;
  }

  Bitmap getReplacedRows(int tableId) {
    TableRemoval removal = tables.get(tableId);
    return removal == null ? new Bitmap() : removal.replaced;
  }

  /**
   * Returns the result of {@link KeyJoin#findOrdinals} for the upserted rows, or null if several of
   * them have the same key.
   */
  @Nullable IntArray findUpsertMatches(int tableId) {
    TableRemoval removal = tables.get(tableId);
    return removal == null ? null : removal.upsertMatches;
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

  private void truncateTable(TableLayout layout, TableSnapshot table, TableStatistics statistics) {
    Bitmap liveRows =
        table.getDeletedRows().copyToBitmap().computeComplement(table.getOrdinalCount());
    tables.put(layout.tableId(), new TableRemoval(layout, table, liveRows, new Bitmap(), null));
    truncatedTables.put(layout.tableId(), statistics);
  }

  private void addTable(TableLayout layout, TableSnapshot table, DeltaSet deltas) {
    TableSnapshot deletedKeys = deltas.selectRows(layout.tableId(), SegmentKind.DELETED_KEYS);
    TableSnapshot upsertedRows = deltas.selectRows(layout.tableId(), SegmentKind.UPSERTED);
    TableSnapshot deletedRows = deltas.selectRows(layout.tableId(), SegmentKind.DELETED_ROWS);
    TableRemoval parent = tables.get(layout.parentTableId());
    if (parent == null
        && deletedKeys.getOrdinalCount() == 0
        && deletedRows.getOrdinalCount() == 0
        && upsertedRows.getOrdinalCount() == 0) {
      return;
    }
    Bitmap deleted =
        parent == null ? new Bitmap() : ParentReader.findChildren(table, parent.deleted);
    Bitmap replaced = new Bitmap();
    Bitmap deletedByKey = new Bitmap();
    markKeys(table, deletedKeys, new Bitmap(), deletedByKey);
    deletedByKey.forEachWord(deleted::setBits);
    if (deletedRows.getOrdinalCount() > 0) {
      RowIndex.indexRows(deletedRows, scratch)
          .findMatches(table, (_, ordinal) -> deleted.setBit(ordinal));
    }
    IntArray matches = markKeys(table, upsertedRows, deleted, replaced);
    if (!deleted.isEmpty() || !replaced.isEmpty()) {
      tables.put(layout.tableId(), new TableRemoval(layout, table, deleted, replaced, matches));
    }
  }

  /**
   * Marks the live rows that have the primary key of a row of {@code source}, unless excluded. A
   * key that {@code source} repeats marks all its rows, of which a discard may have left several.
   * Otherwise the result has the match of each row of {@code source}.
   */
  @CanIgnoreReturnValue
  private @Nullable IntArray markKeys(
      TableSnapshot table, TableSnapshot source, Bitmap excluded, Bitmap marked) {
    if (source.getOrdinalCount() == 0) {
      return null;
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
    return hasRepeatedKey ? null : ordinals;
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
