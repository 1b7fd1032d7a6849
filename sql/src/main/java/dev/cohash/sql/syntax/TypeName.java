package dev.cohash.sql.syntax;

import java.util.List;

/** A type as written, except that SQL spellings such as {@code bigint} become {@code int8}. */
public record TypeName(String name, List<Integer> modifiers, boolean array) {}
