package dev.cohash.common.analysis;

/** A column of a table. */
public record ColumnReference(int tableId, int columnIndex) {}
