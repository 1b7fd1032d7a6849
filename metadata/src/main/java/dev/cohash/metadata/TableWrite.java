package dev.cohash.metadata;

/**
 * What a batch writes to one table. Two concurrent batches conflict if their keys overlap in a
 * table, or if one removes rows of a table that the other writes or references.
 *
 * @param keys covers the primary keys written; empty if the table has no primary key
 * @param removesRows whether the batch deletes rows of the table
 */
public record TableWrite(int tableId, KeyRanges keys, boolean removesRows) {}
