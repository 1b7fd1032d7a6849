package dev.cohash.metadata.commit;

import com.fasterxml.jackson.annotation.JsonCreator;

/**
 * What a batch writes to one table. Two concurrent batches conflict if their keys overlap in a
 * table, or if one removes rows of a table that the other writes or references.
 *
 * @param keys covers the primary keys written or deleted; empty if the table has no primary key
 * @param removesRows whether the batch deletes rows of the table
 * @param readVersion if the batch chose or computed these writes from stored rows, the version that
 *     it read; overlapping keys of any later batch then conflict, however often it is checked again
 */
public record TableWrite(int tableId, KeyRanges keys, boolean removesRows, long readVersion) {
  public static final long NO_READ_VERSION = Long.MAX_VALUE;

  @JsonCreator
  public TableWrite {}

  public TableWrite(int tableId, KeyRanges keys, boolean removesRows) {
    this(tableId, keys, removesRows, NO_READ_VERSION);
  }
}
