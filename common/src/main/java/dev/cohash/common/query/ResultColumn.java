package dev.cohash.common.query;

import dev.cohash.common.type.DataType;

/** A column of a result, as the client sees it. */
public record ResultColumn(String name, DataType type) {}
