package dev.cohash.load.routing;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.ConflictingKeys;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Fails with 40001 if a batch up to {@code state} has written a row that this batch replaces or
 * deletes because of an earlier read. It compares this batch's exact keys, where the commit has
 * only their ranges, which for many hashed keys overlap those of any other batch.
 */
public record ReadVersionCheck(LoadContext context, BatchContents contents, ClusterState state) {
  /**
   * Returns the keys that a statement on {@code table} must not change, on either write path.
   *
   * @param laterWrites returns the writes to a table id since the statement's read
   */
  public static ConflictingKeys collectConflicts(
      Table table,
      boolean deletesRows,
      Catalog catalog,
      IntFunction<List<TableWrite>> laterWrites) {
    List<TableWrite> writes = laterWrites.apply(table.id());
    if (table.primaryKey().isEmpty()) {
      if (deletesRows && writes.stream().anyMatch(TableWrite::removesRows)) {
        throw KeyViolations.createConcurrentWriteError(table);
      }
      return new ConflictingKeys(table, List.of(), List.of());
    }
    Set<Integer> deletedIds = deletesRows ? catalog.listCascadingTableIds(table) : Set.of();
    return new ConflictingKeys(
        table,
        writes.stream()
            .map(write -> new ConflictingKeys.WrittenKeys(write.keys(), write.keyHashes()))
            .toList(),
        catalog.tables().stream()
            .filter(other -> other.id() != table.id() && deletedIds.contains(other.id()))
            .map(
                child ->
                    new ConflictingKeys.WrittenDescendant(
                        child,
                        laterWrites.apply(child.id()).stream()
                            .map(TableWrite::parentKeys)
                            .toList()))
            .filter(child -> !child.parentKeys().isEmpty())
            .toList());
  }

  /** Precedes the key checks, which would report some conflicts as violations. */
  void checkReadVersions() {
    for (Table table : state.catalog().tables()) {
      long readVersion = getReadVersion(table);
      if (readVersion < state.getLoadVersion()) {
        checkTable(table, readVersion);
      }
    }
  }

  /** Returns the {@link TableWrite#readVersion} of {@code table} after the check. */
  long getCheckedVersion(Table table) {
    return Math.max(getReadVersion(table), state.getLoadVersion());
  }

  /**
   * Returns 40001 instead of the foreign key {@code violation} if a batch may have caused it since
   * a statement derived the writes of {@code table} from stored rows.
   *
   * @param otherKey the primary key of the missing or the referencing row of {@code other}
   */
  SqlException classifyViolation(SqlException violation, Table table, Table other, Batch otherKey) {
    long sourceVersion = contents.sourceVersions().getOrDefault(table.id(), Long.MAX_VALUE);
    return sourceVersion < state.getLoadVersion()
            && !other.primaryKey().isEmpty()
            && listWrites(other.id(), sourceVersion).stream()
                .anyMatch(
                    write -> write.keys().containsAnyValue(KeyRanges.getRangeValues(otherKey)))
        ? KeyViolations.createConcurrentViolation(violation)
        : violation;
  }

  private long getReadVersion(Table table) {
    return contents.readVersions().getOrDefault(table.id(), TableWrite.NO_READ_VERSION);
  }

  private void checkTable(Table table, long readVersion) {
    List<DeletedKeys.Page> deletions =
        contents.deletions().stream().filter(page -> page.table().id() == table.id()).toList();
    ConflictingKeys conflicts =
        collectConflicts(
            table,
            !deletions.isEmpty(),
            state.catalog(),
            tableId -> listWrites(tableId, readVersion));
    if (!conflicts.writtenKeys().isEmpty()) {
      deletions.forEach(page -> conflicts.checkChangedKeys(page.readKeys()));
      contents.pages().stream()
          .filter(page -> page.getTable().id() == table.id())
          .filter(page -> page.getOnConflict() == ConflictAction.REPLACE)
          .forEach(page -> conflicts.checkChangedKeys(page.readColumns(table.primaryKey())));
    }
    if (!conflicts.descendants().isEmpty()) {
      deletions.forEach(page -> checkCascade(table, page.readKeys(), conflicts));
    }
  }

  /** Checks the deleted {@code keys} of {@code parent}, and the rows to which they cascade. */
  private void checkCascade(Table parent, Batch keys, ConflictingKeys conflicts) {
    conflicts.checkDeletedKeys(parent.id(), keys);
    for (Table child : listCascadingChildren(parent)) {
      if (!Collections.disjoint(
          state.catalog().listCascadingTableIds(child), conflicts.listParentIds())) {
        findChildKeys(child, keys, childKeys -> checkCascade(child, childKeys, conflicts));
      }
    }
  }

  private void findChildKeys(Table child, Batch parentKeys, Consumer<Batch> consumer) {
    try {
      new ReferenceSearch(
              context,
              state,
              child,
              child.findParentKey().orElseThrow(),
              List.of(DeletedKeys.createOutput(child, child.primaryKey())))
          .findPages(parentKeys, consumer);
    } catch (SqlException e) {
      // Without a concurrent write, a retry needs no search.
      throw e.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
          ? KeyViolations.createConcurrentWriteError(child)
          : e;
    }
  }

  private List<Table> listCascadingChildren(Table parent) {
    return state.catalog().tables().stream()
        .filter(
            table ->
                table
                    .findParentKey()
                    .filter(table::cascadesDeletes)
                    .map(ForeignKey::referencedTableId)
                    .filter(id -> id == parent.id())
                    .isPresent())
        .toList();
  }

  private List<TableWrite> listWrites(int tableId, long readVersion) {
    return context.metadata().listWrites(tableId, readVersion, state.getLoadVersion());
  }
}
