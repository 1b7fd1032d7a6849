package dev.cohash.engine.column;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a column without NULLs in one, two or four bytes per row, so that random access to a
 * large dimension stays in the L2 cache. It holds text codes, or longs minus their lower bound.
 */
public sealed interface NarrowColumn {
  /** Writes the stored value of each of {@code rows}. */
  void gatherRows(int[] rows, int rowCount, int[] output);

  /** Returns the narrow form of {@code column}, or null if it has none. */
  static @Nullable NarrowColumn narrowColumn(Vector column, int rowCount, ExecutionLimits limits) {
    return switch (column) {
      case LongVector longs when longs.nulls() == null ->
          createColumn(
              row -> (int) (longs.values()[row] - longs.min()),
              longs.max() - longs.min(),
              rowCount,
              limits);
      case TextVector text when text.nulls() == null ->
          createColumn(
              row -> text.codes()[row], text.dictionary().getEntryCount(), rowCount, limits);
      default -> null;
    };
  }

  private static @Nullable NarrowColumn createColumn(
      IntUnaryOperator values, long maxValue, int rowCount, ExecutionLimits limits) {
    if (maxValue < 0 || maxValue > Integer.MAX_VALUE) {
      return null;
    }
    if (maxValue > Character.MAX_VALUE) {
      int[] ints = limits.growArray(new int[0], rowCount);
      for (int row = 0; row < rowCount; row++) {
        ints[row] = values.applyAsInt(row);
      }
      return new Ints(ints);
    }
    limits.reserveBytes((long) rowCount * Character.BYTES);
    if (maxValue > Byte.MAX_VALUE) {
      char[] chars = new char[rowCount];
      for (int row = 0; row < rowCount; row++) {
        chars[row] = (char) values.applyAsInt(row);
      }
      return new Chars(chars);
    }
    byte[] bytes = new byte[rowCount];
    for (int row = 0; row < rowCount; row++) {
      bytes[row] = (byte) values.applyAsInt(row);
    }
    return new Bytes(bytes);
  }

  record Bytes(byte[] values) implements NarrowColumn {
    @Override
    public void gatherRows(int[] rows, int rowCount, int[] output) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[rows[row]];
      }
    }
  }

  record Chars(char[] values) implements NarrowColumn {
    @Override
    public void gatherRows(int[] rows, int rowCount, int[] output) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[rows[row]];
      }
    }
  }

  record Ints(int[] values) implements NarrowColumn {
    @Override
    public void gatherRows(int[] rows, int rowCount, int[] output) {
      Chunks.gatherInts(values, rows, rowCount, output);
    }
  }
}
