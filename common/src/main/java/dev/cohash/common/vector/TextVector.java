package dev.cohash.common.vector;

import org.jspecify.annotations.Nullable;

/** Strings, as indexes into {@code dictionary}. A NULL row holds any code. */
public record TextVector(int[] codes, boolean @Nullable [] nulls, TextDictionary dictionary)
    implements Vector {}
