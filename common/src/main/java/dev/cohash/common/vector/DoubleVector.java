package dev.cohash.common.vector;

import org.jspecify.annotations.Nullable;

/** Floating-point values. A NULL row holds any value. */
public record DoubleVector(double[] values, boolean @Nullable [] nulls) implements Vector {}
