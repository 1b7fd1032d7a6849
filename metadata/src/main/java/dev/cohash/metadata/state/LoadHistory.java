package dev.cohash.metadata.state;

import static java.util.stream.Collectors.toMap;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.FileLoad;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.metadata.commit.TableWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The loaded files of every table. A history follows its table's lineage id through renames and
 * alterations, and ends when the table is dropped or truncated.
 */
final class LoadHistory {
  /**
   * @param tables by lineage id
   * @param firstVersion a batch before this load version may have loaded files without a record
   */
  record Contents(Map<Integer, TableHistory> tables, long firstVersion) {
    static final Contents EMPTY = new Contents(Map.of(), Long.MAX_VALUE);
  }

  /** The list of each is mutable, and belongs to this object. */
  private final Map<Integer, TableHistory> tables = new TreeMap<>();

  private long firstVersion;
  private long byteCount;

  /** {@code contents} is null before format 6. */
  LoadHistory(@Nullable Contents contents) {
    Contents stored = Objects.requireNonNullElse(contents, Contents.EMPTY);
    firstVersion = stored.firstVersion();
    stored
        .tables()
        .forEach(
            (tableId, table) -> {
              tables.put(
                  tableId,
                  new TableHistory(
                      new ArrayList<>(table.loads()),
                      table.staleVersion(),
                      table.truncationVersion()));
              byteCount += estimateBytes(table.loads());
            });
  }

  /** Returns a view that is valid until the next change. */
  Contents getContents() {
    return new Contents(tables, firstVersion);
  }

  long getFirstVersion() {
    return firstVersion;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a copy of the history of a table, without the loads up to {@code afterVersion}. */
  TableHistory copyTable(int lineageId, long afterVersion) {
    TableHistory table = tables.getOrDefault(lineageId, TableHistory.EMPTY);
    return new TableHistory(
        List.copyOf(table.listLoadsAfter(afterVersion)),
        table.staleVersion(),
        table.truncationVersion());
  }

  /** Returns whether a load after the commit's checked version may have rows of its files. */
  boolean hasConflict(BatchCommit commit) {
    FileCommit files = commit.files();
    if (files == null) {
      return false;
    }
    for (Map.Entry<Integer, List<FileSet>> entry : files.fileSets().entrySet()) {
      List<FileLoad> loads =
          tables
              .getOrDefault(entry.getKey(), TableHistory.EMPTY)
              .listLoadsAfter(commit.checkedVersion());
      if (!loads.isEmpty()
          && loads.stream()
              .anyMatch(TableHistory.createOverlapTest(files.job(), entry.getValue()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns by how much {@code commit} changes {@link #getByteCount}. */
  long estimateGrowth(BatchCommit commit, Catalog catalog) {
    long growth = 0;
    for (TableWrite write : commit.tableWrites()) {
      if (write.isTruncation()) {
        int lineageId = catalog.getTable(write.tableId()).getLineageId();
        growth -= estimateBytes(tables.getOrDefault(lineageId, TableHistory.EMPTY).loads());
      }
    }
    FileCommit files = commit.files();
    if (files != null) {
      growth +=
          files.fileSets().values().stream()
              .flatMap(List::stream)
              .mapToLong(fileSet -> StateLimits.estimateLoadBytes(files.job(), fileSet))
              .sum();
    }
    return growth;
  }

  /** {@code catalog} has the commit's schema changes. */
  void recordCommit(BatchCommit commit, long loadVersion, Catalog catalog) {
    for (TableWrite write : commit.tableWrites()) {
      if (write.isTruncation()) {
        int lineageId = catalog.getTable(write.tableId()).getLineageId();
        removeTable(lineageId);
        tables.put(lineageId, new TableHistory(new ArrayList<>(), 0, loadVersion));
      } else if (write.removesRows() || replacesRows(commit, write.tableId())) {
        markStale(catalog.getTable(write.tableId()).getLineageId(), loadVersion - 1);
      }
    }
    FileCommit files = commit.files();
    if (files == null) {
      return;
    }
    firstVersion = Math.min(firstVersion, loadVersion);
    for (Table table : catalog.tables()) {
      for (FileSet fileSet : files.fileSets().getOrDefault(table.getLineageId(), List.of())) {
        tables
            .computeIfAbsent(table.getLineageId(), _ -> new TableHistory(new ArrayList<>(), 0, 0))
            .loads()
            .add(new FileLoad(loadVersion, files.job(), fileSet));
        byteCount += StateLimits.estimateLoadBytes(files.job(), fileSet);
      }
    }
  }

  /** Forgets the dropped tables, and notes those that were copied or have lost a column. */
  void recordCatalogChange(Catalog previous, Catalog next, long loadVersion) {
    if (tables.isEmpty()) {
      return;
    }
    Map<Integer, Table> previousTables = indexTables(previous);
    Map<Integer, Table> nextTables = indexTables(next);
    for (int lineageId : List.copyOf(tables.keySet())) {
      Table before = previousTables.get(lineageId);
      Table after = nextTables.get(lineageId);
      if (after == null) {
        removeTable(lineageId);
      } else if (before != null
          && (before.id() != after.id()
              || !after.listColumnIndexes().containsAll(before.listColumnIndexes()))) {
        markStale(lineageId, loadVersion);
      }
    }
  }

  /** Erases the hashes of single rows from each load that may have lost rows or columns. */
  void purgeRowSamples() {
    for (TableHistory table : tables.values()) {
      byteCount -= estimateBytes(table.loads());
      table
          .loads()
          .replaceAll(
              load ->
                  load.loadVersion() > table.staleVersion()
                      ? load
                      : new FileLoad(
                          load.loadVersion(), load.job(), load.fileSet().removeRowSamples()));
      byteCount += estimateBytes(table.loads());
    }
  }

  /** Forgets the named files of the batch {@code loadVersion}, whose id has expired. */
  void expireBatch(long loadVersion) {
    for (TableHistory table : tables.values()) {
      int loadCount =
          table.listLoadsAfter(loadVersion - 1).size() - table.listLoadsAfter(loadVersion).size();
      if (loadCount > 0) {
        List<FileLoad> loads = table.listLoadsAfter(loadVersion - 1).subList(0, loadCount);
        byteCount -= estimateBytes(loads);
        loads.removeIf(load -> load.fileSet().scope() == FileSet.Scope.NAMED);
        byteCount += estimateBytes(loads);
      }
    }
  }

  /** An update by primary key and an upsert remove values, but no key. */
  private static boolean replacesRows(BatchCommit commit, int tableId) {
    return commit.deltas().stream()
        .anyMatch(delta -> delta.statistics().getTable(tableId).mayContainRemovedValues());
  }

  private void markStale(int lineageId, long loadVersion) {
    tables.computeIfPresent(
        lineageId,
        (_, table) -> new TableHistory(table.loads(), loadVersion, table.truncationVersion()));
  }

  private void removeTable(int lineageId) {
    TableHistory table = tables.remove(lineageId);
    byteCount -= table == null ? 0 : estimateBytes(table.loads());
  }

  private static Map<Integer, Table> indexTables(Catalog catalog) {
    return catalog.tables().stream()
        .collect(toMap(Table::getLineageId, table -> table, (original, _) -> original));
  }

  private static long estimateBytes(List<FileLoad> loads) {
    return loads.stream()
        .mapToLong(load -> StateLimits.estimateLoadBytes(load.job(), load.fileSet()))
        .sum();
  }
}
