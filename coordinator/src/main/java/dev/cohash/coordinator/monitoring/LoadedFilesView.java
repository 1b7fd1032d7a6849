package dev.cohash.coordinator.monitoring;

import static dev.cohash.coordinator.monitoring.ViewRows.createColumn;
import static java.util.stream.Collectors.joining;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.history.HistoryAccess;
import dev.cohash.coordinator.history.HistoryCheck;
import dev.cohash.coordinator.history.HistorySelection;
import dev.cohash.coordinator.history.LegacyBatchId;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.FileLoad;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.sql.context.SystemTable;
import dev.cohash.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One reading of {@code cohash.loaded_files} by one role. */
final class LoadedFilesView {
  /** Those from {@code location} to {@code row_sample}, which a legacy id lacks. */
  private static final int FILE_COLUMN_COUNT = 16;

  private static final int HEAP_CHECK_ROW_COUNT = 1024;

  private final MetadataService metadata;
  private final HistorySelection selection;
  private final List<Table> tables;
  private final RoleGraph roles;
  private final HistoryAccess access;

  /** A client that has read one version of any table must have read it of all. */
  private final long lastVersion;

  private final List<List<?>> rows = new ArrayList<>();

  private LoadedFilesView(
      MetadataService metadata, Role role, Catalog catalog, HistorySelection selection) {
    this.metadata = metadata;
    this.selection = selection;
    tables =
        catalog.tables().stream()
            .filter(
                table ->
                    selection.tableOids().isEmpty()
                        || selection.tableOids().contains(SystemCatalog.getTableOid(table)))
            .toList();
    roles = catalog.createRoleGraph();
    access = new HistoryAccess(role, catalog);
    lastVersion = metadata.getVisibleVersion();
  }

  static SystemTable createView(
      MetadataService metadata, Role role, Catalog catalog, HistorySelection selection) {
    return ViewRows.createView(
        "loaded_files",
        () -> new LoadedFilesView(metadata, role, catalog, selection).listRows(),
        createColumn("table_schema", DataType.TEXT),
        createColumn("table_name", DataType.TEXT),
        createColumn("table_oid", DataType.BIGINT),
        createColumn("load_version", DataType.BIGINT),
        createColumn("location", DataType.TEXT),
        createColumn("file_name", DataType.TEXT),
        createColumn("byte_count", DataType.BIGINT),
        createColumn("has_rows", DataType.BOOLEAN),
        createColumn("is_stored", DataType.BOOLEAN),
        createColumn("user_name", DataType.TEXT),
        createColumn("job_id", DataType.BIGINT),
        createColumn("label", DataType.TEXT),
        createColumn("scope", DataType.TEXT),
        createColumn("location_identity", DataType.BIGINT),
        createColumn("location_version", DataType.BIGINT),
        createColumn("partition_hashes", DataType.TEXT),
        createColumn("file_identity", DataType.BIGINT),
        createColumn("file_version", DataType.BIGINT),
        createColumn("content_hash", DataType.TEXT),
        createColumn("row_sample", DataType.TEXT),
        createColumn("legacy_batch_id", DataType.TEXT));
  }

  private List<List<?>> listRows() {
    addLegacyIds();
    for (Table table : tables) {
      TableHistory history = metadata.getTableHistory(table.getLineageId(), 0);
      for (FileLoad load : history.loads()) {
        if (load.loadVersion() <= lastVersion && access.canReadLoad(table, history, load)) {
          addLoad(table, history, load);
        }
      }
    }
    return rows;
  }

  private void addLoad(Table table, TableHistory history, FileLoad load) {
    FileSet fileSet = load.fileSet();
    boolean showsHashes = access.canReadHashes(table, history, load);
    boolean showsPath =
        access.canReadPath(table, history, load) || selection.hasPath(fileSet.location());
    String userName = roles.findRole(load.job().roleId()).map(Role::name).orElse(null);
    String scope = fileSet.scope().name().toLowerCase(Locale.ROOT);
    String partitionHashes =
        fileSet.partitionHashes().stream().map(String::valueOf).collect(joining(" "));
    for (LoadedFile file : fileSet.files().unpackFiles()) {
      addRow(
          table,
          load.loadVersion(),
          Arrays.<@Nullable Object>asList(
              showsPath ? fileSet.location() : null,
              file.name(),
              file.byteCount(),
              file.hasRows(),
              file.isStored(),
              userName,
              load.job().id(),
              load.job().label(),
              scope,
              fileSet.identity(),
              fileSet.version(),
              showsPath ? partitionHashes : null,
              file.identity(),
              file.version(),
              showsHashes ? file.contentHash().toString() : null,
              showsHashes
                  ? file.rowSample().stream().mapToObj(String::valueOf).collect(joining(" "))
                  : null),
          null);
    }
  }

  private void addLegacyIds() {
    Map<Integer, Long> truncationVersions = new HashMap<>();
    for (Map.Entry<String, Long> entry : metadata.listDirectoryIds().entrySet()) {
      LegacyBatchId id = LegacyBatchId.parseId(entry.getKey()).orElse(null);
      if (id == null || entry.getValue() > lastVersion || !access.canReadLegacyId(id)) {
        continue;
      }
      for (Table table : tables) {
        if (id.mayHaveTable(SystemCatalog.getTableOid(table))
            && entry.getValue()
                > truncationVersions.computeIfAbsent(
                    table.id(), _ -> HistoryCheck.getTruncationVersion(metadata, table))) {
          addRow(
              table,
              entry.getValue(),
              Arrays.asList(new Object[FILE_COLUMN_COUNT]),
              entry.getKey());
        }
      }
    }
  }

  private void addRow(
      Table table, long loadVersion, List<?> fileValues, @Nullable String legacyBatchId) {
    // The rows take several times the heap of the history.
    if (rows.size() % HEAP_CHECK_ROW_COUNT == 0) {
      QueryComputation.checkHeap();
    }
    List<@Nullable Object> row = new ArrayList<>(FILE_COLUMN_COUNT + 5);
    row.add(table.name().schemaName());
    row.add(table.name().localName());
    row.add(SystemCatalog.getTableOid(table));
    row.add(loadVersion);
    row.addAll(fileValues);
    row.add(legacyBatchId);
    rows.add(row);
  }
}
