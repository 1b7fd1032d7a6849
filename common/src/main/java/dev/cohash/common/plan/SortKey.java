package dev.cohash.common.plan;

/** One column of a sort order. */
public record SortKey(Variable variable, boolean descending, boolean nullsFirst) {}
