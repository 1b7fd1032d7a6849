package dev.cohash.common.vector;

import org.jspecify.annotations.Nullable;

/** Boxed values: wide or variable-scale numerics, intervals and arrays. */
public record ObjectVector(@Nullable Object[] values, boolean @Nullable [] nulls)
    implements Vector {}
