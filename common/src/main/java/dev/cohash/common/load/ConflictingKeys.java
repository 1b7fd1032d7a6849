package dev.cohash.common.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import java.util.Arrays;
import java.util.List;

/**
 * What other batches have written since a statement read {@code table}. A coordinator or a node
 * passes it the exact keys that the statement changes, and it fails with 40001 on a conflict.
 *
 * @param descendants the written tables to which a deletion from {@code table} cascades
 */
public record ConflictingKeys(
    Table table, List<WrittenKeys> writtenKeys, List<WrittenDescendant> descendants) {
  /** The primary keys that one batch wrote or deleted, by their range values and their hashes. */
  public record WrittenKeys(KeyRanges values, KeyRanges hashes) {}

  /** {@code parentKeys} cover the rows whose children in {@code table} were changed. */
  public record WrittenDescendant(Table table, List<KeyRanges> parentKeys) {
    int getParentId() {
      return table.findParentKey().orElseThrow().referencedTableId();
    }
  }

  /** Checks primary keys of {@code table} that the statement replaces or deletes. */
  public void checkChangedKeys(Batch keys) {
    long[] sortedValues = sortValues(KeyRanges.getRangeValues(keys));
    long[] sortedHashes = sortValues(RowHash.hashRows(keys, 0));
    if (writtenKeys.stream()
        .anyMatch(
            written ->
                written.values().containsAnyValue(sortedValues)
                    && written.hashes().containsAnyValue(sortedHashes))) {
      throw KeyViolations.createConcurrentWriteError(table);
    }
  }

  /** Returns the ids of the tables whose deleted rows {@link #checkDeletedKeys} needs. */
  public List<Integer> listParentIds() {
    return descendants.stream().map(WrittenDescendant::getParentId).distinct().toList();
  }

  /** Checks primary keys of {@code tableId} that the statement deletes, at any cascade depth. */
  public void checkDeletedKeys(int tableId, Batch keys) {
    long[] sortedValues = sortValues(KeyRanges.getRangeValues(keys));
    for (WrittenDescendant child : descendants) {
      if (child.getParentId() == tableId
          && child.parentKeys().stream()
              .anyMatch(ranges -> ranges.containsAnyValue(sortedValues))) {
        throw KeyViolations.createConcurrentWriteError(child.table());
      }
    }
  }

  private static long[] sortValues(long[] values) {
    Arrays.sort(values);
    return values;
  }
}
