package dev.cohash.sql.syntax;

/** One item of ORDER BY, with its defaults filled in. */
public record SortItem(ParsedExpression expression, boolean descending, boolean nullsFirst) {}
