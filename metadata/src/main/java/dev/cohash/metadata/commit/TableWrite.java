package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.load.KeyRanges;
import java.util.Objects;

/**
 * What a batch writes to one table. Two concurrent batches conflict if their keys overlap in a
 * table, or if one removes rows of a table that the other writes or references.
 *
 * @param keys covers the primary keys written or deleted; empty if the table has no primary key
 * @param removesRows whether the batch deletes rows of the table
 * @param readVersion if the batch chose or computed these writes from stored rows, the version that
 *     it read; overlapping keys of any later batch then conflict, however often it is checked again
 * @param parentKeys covers the old and new parents of the rows that the batch writes, moves or
 *     deletes by their own keys, if deletions cascade from those parents; null in formats 1 and 2
 * @param keyHashes covers the hashes of the same keys as {@code keys}, which may represent a key by
 *     its first column alone; null if it was not recorded
 * @param isTruncation whether the batch truncates the table; null if it was not recorded
 */
public record TableWrite(
    int tableId,
    KeyRanges keys,
    boolean removesRows,
    long readVersion,
    KeyRanges parentKeys,
    KeyRanges keyHashes,
    Boolean isTruncation) {
  public static final long NO_READ_VERSION = Long.MAX_VALUE;

  @JsonCreator
  public TableWrite {
    parentKeys = Objects.requireNonNullElse(parentKeys, KeyRanges.ALL);
    keyHashes = Objects.requireNonNullElse(keyHashes, KeyRanges.ALL);
    isTruncation = Objects.requireNonNullElse(isTruncation, false);
  }

  public TableWrite(int tableId, KeyRanges keys, boolean removesRows) {
    this(tableId, keys, removesRows, NO_READ_VERSION, KeyRanges.ALL, KeyRanges.ALL, false);
  }

  /** See {@link KeyRanges#roundOutward}. */
  public TableWrite roundKeyRanges() {
    return new TableWrite(
        tableId,
        keys.roundOutward(),
        removesRows,
        readVersion,
        parentKeys.roundOutward(),
        keyHashes.roundOutward(),
        isTruncation);
  }

  /** Returns a write that covers this one and {@code other}, which is of the same table. */
  public TableWrite computeUnion(TableWrite other) {
    return new TableWrite(
        tableId,
        keys.computeUnion(other.keys),
        removesRows || other.removesRows,
        Math.min(readVersion, other.readVersion),
        parentKeys.computeUnion(other.parentKeys),
        keyHashes.computeUnion(other.keyHashes),
        isTruncation || other.isTruncation);
  }

  public boolean overlapsWith(TableWrite other) {
    return tableId == other.tableId && keys.overlapsWith(other.keys);
  }

  /** Returns whether either write removes rows of a table that the other writes or references. */
  public boolean involvesRemoval(TableWrite other, Catalog catalog) {
    return isAffectedByRemoval(other, catalog) || other.isAffectedByRemoval(this, catalog);
  }

  private boolean isAffectedByRemoval(TableWrite other, Catalog catalog) {
    return other.removesRows
        && (tableId == other.tableId
            || catalog.tables().stream()
                .filter(table -> table.id() == tableId)
                .flatMap(table -> table.foreignKeys().stream())
                .anyMatch(key -> key.referencedTableId() == other.tableId));
  }
}
