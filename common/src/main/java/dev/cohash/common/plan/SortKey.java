package dev.cohash.common.plan;

import dev.cohash.common.expression.Variable;

/** One column of a sort order. */
public record SortKey(Variable variable, boolean descending, boolean nullsFirst) {}
