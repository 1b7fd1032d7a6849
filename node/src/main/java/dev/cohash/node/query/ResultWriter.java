package dev.cohash.node.query;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import java.util.List;

/** Receives the rows of one execution. */
interface ResultWriter extends ChunkConsumer {
  /** Returns the result of the execution, after its last chunk. */
  Batch finishWriter();

  /** Returns a writer whose result is all its rows. */
  static ResultWriter createBatchWriter(List<DataType> types, ExecutionLimits limits) {
    RowAppender rows = new RowAppender(types, limits);
    return new ResultWriter() {
      @Override
      public void consumeChunk(ColumnSource columns, int rowCount) {
        rows.appendRows(columns, rowCount);
      }

      @Override
      public Batch finishWriter() {
        return rows.getBatch();
      }
    };
  }
}
