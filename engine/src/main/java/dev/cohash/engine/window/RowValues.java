package dev.cohash.engine.window;

import org.jspecify.annotations.Nullable;

/** A boxed value for each row index. */
@FunctionalInterface
interface RowValues {
  @Nullable Object getValue(long row);
}
