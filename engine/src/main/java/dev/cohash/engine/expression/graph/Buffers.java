package dev.cohash.engine.expression.graph;

import dev.cohash.engine.column.BufferMemory;
import org.jspecify.annotations.Nullable;

/** Arrays that are allocated on first use and reused for later batches, with stale contents. */
public final class Buffers {
  private static final long[] NO_LONGS = {};
  private static final double[] NO_DOUBLES = {};
  private static final int[] NO_INTS = {};
  private static final boolean[] NO_FLAGS = {};

  private long[] longs = NO_LONGS;
  private double[] doubles = NO_DOUBLES;
  private int[] ints = NO_INTS;
  private boolean[] flags = NO_FLAGS;
  private long maxResultBytes;

  public long[] getLongs(int rowCount) {
    if (longs.length < rowCount) {
      longs = new long[reserveGrowth(longs.length, rowCount, Long.BYTES)];
    }
    return longs;
  }

  public double[] getDoubles(int rowCount) {
    if (doubles.length < rowCount) {
      doubles = new double[reserveGrowth(doubles.length, rowCount, Double.BYTES)];
    }
    return doubles;
  }

  public int[] getInts(int rowCount) {
    if (ints.length < rowCount) {
      ints = new int[reserveGrowth(ints.length, rowCount, Integer.BYTES)];
    }
    return ints;
  }

  public boolean[] getFlags(int rowCount) {
    if (flags.length < rowCount) {
      flags = new boolean[reserveGrowth(flags.length, rowCount, 1)];
    }
    return flags;
  }

  /** Returns the NULL flags of a result that is NULL where either operand is. */
  @SuppressWarnings("ShortCircuitBoolean")
  public // Avoids a branch per row.
  boolean @Nullable [] mergeNulls(
      boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    boolean[] merged = getFlags(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      merged[rowIndex] = left[rowIndex] | right[rowIndex];
    }
    return merged;
  }

  /** Charges a result that is allocated anew for each batch, and is kept until the next one. */
  public void reserveResultBytes(long byteCount) {
    if (byteCount > maxResultBytes) {
      BufferMemory.reserveBytes(byteCount - maxResultBytes);
      maxResultBytes = byteCount;
    }
  }

  private static int reserveGrowth(int length, int rowCount, int elementBytes) {
    int capacity = getCapacity(rowCount);
    BufferMemory.reserveBytes((long) (capacity - length) * elementBytes);
    return capacity;
  }

  /** Returns the least power of two that holds {@code rowCount}, so that growth is amortized. */
  public static int getCapacity(int rowCount) {
    return Math.max(rowCount, Integer.highestOneBit(rowCount - 1) << 1);
  }
}
