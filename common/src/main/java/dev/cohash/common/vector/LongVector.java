package dev.cohash.common.vector;

import org.jspecify.annotations.Nullable;

/**
 * Long-encoded values. Every non-NULL value lies in {@code [min, max]}; the bounds need not be
 * tight, and let kernels omit overflow checks and index dense arrays. A NULL row holds any value.
 */
public record LongVector(long[] values, boolean @Nullable [] nulls, long min, long max)
    implements Vector {
  public LongVector(long[] values, boolean @Nullable [] nulls) {
    this(values, nulls, Long.MIN_VALUE, Long.MAX_VALUE);
  }
}
