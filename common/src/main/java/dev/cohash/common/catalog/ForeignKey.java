package dev.cohash.common.catalog;

import java.util.List;

/** References the primary key of another table; {@code columnIndexes} follow that key's order. */
public record ForeignKey(List<Integer> columnIndexes, int referencedTableId) {}
