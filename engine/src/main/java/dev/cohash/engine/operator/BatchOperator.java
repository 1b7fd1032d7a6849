package dev.cohash.engine.operator;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowAppender;
import java.util.List;
import java.util.function.Supplier;

/** Iterates over materialized rows: constants, or the result of a blocking operation. */
public final class BatchOperator implements Operator {
  /** Rows whose columns may be computed on first use. */
  public record Rows(ColumnSource columns, int rowCount) {
    public static Rows wrapBatch(Batch batch) {
      return new Rows(batch.columns()::get, batch.rowCount());
    }
  }

  private final Supplier<Rows> producer;
  private final ExecutionLimits limits;
  private final GatheredColumns columns;
  private final int[] rows = new int[CHUNK_SIZE];
  private ColumnSource source = this;
  private int totalRowCount;
  private int chunkStart;
  private int chunkEnd;
  private boolean isRange;

  /** {@code producer} is called each time that the cursor is opened. */
  public BatchOperator(List<DataType> types, Supplier<Rows> producer, ExecutionLimits limits) {
    this.producer = producer;
    this.limits = limits;
    columns = new GatheredColumns(types);
  }

  /** Runs {@code input} and returns its rows, which replace those in {@code buffer}. */
  public static Batch collectRows(Operator input, RowAppender buffer) {
    buffer.clearRows();
    input.openCursor();
    for (int rowCount = input.nextChunk(); rowCount > 0; rowCount = input.nextChunk()) {
      buffer.appendRows(input, rowCount);
    }
    return buffer.getBatch();
  }

  @Override
  public void openCursor() {
    Rows produced = producer.get();
    source = produced.columns();
    totalRowCount = produced.rowCount();
    chunkEnd = 0;
  }

  @Override
  public int nextChunk() {
    limits.checkCancellation();
    Checkpoints.passCheckpoint();
    int rowCount = Math.min(CHUNK_SIZE, totalRowCount - chunkEnd);
    chunkStart = chunkEnd;
    chunkEnd += rowCount;
    isRange = true;
    columns.bindRange(source, chunkStart, rowCount);
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return columns.getColumn(columnIndex);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    if (isRange) {
      Chunks.fillSequence(chunkStart, chunkEnd - chunkStart, rows);
      isRange = false;
    }
    Chunks.gatherInts(rows, selection, rowCount, rows);
    columns.bindRows(source, rows, rowCount);
  }
}
