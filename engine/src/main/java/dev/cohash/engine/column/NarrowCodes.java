package dev.cohash.engine.column;

import dev.cohash.common.memory.ArrayAllocator;
import org.jspecify.annotations.Nullable;

/**
 * A code for each row, in the fewest bytes. Both the row and its code are stored plus one, so a row
 * that was never set, and {@link Chunks#NO_ROW}, have {@link #NULL_CODE} without a branch.
 */
public sealed interface NarrowCodes {
  int NULL_CODE = -1;

  /** Writes the code of each of {@code rows}. */
  void gatherCodes(int[] rows, int rowCount, int[] output);

  /**
   * Sets the code of row {@code targetRows[start + i]}, or without {@code targetRows} of row {@code
   * start + i}, to {@code codes[i]}.
   */
  void setCodes(int[] codes, int count, int @Nullable [] targetRows, int start);

  /** Returns the size of the result of {@link #createCodes}. */
  static long countBytes(int rowCount, long maxCode) {
    return (rowCount + 1L) * (maxCode < 0xff ? 1 : maxCode < 0xffff ? 2 : 4);
  }

  /** Returns NULLs, which may be replaced by codes up to {@code maxCode}. */
  static NarrowCodes createCodes(int rowCount, long maxCode, ArrayAllocator allocator) {
    allocator.reserveBytes(countBytes(rowCount, maxCode));
    return switch ((int) countBytes(0, maxCode)) {
      case Byte.BYTES -> new Bytes(new byte[rowCount + 1]);
      case Character.BYTES -> new Chars(new char[rowCount + 1]);
      default -> new Ints(new int[rowCount + 1]);
    };
  }

  private static int getIndex(int @Nullable [] targetRows, int position) {
    return (targetRows == null ? position : targetRows[position]) + 1;
  }

  record Bytes(byte[] values) implements NarrowCodes {
    @Override
    public void gatherCodes(int[] rows, int rowCount, int[] output) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = (values[rows[row] + 1] & 0xff) - 1;
      }
    }

    @Override
    public void setCodes(int[] codes, int count, int @Nullable [] targetRows, int start) {
      for (int row = 0; row < count; row++) {
        values[getIndex(targetRows, start + row)] = (byte) (codes[row] + 1);
      }
    }
  }

  record Chars(char[] values) implements NarrowCodes {
    @Override
    public void gatherCodes(int[] rows, int rowCount, int[] output) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[rows[row] + 1] - 1;
      }
    }

    @Override
    public void setCodes(int[] codes, int count, int @Nullable [] targetRows, int start) {
      for (int row = 0; row < count; row++) {
        values[getIndex(targetRows, start + row)] = (char) (codes[row] + 1);
      }
    }
  }

  record Ints(int[] values) implements NarrowCodes {
    @Override
    public void gatherCodes(int[] rows, int rowCount, int[] output) {
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[rows[row] + 1] - 1;
      }
    }

    @Override
    public void setCodes(int[] codes, int count, int @Nullable [] targetRows, int start) {
      for (int row = 0; row < count; row++) {
        values[getIndex(targetRows, start + row)] = codes[row] + 1;
      }
    }
  }
}
