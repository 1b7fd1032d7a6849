package dev.cohash.common.expression;

import dev.cohash.common.type.DataType;

/** A column of a plan. Its {@code id} is unique in a query; {@code name} is only for display. */
public record Variable(int id, String name, DataType type) implements Expression {}
