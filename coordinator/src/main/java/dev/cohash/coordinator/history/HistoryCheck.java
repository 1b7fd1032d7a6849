package dev.cohash.coordinator.history;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.FileJob;
import dev.cohash.metadata.commit.FileLoad;
import dev.cohash.metadata.commit.FileSet;
import dev.cohash.metadata.commit.LoadedFile;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.system.SystemCatalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Compares the files of a transaction with the load history. The commit's log entry repeats the
 * comparison for the batches that commit later.
 */
public final class HistoryCheck {
  private final MetadataService metadata;
  private final Role role;
  private final FileCommit commit;
  private final Map<Table, List<FileSet>> fileSetsByTable = new LinkedHashMap<>();

  /** {@code catalog} has the transaction's schema changes. */
  public HistoryCheck(MetadataService metadata, Role role, FileRequest request, Catalog catalog) {
    this.metadata = metadata;
    this.role = role;
    Map<Integer, List<FileSet>> fileSets = new TreeMap<>();
    request
        .fileSets()
        .forEach(
            (oid, tableFileSets) -> {
              Table table = findTable(catalog, oid);
              fileSetsByTable.put(table, tableFileSets);
              fileSets.put(table.getLineageId(), tableFileSets);
            });
    commit =
        new FileCommit(
            new FileJob(request.jobId(), role.id(), request.label(), request.ignoresColumns()),
            fileSets,
            request.knownVersion(),
            request.ignoresUnreadableLoads());
  }

  public FileCommit getCommit() {
    return commit;
  }

  public List<Requirement> listRequirements() {
    return fileSetsByTable.keySet().stream()
        .<Requirement>map(table -> new Requirement.AnyColumn(table.name(), Privilege.INSERT))
        .toList();
  }

  /**
   * Fails with 23P01 if the client must read the history again, and with 42501 if it may not read a
   * load of one of its directories. The outcome depends on no hash that the role cannot read.
   */
  public void checkLoads(Catalog committed) {
    HistoryAccess access = new HistoryAccess(role, committed);
    fileSetsByTable.forEach(
        (table, fileSets) -> {
          List<FileSet> directories =
              fileSets.stream().filter(fileSet -> fileSet.scope() != FileSet.Scope.NAMED).toList();
          if (directories.isEmpty()) {
            return;
          }
          checkNewLoads(table, directories, access);
          if (!commit.ignoresUnreadableLoads() && !role.isSuperuser()) {
            directories.forEach(directory -> checkUnreadableLoads(table, directory, access));
          }
        });
  }

  private void checkNewLoads(Table table, List<FileSet> directories, HistoryAccess access) {
    TableHistory history = metadata.getTableHistory(table.getLineageId(), commit.knownVersion());
    Predicate<FileLoad> overlaps = TableHistory.createOverlapTest(commit.job(), directories);
    for (FileLoad load : history.loads()) {
      boolean mayOverlap =
          access.canReadHashes(table, history, load)
              ? overlaps.test(load)
              : access.canReadLoad(table, history, load) && load.job().id() != commit.job().id();
      if (mayOverlap) {
        // The client will rely on that load, so it must be durable and visible first.
        metadata.publishVersion(load.loadVersion());
        throw new SqlException(
            SqlState.EXCLUSION_VIOLATION,
            "load version %d has loaded files into table \"%s\" that may be among cohash.batch_files"
                .formatted(load.loadVersion(), table.name()),
            "Nothing was stored. Read cohash.loaded_files again.");
      }
    }
  }

  private void checkUnreadableLoads(Table table, FileSet directory, HistoryAccess access) {
    String label = commit.job().label();
    TableHistory history =
        metadata.getTableHistory(
            table.getLineageId(), access.canReadAllLoads(table) ? Long.MAX_VALUE : 0);
    boolean hasLoad =
        history.loads().stream()
            .anyMatch(
                load ->
                    load.job().label().equals(label)
                        && load.fileSet().isSameDirectory(directory)
                        && !access.canReadLoad(table, history, load));
    String locationHash = LegacyBatchId.hashLocation(directory.location());
    long truncationVersion = getTruncationVersion(metadata, table);
    boolean hasLegacyId =
        metadata.listDirectoryIds().entrySet().stream()
            .filter(id -> id.getValue() > truncationVersion && id.getKey().contains(locationHash))
            .flatMap(id -> LegacyBatchId.parseId(id.getKey()).stream())
            .anyMatch(
                id ->
                    id.getLabel().equals(label)
                        && id.mayHaveTable(SystemCatalog.getTableOid(table))
                        && !access.canReadLegacyId(id));
    if (hasLoad || hasLegacyId) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "%s was loaded into table \"%s\" by a batch whose files role \"%s\" may not see"
              .formatted(directory.location(), table.name(), role.name()),
          "Nothing was stored. Use a role that can read all columns of the batch's tables, or pass --duplicates load if the files are new.");
    }
  }

  /**
   * Fails with 23505 if the batch that committed at {@code loadVersion}, of which the transaction
   * is a resend, has left no rows in a table of the files.
   */
  public void checkResend(long loadVersion, ClusterState state) {
    fileSetsByTable.forEach(
        (table, fileSets) -> {
          boolean hasRows =
              fileSets.stream()
                  .flatMap(fileSet -> fileSet.files().unpackFiles().stream())
                  .anyMatch(LoadedFile::hasRows);
          if (hasRows
              && !(state.manifest().hasRows(table.id()) && retainsBatch(table, loadVersion))) {
            throw new SqlException(
                SqlState.UNIQUE_VIOLATION,
                "the batch id was committed at load version %d, but table \"%s\" has been replaced or emptied since"
                    .formatted(loadVersion, table.name()),
                "Nothing was stored. To load the files again, give them a new batch id.");
          }
        });
  }

  private boolean retainsBatch(Table table, long loadVersion) {
    if (loadVersion < metadata.getFirstHistoryVersion()) {
      return loadVersion >= getTruncationVersion(metadata, table);
    }
    return metadata.getTableHistory(table.getLineageId(), loadVersion - 1).loads().stream()
        .anyMatch(load -> load.loadVersion() == loadVersion);
  }

  /** Returns the load version of the table's last known truncation, or 0. */
  public static long getTruncationVersion(MetadataService metadata, Table table) {
    return Math.max(
        metadata.getTableHistory(table.getLineageId(), Long.MAX_VALUE).truncationVersion(),
        metadata.getLastTruncationVersion(table.id()));
  }

  private static Table findTable(Catalog catalog, long oid) {
    return catalog.tables().stream()
        .filter(table -> SystemCatalog.getTableOid(table) == oid)
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "the table with OID %d, which cohash.batch_files names, has been dropped"
                        .formatted(oid),
                    "Nothing was stored. Repeat the load."));
  }
}
