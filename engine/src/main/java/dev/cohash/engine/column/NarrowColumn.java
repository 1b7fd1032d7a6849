package dev.cohash.engine.column;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a column in one, two or four bytes per row, so that random access to a large dimension
 * touches few cache lines. A row's code is its value minus {@code min}, or its entry of {@code
 * dictionary}.
 */
public record NarrowColumn(
    NarrowCodes codes, long min, long max, boolean hasNulls, @Nullable TextDictionary dictionary) {

  /** Returns whether the values in {@code [min, max]} have codes. */
  public static boolean canSpan(long min, long max) {
    return Offsets.canSpan(min, max) && max - min < Integer.MAX_VALUE;
  }

  /**
   * Returns the narrow form of {@code rowCount} rows of {@code column}, or null if it has none.
   *
   * @param targetRows the row of the result for each row, or null if they are the same
   */
  public static @Nullable NarrowColumn narrowColumn(
      Vector column,
      int rowCount,
      int @Nullable [] targetRows,
      int targetRowCount,
      ArrayAllocator allocator) {
    TextDictionary dictionary = column instanceof TextVector text ? text.dictionary() : null;
    LongVector longs =
        column instanceof LongVector vector ? LongValues.tightenBounds(vector, rowCount) : null;
    if (dictionary == null && (longs == null || !canSpan(longs.min(), longs.max()))) {
      return null;
    }
    long min = longs == null ? 0 : longs.min();
    long max = longs == null ? ((TextVector) column).dictionary().getEntryCount() : longs.max();
    NarrowCodes codes = NarrowCodes.createCodes(targetRowCount, max - min, allocator);
    int[] buffer = new int[Math.min(CHUNK_SIZE, rowCount)];
    GatherBuffer rangeBuffer = new GatherBuffer();
    for (int start = 0; start < rowCount; start += CHUNK_SIZE) {
      int count = Math.min(CHUNK_SIZE, rowCount - start);
      encodeRows(rangeBuffer.copyRange(column, start, count), min, count, buffer);
      codes.setCodes(buffer, count, targetRows, start);
    }
    return new NarrowColumn(codes, min, max, column.nulls() != null, dictionary);
  }

  /** Writes the code of each row of a chunk of longs or text. */
  public static void encodeRows(Vector chunk, long min, int rowCount, int[] output) {
    if (chunk instanceof TextVector text) {
      System.arraycopy(text.codes(), 0, output, 0, rowCount);
    } else {
      long[] values = ((LongVector) chunk).values();
      for (int row = 0; row < rowCount; row++) {
        output[row] = (int) (values[row] - min);
      }
    }
    if (chunk.nulls() != null) {
      Kernels.getCurrent()
          .replaceFlagged(output, chunk.nulls(), NarrowCodes.NULL_CODE, rowCount, output);
    }
  }
}
