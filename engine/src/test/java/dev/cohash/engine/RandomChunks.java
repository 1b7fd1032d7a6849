package dev.cohash.engine;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Returns rows in chunks of random sizes and forms: with tight, loose or no bounds, as offsets or
 * not, with arbitrary values in NULL rows, and with NULL flags of which none is set.
 */
public final class RandomChunks implements Operator {
  private final List<DataType> types;
  private final SplittableRandom random;
  private List<List<@Nullable Object>> rows = List.of();
  private Batch chunk;
  private int nextRow;
  private int maxChunkSize;

  public RandomChunks(List<DataType> types, SplittableRandom random) {
    this.types = types;
    this.random = random;
    chunk = Batch.fromRows(types, rows);
  }

  /** Replaces the rows, from the next call of {@link #openCursor} on. */
  public void setRows(List<List<@Nullable Object>> newRows) {
    rows = newRows;
  }

  @Override
  public void openCursor() {
    nextRow = 0;
    maxChunkSize = random.nextBoolean() ? Chunks.CHUNK_SIZE : 1 + random.nextInt(500);
  }

  @Override
  public int nextChunk() {
    int size = random.nextBoolean() ? maxChunkSize : 1 + random.nextInt(maxChunkSize);
    int rowCount = Math.min(size, rows.size() - nextRow);
    bindChunk(Batch.fromRows(types, rows.subList(nextRow, nextRow + rowCount)));
    nextRow += rowCount;
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return chunk.columns().get(columnIndex);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return getColumn(columnIndex) instanceof LongVector longs
            && longs.nulls() == null
            && Offsets.canSpan(longs.min(), longs.max())
            && (nextRow + columnIndex) % 4 != 0
        ? Offsets.narrowValues(longs, chunk.rowCount(), new int[chunk.rowCount()])
        : null;
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    bindChunk(chunk.selectRows(Arrays.copyOf(selection, rowCount)));
  }

  private void bindChunk(Batch batch) {
    chunk =
        new Batch(
            types,
            batch.columns().stream()
                .map(
                    column ->
                        column instanceof LongVector longs
                            ? varyForm(longs, batch.rowCount())
                            : column)
                .toList(),
            batch.rowCount());
  }

  private Vector varyForm(LongVector column, int rowCount) {
    LongVector tight = LongValues.tightenBounds(column, rowCount);
    long[] values = column.values().clone();
    for (int row = 0; row < rowCount; row++) {
      values[row] = column.isNull(row) ? random.nextLong() : values[row];
    }
    boolean[] nulls =
        column.nulls() == null && random.nextInt(8) == 0 ? new boolean[rowCount] : column.nulls();
    if (tight.min() > tight.max() || random.nextInt(8) == 0) {
      return new LongVector(values, nulls);
    }
    int margin = random.nextBoolean() ? 0 : random.nextInt(40);
    return new LongVector(
        values,
        nulls,
        Math.min(tight.min(), tight.min() - margin),
        Math.max(tight.max(), tight.max() + margin));
  }
}
