package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PurgedStatistics;
import dev.cohash.common.vector.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        ImmutableMap.copyOf(splitRows));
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
