package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;

/** A table column. Its index in the table never changes. */
public record Column(String name, DataType type, boolean nullable) {}
