package dev.cohash.load.routing;

import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
    List<TableWrite> laterWrites = listWrites(table, readVersion);
    if (table.primaryKey().isEmpty() && laterWrites.stream().anyMatch(TableWrite::removesRows)) {
      throw KeyViolations.createConcurrentWriteError(table);
    }
    if (!laterWrites.isEmpty()
        && Stream.concat(streamDeletedKeys(table), streamWrittenKeys(table))
            .anyMatch(keys -> containsWrittenKey(keys, laterWrites))) {
      throw KeyViolations.createConcurrentWriteError(table);
    }
    if (hasWrittenDescendants(table, readVersion)) {
      streamDeletedKeys(table).forEach(keys -> checkCascade(table, keys, readVersion));
    }
    return state.getLoadVersion();
  }

  /** Checks the rows to which the deletion of {@code keys} cascades. */
  private void checkCascade(Table parent, Batch keys, long readVersion) {
    for (Table child : listCascadingChildren(parent)) {
      long[] sortedValues = sortValues(KeyRanges.getRangeValues(keys));
      if (listWrites(child, readVersion).stream()
          .anyMatch(write -> overlapsWith(sortedValues, write.parentKeys()))) {
        throw KeyViolations.createConcurrentWriteError(child);
      }
      if (hasWrittenDescendants(child, readVersion)) {
        findChildKeys(child, keys, childKeys -> checkCascade(child, childKeys, readVersion));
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

  private static boolean containsWrittenKey(Batch keys, List<TableWrite> writes) {
    long[] sortedValues = sortValues(KeyRanges.getRangeValues(keys));
    long[] sortedHashes = sortValues(RowHash.hashRows(keys, 0));
    return writes.stream()
        .anyMatch(
            write ->
                overlapsWith(sortedValues, write.keys())
                    && overlapsWith(sortedHashes, write.keyHashes()));
  }

  private static long[] sortValues(long[] values) {
    Arrays.sort(values);
    return values;
  }

  private static boolean overlapsWith(long[] sortedValues, KeyRanges ranges) {
    long[] bounds = ranges.bounds();
    for (int index = 0; index < bounds.length; index += 2) {
      int position = Arrays.binarySearch(sortedValues, bounds[index]);
      if (position >= 0
          || (~position < sortedValues.length && sortedValues[~position] <= bounds[index + 1])) {
        return true;
      }
    }
    return false;
  }
}
