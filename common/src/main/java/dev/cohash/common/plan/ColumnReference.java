package dev.cohash.common.plan;

/** A column of a table. */
public record ColumnReference(int tableId, int columnIndex) {}
