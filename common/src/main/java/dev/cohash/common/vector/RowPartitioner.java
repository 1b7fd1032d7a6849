package dev.cohash.common.vector;

import dev.cohash.common.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides rows into pieces, and keeps their order in each. It reads a column once and scatters it;
 * gathering piece by piece would load each cache line once for each of its values.
 */
public final class RowPartitioner {
  private final int[] piecesByRow;
  private final int[] positionsByRow;
  private final int[] pieceSizes;

  public RowPartitioner(int[] piecesByRow, int pieceCount) {
    this.piecesByRow = piecesByRow;
    pieceSizes = new int[pieceCount];
    positionsByRow = new int[piecesByRow.length];
    for (int row = 0; row < piecesByRow.length; row++) {
      positionsByRow[row] = pieceSizes[piecesByRow[row]]++;
    }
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
    long[][] pieces = Arrays.stream(pieceSizes).mapToObj(long[]::new).toArray(long[][]::new);
    for (int row = 0; row < piecesByRow.length; row++) {
      pieces[piecesByRow[row]][positionsByRow[row]] = values[row];
    }
    return pieces;
  }

  private double[][] scatterDoubles(double[] values) {
    double[][] pieces = Arrays.stream(pieceSizes).mapToObj(double[]::new).toArray(double[][]::new);
    for (int row = 0; row < piecesByRow.length; row++) {
      pieces[piecesByRow[row]][positionsByRow[row]] = values[row];
    }
    return pieces;
  }

  private boolean @Nullable [][] scatterNulls(boolean @Nullable [] nulls) {
    if (nulls == null) {
      return null;
    }
    boolean[][] pieces =
        Arrays.stream(pieceSizes).mapToObj(boolean[]::new).toArray(boolean[][]::new);
    for (int row = 0; row < piecesByRow.length; row++) {
      if (nulls[row]) {
        pieces[piecesByRow[row]][positionsByRow[row]] = true;
      }
    }
    return pieces;
  }
}
