package dev.cohash.engine.expression.graph;

import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a lookup table by index. */
public final class GatherKernels {
  private GatherKernels() {}

  static Vector gatherRows(Vector table, int[] indexes, int rowCount, Buffers buffers) {
    return gatherRows(table, table.nulls(), indexes, rowCount, buffers);
  }

  /** Reads {@code tableNulls}, which is null if no indexed row is NULL, for the table's flags. */
  public static Vector gatherRows(
      Vector table, boolean @Nullable [] tableNulls, int[] indexes, int rowCount, Buffers buffers) {
    boolean[] nulls = gatherNulls(tableNulls, indexes, rowCount, buffers);
    return switch (table) {
      case LongVector vector -> {
        long[] source = vector.values();
        long[] values = buffers.getLongs(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          values[rowIndex] = source[indexes[rowIndex]];
        }
        yield new LongVector(values, nulls, vector.min(), vector.max());
      }
      case DoubleVector vector -> {
        double[] source = vector.values();
        double[] values = buffers.getDoubles(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          values[rowIndex] = source[indexes[rowIndex]];
        }
        yield new DoubleVector(values, nulls);
      }
      case TextVector vector -> {
        int[] codes = buffers.getInts(rowCount);
        Kernels.getCurrent().gatherInts(vector.codes(), indexes, rowCount, codes);
        yield new TextVector(codes, nulls, vector.dictionary());
      }
      case ObjectVector vector -> {
        @Nullable Object[] values = new Object[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          values[rowIndex] = vector.values()[indexes[rowIndex]];
        }
        yield new ObjectVector(values, nulls);
      }
    };
  }

  public static boolean @Nullable [] gatherNulls(
      boolean @Nullable [] tableNulls, int[] indexes, int rowCount, Buffers buffers) {
    if (tableNulls == null) {
      return null;
    }
    boolean[] nulls = buffers.getFlags(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      nulls[rowIndex] = tableNulls[indexes[rowIndex]];
    }
    return nulls;
  }
}
