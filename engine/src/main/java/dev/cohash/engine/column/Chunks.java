package dev.cohash.engine.column;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The unit of vectorized work, and kernels over row indexes. */
public final class Chunks {
  /** The maximum row count of a chunk; see journal/generated-loops.md for other sizes. */
  public static final int CHUNK_SIZE = 8192;

  /** In an array of row indexes: no row. */
  public static final int NO_ROW = -1;

  private static final int[] SEQUENCE = IntStream.range(0, CHUNK_SIZE).toArray();

  private static final boolean[] ALL_NULLS = new boolean[CHUNK_SIZE];

  private static final Vector NULL_LONGS = createNullChunk(DataType.BIGINT);
  private static final Vector NULL_DOUBLES = createNullChunk(DataType.DOUBLE);
  private static final Vector NULL_TEXT = createNullChunk(DataType.TEXT);
  private static final Vector NULL_OBJECTS = createNullChunk(DataType.NUMERIC);

  static {
    Arrays.fill(ALL_NULLS, true);
  }

  private Chunks() {}

  /** Returns whether {@code vector} is a chunk of NULLs, as a CASE yields where no row matches. */
  public static boolean areAllNull(Vector vector, int rowCount) {
    return vector.nulls() != null
        && rowCount <= CHUNK_SIZE
        && Arrays.equals(vector.nulls(), 0, rowCount, ALL_NULLS, 0, rowCount);
  }

  /** Returns a chunk of NULLs, which all executions share. */
  public static Vector getNullChunk(DataType type) {
    if (type.hasLongEncoding()) {
      return NULL_LONGS;
    }
    if (type.kind().isFloatingPoint()) {
      return NULL_DOUBLES;
    }
    return type.kind().isText() ? NULL_TEXT : NULL_OBJECTS;
  }

  /** Sets {@code output[i] = start + i} for at most {@link #CHUNK_SIZE} rows. */
  public static void fillSequence(int start, int rowCount, int[] output) {
    addToInts(SEQUENCE, start, rowCount, output);
  }

  public static void addToInts(int[] values, int addend, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[row] + addend;
    }
  }

  /** Writes for each of {@code rowCount} left rows its right row, or {@link #NO_ROW}. */
  public static void scatterMatches(
      int[] leftRows, int[] rightRows, int matchCount, int rowCount, int[] output) {
    if (matchCount == rowCount) {
      System.arraycopy(rightRows, 0, output, 0, rowCount);
      return;
    }
    Arrays.fill(output, 0, rowCount, NO_ROW);
    for (int index = 0; index < matchCount; index++) {
      output[leftRows[index]] = rightRows[index];
    }
  }

  /**
   * Sets {@code output[i] = values[indexes[i]]}. {@code output} may be {@code indexes}, or {@code
   * values} if the indexes ascend.
   */
  public static void gatherInts(int[] values, int[] indexes, int rowCount, int[] output) {
    Kernels.getCurrent().gatherInts(values, indexes, rowCount, output);
  }

  /** Selects the rows whose match is {@link #NO_ROW}, and returns their count. */
  public static int selectUnmatchedRows(int[] matches, int rowCount, int[] selection) {
    return Kernels.getCurrent().selectNegative(matches, rowCount, selection);
  }

  private static Vector createNullChunk(DataType type) {
    VectorBuilder builder = new VectorBuilder(type);
    for (int row = 0; row < CHUNK_SIZE; row++) {
      builder.appendNull();
    }
    return builder.build();
  }
}
