package dev.cohash.common.vector;

import dev.cohash.common.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides rows into pieces, and keeps their order in each. It sorts one block of a column at a time
 * in the cache, and appends a run to each piece. Scattering single values to a thousand pieces
 * would miss the cache on most writes.
 */
public final class RowPartitioner {
  private static final int MIN_BLOCK_SIZE = 1 << 14;

  /** A block has at least this many rows for each piece, so that a run fills some cache lines. */
  private static final int MIN_MEAN_RUN_LENGTH = 32;

  /** Writes rows {@code [start, end)} of a column to their positions in the sorted block. */
  @FunctionalInterface
  private interface BlockSorter<A> {
    void sortBlock(int start, int end, A block);
  }

  private final int[] piecesByRow;
  private final int[] pieceSizes;
  private final int blockSize;

  /** The position of each row in its block, once that is sorted by piece. */
  private final int[] positionsByRow;

  /** By block and piece: the end of the piece's run in the sorted block. */
  private final int[][] runEnds;

  public RowPartitioner(int[] piecesByRow, int pieceCount) {
    this.piecesByRow = piecesByRow;
    pieceSizes = new int[pieceCount];
    blockSize = Math.max(MIN_BLOCK_SIZE, Math.multiplyExact(MIN_MEAN_RUN_LENGTH, pieceCount));
    positionsByRow = new int[piecesByRow.length];
    runEnds = new int[Math.ceilDiv(piecesByRow.length, blockSize)][];
    Arrays.setAll(runEnds, this::assignPositions);
  }

  /** Fills {@link #positionsByRow} for one block, and returns the ends of its runs. */
  private int[] assignPositions(int blockIndex) {
    int start = blockIndex * blockSize;
    int end = getBlockEnd(start);
    int[] nextPositions = new int[pieceSizes.length];
    for (int row = start; row < end; row++) {
      nextPositions[piecesByRow[row]]++;
    }
    for (int piece = 0, position = 0; piece < pieceSizes.length; piece++) {
      int runLength = nextPositions[piece];
      pieceSizes[piece] += runLength;
      nextPositions[piece] = position;
      position += runLength;
    }
    for (int row = start; row < end; row++) {
      positionsByRow[row] = nextPositions[piecesByRow[row]]++;
    }
    return nextPositions;
  }

  private int getBlockEnd(int start) {
    return start + Math.min(blockSize, piecesByRow.length - start);
  }

  public List<Batch> partitionRows(Batch rows) {
    List<Vector[]> columns =
        IntStream.range(0, rows.types().size())
            .mapToObj(index -> partitionColumn(rows.columns().get(index), rows.types().get(index)))
            .toList();
    return IntStream.range(0, pieceSizes.length)
        .mapToObj(
            piece ->
                new Batch(
                    rows.types(),
                    columns.stream().map(pieces -> pieces[piece]).toList(),
                    pieceSizes[piece]))
        .toList();
  }

  private Vector[] partitionColumn(Vector column, DataType type) {
    Vector[] pieces = new Vector[pieceSizes.length];
    switch (column) {
      case LongVector longs -> {
        long[][] values = scatterLongs(longs.values());
        boolean[][] nulls = scatterNulls(longs.nulls());
        Arrays.setAll(
            pieces,
            piece ->
                new LongVector(
                    values[piece], nulls == null ? null : nulls[piece], longs.min(), longs.max()));
      }
      case DoubleVector doubles -> {
        double[][] values = scatterDoubles(doubles.values());
        boolean[][] nulls = scatterNulls(doubles.nulls());
        Arrays.setAll(
            pieces, piece -> new DoubleVector(values[piece], nulls == null ? null : nulls[piece]));
      }
      case TextVector _, ObjectVector _ -> {
        VectorBuilder[] builders = new VectorBuilder[pieces.length];
        Arrays.setAll(builders, _ -> new VectorBuilder(type));
        for (int row = 0; row < piecesByRow.length; row++) {
          builders[piecesByRow[row]].appendRow(column, row);
        }
        Arrays.setAll(pieces, piece -> builders[piece].build());
      }
    }
    return pieces;
  }

  private long[][] scatterLongs(long[] values) {
    return scatterValues(
        new long[pieceSizes.length][],
        long[]::new,
        (start, end, block) -> {
          for (int row = start; row < end; row++) {
            block[positionsByRow[row]] = values[row];
          }
        });
  }

  private double[][] scatterDoubles(double[] values) {
    return scatterValues(
        new double[pieceSizes.length][],
        double[]::new,
        (start, end, block) -> {
          for (int row = start; row < end; row++) {
            block[positionsByRow[row]] = values[row];
          }
        });
  }

  private boolean[][] scatterBooleans(boolean[] values) {
    return scatterValues(
        new boolean[pieceSizes.length][],
        boolean[]::new,
        (start, end, block) -> {
          for (int row = start; row < end; row++) {
            block[positionsByRow[row]] = values[row];
          }
        });
  }

  private boolean @Nullable [][] scatterNulls(boolean @Nullable [] nulls) {
    return nulls == null ? null : scatterBooleans(nulls);
  }

  /** Fills and returns {@code pieces}. {@code A} is an array of primitives. */
  private <A> A[] scatterValues(A[] pieces, IntFunction<A> arrayFactory, BlockSorter<A> sorter) {
    Arrays.setAll(pieces, piece -> arrayFactory.apply(pieceSizes[piece]));
    A block = arrayFactory.apply(getBlockEnd(0));
    int[] filledCounts = new int[pieces.length];
    for (int blockIndex = 0; blockIndex < runEnds.length; blockIndex++) {
      int start = blockIndex * blockSize;
      sorter.sortBlock(start, getBlockEnd(start), block);
      int[] ends = runEnds[blockIndex];
      for (int piece = 0, runStart = 0; piece < pieces.length; runStart = ends[piece++]) {
        int runLength = ends[piece] - runStart;
        System.arraycopy(block, runStart, pieces[piece], filledCounts[piece], runLength);
        filledCounts[piece] += runLength;
      }
    }
    return pieces;
  }
}
