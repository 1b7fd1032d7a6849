package dev.cohash.load.routing;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.metadata.commit.KeyRanges;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Fails with 40001 if a batch up to {@code state} has written a row that this batch replaces or
 * deletes because of an earlier read. It compares this batch's exact keys, where the commit has
 * only their ranges, which for many hashed keys overlap those of any other batch.
 */
record ReadVersionCheck(LoadContext context, BatchContents contents, ClusterState state) {
  /** Returns the {@link TableWrite#readVersion} of {@code table}. */
  long checkReadVersion(Table table) {
    long readVersion = contents.readVersions().getOrDefault(table.id(), TableWrite.NO_READ_VERSION);
    if (readVersion >= state.getLoadVersion()) {
      return readVersion;
    }
    List<KeyRanges> laterKeys = Lists.transform(listWrites(table, readVersion), TableWrite::keys);
    if (!laterKeys.isEmpty()
        && Stream.concat(streamDeletedKeys(table), streamWrittenKeys(table))
            .anyMatch(keys -> overlapsWith(keys, laterKeys))) {
      throw createConflict(table);
    }
    if (hasWrittenDescendants(table, readVersion)) {
      streamDeletedKeys(table).forEach(keys -> checkCascade(table, keys, readVersion));
    }
    return state.getLoadVersion();
  }

  /** Checks the rows to which the deletion of {@code keys} cascades. */
  private void checkCascade(Table parent, Batch keys, long readVersion) {
    for (Table child : listCascadingChildren(parent)) {
      if (overlapsWith(
          keys, Lists.transform(listWrites(child, readVersion), TableWrite::parentKeys))) {
        throw createConflict(child);
      }
      if (hasWrittenDescendants(child, readVersion)) {
        findChildKeys(child, keys)
            .forEach(childKeys -> checkCascade(child, childKeys, readVersion));
      }
    }
  }

  private List<Batch> findChildKeys(Table child, Batch parentKeys) {
    List<Batch> childKeys = new ArrayList<>();
    try {
      new ReferenceSearch(
              context,
              state,
              child,
              child.findParentKey().orElseThrow(),
              List.of(DeletedKeys.createOutput(child, child.primaryKey())))
          .findRows(parentKeys, result -> childKeys.add(result.outputs().getFirst()));
    } catch (SqlException e) {
      // Without a concurrent write, a retry needs no search.
      throw e.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED ? createConflict(child) : e;
    }
    return childKeys.isEmpty()
        ? List.of()
        : List.of(Batch.concatenateBatches(childKeys.getFirst().types(), childKeys));
  }

  private boolean hasWrittenDescendants(Table table, long readVersion) {
    return listCascadingChildren(table).stream()
        .anyMatch(
            child ->
                !listWrites(child, readVersion).isEmpty()
                    || hasWrittenDescendants(child, readVersion));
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

  private List<TableWrite> listWrites(Table table, long readVersion) {
    return context.metadata().listWrites(table.id(), readVersion, state.getLoadVersion());
  }

  private Stream<Batch> streamDeletedKeys(Table table) {
    return contents.deletions().stream()
        .filter(page -> page.table().id() == table.id())
        .map(DeletedKeys.Page::readKeys);
  }

  private Stream<Batch> streamWrittenKeys(Table table) {
    return contents.pages().stream()
        .filter(page -> page.getTable().id() == table.id() && !table.primaryKey().isEmpty())
        .map(page -> page.readColumns(table.primaryKey()));
  }

  private static boolean overlapsWith(Batch keys, List<KeyRanges> writes) {
    long[] values = KeyLocator.getRangeValues(keys);
    Arrays.sort(values);
    for (KeyRanges ranges : writes) {
      long[] bounds = ranges.bounds();
      for (int index = 0; index < bounds.length; index += 2) {
        int position = Arrays.binarySearch(values, bounds[index]);
        if (position >= 0
            || (~position < values.length && values[~position] <= bounds[index + 1])) {
          return true;
        }
      }
    }
    return false;
  }

  private static SqlException createConflict(Table table) {
    return LoadContext.createRetryableError(
        "could not serialize access: a concurrent batch may have written rows of table \"%s\" after this transaction had updated or deleted them"
            .formatted(table.name()));
  }
}
