package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.PurgedStatistics;
import dev.cohash.common.manifest.StaleBounds;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.vector.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Removes the values of deleted rows and dropped columns from a manifest. */
final class ManifestPurger {
  private ManifestPurger() {}

  /** See {@link Command.PurgeStatistics}. */
  static Manifest purgeStatistics(Manifest manifest, Map<Integer, PartitionEntry> liveEntries) {
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    liveEntries.forEach(
        (partitionIndex, live) -> {
          PartitionEntry recorded = manifest.getEntry(partitionIndex);
          if (recorded.contentId() != live.contentId()) {
            throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a batch changed partition %d while its statistics were purged"
                    .formatted(partitionIndex));
          }
          entries.put(
              partitionIndex,
              new PartitionEntry(
                  recorded.contentId(),
                  PurgedStatistics.purgeStatistics(recorded.statistics(), live.statistics())));
        });
    return manifest.replaceEntries(entries);
  }

  /** See {@link Command.ReplaceStaleBounds}. */
  static Manifest replaceStaleBounds(
      Manifest manifest, Command.ReplaceStaleBounds command, Set<Integer> measurableTableIds) {
    StaleBounds staleBounds = manifest.resolveStaleBounds();
    Map<Integer, PartitionEntry> entries = new HashMap<>();
    command
        .measuredEntries()
        .forEach(
            (index, measured) ->
                Optional.ofNullable(staleBounds.changesByPartition().get(index))
                    .flatMap(
                        changes ->
                            purgeEntry(
                                manifest.getEntry(index), measured, changes, measurableTableIds))
                    .ifPresent(entry -> entries.put(index, entry)));
    return manifest
        .replaceEntries(entries)
        .withStaleBounds(
            staleBounds
                .removePartitions(entries.keySet())
                .restartMeasurements(manifest, command.missingIndexes()));
  }

  private static Optional<PartitionEntry> purgeEntry(
      PartitionEntry recorded,
      PartitionEntry measured,
      PartitionEntry changes,
      Set<Integer> measurableTableIds) {
    Set<Integer> tableIds = changes.statistics().tables().keySet();
    if (measured.contentId() != changes.contentId()
        || !measured.statistics().tables().keySet().containsAll(tableIds)) {
      return Optional.empty();
    }
    PartitionStatistics live = measured.statistics().merge(changes.statistics());
    Map<Integer, TableStatistics> tables = new TreeMap<>(recorded.statistics().tables());
    for (int tableId : tableIds) {
      TableStatistics table = recorded.statistics().getTable(tableId);
      if (table.rowCount() != live.getTable(tableId).rowCount()) {
        return Optional.empty();
      }
      tables.put(
          tableId,
          PurgedStatistics.purgeTable(
              table, live.getTable(tableId), measurableTableIds.contains(tableId)));
    }
    return Optional.of(
        new PartitionEntry(
            recorded.contentId(), new PartitionStatistics(ImmutableMap.copyOf(tables))));
  }

  /** Sets the columns that {@code catalog} has dropped to NULL in the rows of split keys. */
  static Manifest purgeSplitRows(Manifest manifest, Catalog catalog) {
    Map<Integer, Batch> splitRows = new TreeMap<>(manifest.splitRows());
    catalog
        .findDroppedColumns()
        .forEach(
            (tableId, columnIndexes) ->
                splitRows.computeIfPresent(
                    tableId, (_, rows) -> eraseColumns(rows, columnIndexes)));
    return new Manifest(
        manifest.loadVersion(),
        manifest.partitions(),
        manifest.replicated(),
        ImmutableMap.copyOf(splitRows),
        manifest.staleBounds());
  }

  private static Batch eraseColumns(Batch batch, Set<Integer> columnIndexes) {
    List<List<@Nullable Object>> rows = batch.toRows();
    for (int columnIndex : columnIndexes) {
      if (columnIndex < batch.types().size()) {
        rows.forEach(row -> row.set(columnIndex, null));
      }
    }
    return Batch.fromRows(batch.types(), rows);
  }
}
