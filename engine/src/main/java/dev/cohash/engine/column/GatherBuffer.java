package dev.cohash.engine.column;

import static dev.cohash.engine.column.NarrowCodes.NULL_CODE;

import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies chosen rows of a vector into reused arrays. A result is valid until the next call. */
public final class GatherBuffer {
  private static final int MIN_CAPACITY = 32;

  /** Narrowing a source row pays if it is gathered this many times on average. */
  private static final int MIN_REPETITION_COUNT = 2;

  private long[] longs = {};
  private double[] doubles = {};
  private int[] codes = {};
  private @Nullable Object[] objects = {};
  private boolean[] nulls = {};
  private int[] scratch = {};
  private int[] dictionaryCodes = {};

  /** Returns {@code source[rows[i]]} for each {@code i} below {@code rowCount}. */
  public Vector gatherRows(Vector source, int[] rows, int rowCount) {
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls == null) {
      return gatherValues(source, rows, rowCount, null);
    }
    Vector repeated =
        source instanceof LongVector longs ? gatherRepeatedRows(longs, rows, rowCount) : null;
    if (repeated != null) {
      return repeated;
    }
    boolean[] output = reserveNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      output[row] = sourceNulls[rows[row]];
    }
    return gatherValues(source, rows, rowCount, findNulls(output, rowCount));
  }

  /**
   * Gathers values and NULL flags together, as offsets in which NULL is negative. Returns null
   * unless the source rows are few enough to be narrowed first, as the parents of a chunk are.
   */
  private @Nullable Vector gatherRepeatedRows(LongVector source, int[] rows, int rowCount) {
    int maxSourceCount = rowCount / MIN_REPETITION_COUNT;
    if (rowCount < MIN_CAPACITY
        || rowCount > Chunks.CHUNK_SIZE
        || rows[rowCount - 1] >= maxSourceCount
        || !Offsets.canSpan(source.min(), source.max())) {
      return null;
    }
    Kernels kernels = Kernels.getCurrent();
    int sourceCount = (int) kernels.computeIntBounds(rows, rowCount).max() + 1;
    if (sourceCount > maxSourceCount) {
      return null;
    }
    int[] sourceOffsets = reserveScratch(rowCount);
    int[] offsets = reserveCodes(rowCount);
    kernels.computeOffsets(
        source.values(),
        source.nulls(),
        source.min(),
        source.max(),
        -1,
        sourceCount,
        sourceOffsets);
    kernels.gatherInts(sourceOffsets, rows, rowCount, offsets);
    int nullCount = kernels.flagInts(offsets, -1, -1, rowCount, reserveNulls(rowCount));
    kernels.widenInts(offsets, source.min(), rowCount, reserveLongs(rowCount));
    return new LongVector(longs, nullCount == 0 ? null : nulls, source.min(), source.max());
  }

  /** Returns the selected rows of {@code source}. */
  public Vector compactRows(Vector source, RowSelection rows) {
    if (!rows.compactsByFlags() || source instanceof ObjectVector) {
      return gatherRows(source, rows.getPositions(), rows.getRowCount());
    }
    Kernels kernels = Kernels.getCurrent();
    boolean[] flags = rows.getFlags();
    int count = rows.getWholeRowCount();
    boolean[] outputNulls = null;
    if (source.nulls() != null) {
      kernels.compactBooleans(source.nulls(), flags, count, reserveNulls(count));
      outputNulls = findNulls(nulls, rows.getRowCount());
    }
    if (source instanceof LongVector vector) {
      kernels.compactLongs(vector.values(), flags, count, reserveLongs(count));
      return new LongVector(longs, outputNulls, vector.min(), vector.max());
    }
    if (source instanceof TextVector vector) {
      kernels.compactInts(vector.codes(), flags, count, reserveCodes(count));
      return new TextVector(codes, outputNulls, vector.dictionary());
    }
    kernels.compactDoubles(((DoubleVector) source).values(), flags, count, reserveDoubles(count));
    return new DoubleVector(doubles, outputNulls);
  }

  /**
   * Like {@link #gatherRows}, but {@link Chunks#NO_ROW} yields NULL. {@code source} must have at
   * least one row.
   */
  public Vector gatherOptionalRows(Vector source, int[] rows, int rowCount) {
    int[] clampedRows = reserveScratch(rowCount);
    boolean[] sourceNulls = source.nulls();
    boolean[] output = reserveNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      clampedRows[row] = Math.max(rows[row], 0);
    }
    var _ = Kernels.getCurrent().flagInts(rows, Chunks.NO_ROW, Chunks.NO_ROW, rowCount, output);
    for (int row = 0; sourceNulls != null && row < rowCount; row++) {
      output[row] |= sourceNulls[clampedRows[row]];
    }
    return gatherValues(source, clampedRows, rowCount, output);
  }

  /** Like {@link #gatherOptionalRows}, and as fast as {@link #gatherRows} if all rows exist. */
  public Vector gatherAnyRows(Vector source, int[] rows, int rowCount) {
    return Kernels.getCurrent().combineBits(rows, rowCount) < 0
        ? gatherOptionalRows(source, rows, rowCount)
        : gatherRows(source, rows, rowCount);
  }

  /** Returns {@code rows} of a column of longs without NULLs. */
  Offsets gatherOffsets(NarrowColumn source, int[] rows, int rowCount) {
    source.codes().gatherCodes(rows, rowCount, reserveCodes(rowCount));
    return new Offsets(codes, source.min(), source.max());
  }

  /** {@code rows} may have {@link Chunks#NO_ROW} only if they {@code areOptional}. */
  Vector gatherRows(NarrowColumn source, int[] rows, boolean areOptional, int rowCount) {
    Kernels kernels = Kernels.getCurrent();
    source.codes().gatherCodes(rows, rowCount, reserveCodes(rowCount));
    boolean hasNulls =
        (areOptional || source.hasNulls())
            && kernels.flagInts(codes, NULL_CODE, NULL_CODE, rowCount, reserveNulls(rowCount)) > 0;
    if (hasNulls) {
      kernels.replaceFlagged(codes, nulls, 0, rowCount, codes);
    }
    if (source.dictionary() != null) {
      return new TextVector(codes, hasNulls ? nulls : null, source.dictionary());
    }
    kernels.widenInts(codes, source.min(), rowCount, reserveLongs(rowCount));
    return new LongVector(longs, hasNulls ? nulls : null, source.min(), source.max());
  }

  /** Leaves the results of the other methods valid. */
  Codes gatherCodes(Codes source, int[] rows, int rowCount) {
    if (dictionaryCodes.length < rowCount) {
      dictionaryCodes = new int[getCapacity(rowCount)];
    }
    Chunks.gatherInts(source.values(), rows, rowCount, dictionaryCodes);
    return new Codes(dictionaryCodes, source.dictionary());
  }

  public Offsets gatherOffsets(Offsets source, int[] rows, int rowCount) {
    Chunks.gatherInts(source.values(), rows, rowCount, reserveCodes(rowCount));
    return new Offsets(codes, source.min(), source.max());
  }

  public Vector widenOffsets(Offsets offsets, int rowCount) {
    Kernels.getCurrent()
        .widenInts(offsets.values(), offsets.min(), rowCount, reserveLongs(rowCount));
    return new LongVector(longs, null, offsets.min(), offsets.max());
  }

  /**
   * Returns {@code rowCount} rows that are NULL, except that row {@code targetRows[i]} is row
   * {@code sourceRows[i]} of {@code source}.
   */
  public LongVector scatterRows(
      LongVector source, int[] sourceRows, int[] targetRows, int valueCount, int rowCount) {
    long[] values = reserveLongs(rowCount);
    boolean[] output = reserveNulls(rowCount);
    Arrays.fill(output, 0, rowCount, true);
    for (int index = 0; index < valueCount; index++) {
      values[targetRows[index]] = source.values()[sourceRows[index]];
      output[targetRows[index]] = source.isNull(sourceRows[index]);
    }
    return new LongVector(values, output, source.min(), source.max());
  }

  /** Returns rows {@code [start, start + rowCount)} of {@code source}. */
  public Vector copyRange(Vector source, int start, int rowCount) {
    if (start == 0) {
      return source;
    }
    boolean[] outputNulls = null;
    if (source.nulls() != null) {
      outputNulls = reserveNulls(rowCount);
      System.arraycopy(source.nulls(), start, outputNulls, 0, rowCount);
    }
    return switch (source) {
      case LongVector vector -> {
        System.arraycopy(vector.values(), start, reserveLongs(rowCount), 0, rowCount);
        yield new LongVector(longs, outputNulls, vector.min(), vector.max());
      }
      case DoubleVector vector -> {
        System.arraycopy(vector.values(), start, reserveDoubles(rowCount), 0, rowCount);
        yield new DoubleVector(doubles, outputNulls);
      }
      case TextVector vector -> {
        System.arraycopy(vector.codes(), start, reserveCodes(rowCount), 0, rowCount);
        yield new TextVector(codes, outputNulls, vector.dictionary());
      }
      case ObjectVector vector -> {
        System.arraycopy(vector.values(), start, reserveObjects(rowCount), 0, rowCount);
        yield new ObjectVector(objects, outputNulls);
      }
    };
  }

  /** Returns {@code rowCount} copies of {@code value}. */
  public Vector repeatLong(long value, int rowCount) {
    Arrays.fill(reserveLongs(rowCount), 0, rowCount, value);
    return new LongVector(longs, null, value, value);
  }

  public Vector repeatDouble(double value, int rowCount) {
    Arrays.fill(reserveDoubles(rowCount), 0, rowCount, value);
    return new DoubleVector(doubles, null);
  }

  private Vector gatherValues(
      Vector source, int[] rows, int rowCount, boolean @Nullable [] outputNulls) {
    return switch (source) {
      case LongVector vector -> {
        if (vector.min() == vector.max()) {
          Arrays.fill(reserveLongs(rowCount), 0, rowCount, vector.min());
        } else {
          Kernels.getCurrent().gatherLongs(vector.values(), rows, rowCount, reserveLongs(rowCount));
        }
        yield new LongVector(longs, outputNulls, vector.min(), vector.max());
      }
      case DoubleVector vector -> {
        gatherDoubles(vector.values(), rows, rowCount, reserveDoubles(rowCount));
        yield new DoubleVector(doubles, outputNulls);
      }
      case TextVector vector -> {
        Chunks.gatherInts(vector.codes(), rows, rowCount, reserveCodes(rowCount));
        yield new TextVector(codes, outputNulls, vector.dictionary());
      }
      case ObjectVector vector -> {
        @Nullable Object[] output = reserveObjects(rowCount);
        for (int row = 0; row < rowCount; row++) {
          output[row] = vector.values()[rows[row]];
        }
        yield new ObjectVector(output, outputNulls);
      }
    };
  }

  /** Returns {@code flags}, or null if none of the first {@code rowCount} is set. */
  private static boolean @Nullable [] findNulls(boolean[] flags, int rowCount) {
    // Comparing the array with itself, shifted by a row, is vectorized and stops early.
    return rowCount == 0 || (!flags[0] && Arrays.equals(flags, 0, rowCount - 1, flags, 1, rowCount))
        ? null
        : flags;
  }

  private static void gatherDoubles(double[] values, int[] rows, int rowCount, double[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[rows[row]];
    }
  }

  private static int getCapacity(int rowCount) {
    QueryComputation.checkHeap();
    return Math.max(rowCount, Math.clamp(4L * rowCount, MIN_CAPACITY, Chunks.CHUNK_SIZE));
  }

  private long[] reserveLongs(int rowCount) {
    if (longs.length < rowCount) {
      longs = new long[getCapacity(rowCount)];
    }
    return longs;
  }

  private double[] reserveDoubles(int rowCount) {
    if (doubles.length < rowCount) {
      doubles = new double[getCapacity(rowCount)];
    }
    return doubles;
  }

  private int[] reserveScratch(int rowCount) {
    if (scratch.length < rowCount) {
      scratch = new int[getCapacity(rowCount)];
    }
    return scratch;
  }

  private int[] reserveCodes(int rowCount) {
    if (codes.length < rowCount) {
      codes = new int[getCapacity(rowCount)];
    }
    return codes;
  }

  private @Nullable Object[] reserveObjects(int rowCount) {
    if (objects.length < rowCount) {
      objects = new Object[getCapacity(rowCount)];
    }
    return objects;
  }

  private boolean[] reserveNulls(int rowCount) {
    if (nulls.length < rowCount) {
      nulls = new boolean[getCapacity(rowCount)];
    }
    return nulls;
  }
}
