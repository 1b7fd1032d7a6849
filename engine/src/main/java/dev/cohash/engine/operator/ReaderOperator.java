package dev.cohash.engine.operator;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatheredColumns;
import java.util.List;
import java.util.function.Supplier;

/** Iterates over the chunks of a {@link ChunkReader}. */
public final class ReaderOperator implements Operator {
  private final Supplier<ChunkReader> readerFactory;
  private final GatheredColumns retainedColumns;
  private final int[] rows = new int[Chunks.CHUNK_SIZE];
  private ChunkReader reader = () -> null;
  private List<Vector> columns = List.of();
  private boolean isWholeChunk;

  /** {@code readerFactory} is called each time that the cursor is opened. */
  public ReaderOperator(List<DataType> types, Supplier<ChunkReader> readerFactory) {
    this.readerFactory = readerFactory;
    retainedColumns = new GatheredColumns(types);
  }

  @Override
  public void openCursor() {
    reader = readerFactory.get();
  }

  @Override
  public int nextChunk() {
    Batch chunk = reader.readChunk();
    columns = chunk == null ? List.of() : chunk.columns();
    isWholeChunk = true;
    return chunk == null ? 0 : chunk.rowCount();
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return isWholeChunk ? columns.get(columnIndex) : retainedColumns.getColumn(columnIndex);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    if (isWholeChunk) {
      System.arraycopy(selection, 0, rows, 0, rowCount);
    } else {
      Chunks.gatherInts(rows, selection, rowCount, rows);
    }
    isWholeChunk = false;
    retainedColumns.bindRows(columns::get, rows, rowCount);
  }
}
