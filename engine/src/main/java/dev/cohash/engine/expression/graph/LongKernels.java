package dev.cohash.engine.expression.graph;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.LongValues;

/** Loops over longs. */
public final class LongKernels {
  private LongKernels() {}

  /** The JIT compiles this form without a branch; it does not if the result is a long. */
  public static int toBit(boolean flag) {
    return flag ? 1 : 0;
  }

  /** Returns {@code vector} with the least and greatest of its non-NULL values as bounds. */
  public static LongVector tightenBounds(LongVector vector, int rowCount) {
    LongVector tight = LongValues.tightenBounds(vector, rowCount);
    return tight.min() > tight.max()
        ? new LongVector(vector.values(), vector.nulls(), 0, 0)
        : tight;
  }

  /** Returns 1 for each true row of {@code booleans}, and 0 for each false or NULL row. */
  public static long[] findTrueRows(LongVector booleans, int rowCount, Buffers buffers) {
    long[] values = booleans.values();
    boolean[] nulls = booleans.nulls();
    if (nulls == null) {
      return values;
    }
    long[] flags = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      flags[rowIndex] = values[rowIndex] & (toBit(nulls[rowIndex]) ^ 1);
    }
    return flags;
  }
}
