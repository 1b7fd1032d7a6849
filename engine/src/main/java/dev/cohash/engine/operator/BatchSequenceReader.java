package dev.cohash.engine.operator;

import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads batches of any size in chunks, with the same buffers. All have the same column types. */
public final class BatchSequenceReader implements ChunkReader {
  private final ExecutionLimits limits;
  private Iterator<Batch> batches = Collections.emptyIterator();
  private Batch batch = new Batch(List.of(), List.of(), 0);
  private @Nullable BatchOperator chunks;

  public BatchSequenceReader(ExecutionLimits limits) {
    this.limits = limits;
  }

  /** Starts to read {@code newBatches}, after the end of the previous ones, and returns this. */
  public ChunkReader openBatches(List<Batch> newBatches) {
    batches = newBatches.iterator();
    return this;
  }

  @Override
  public @Nullable Batch readChunk() {
    while (true) {
      int rowCount = chunks == null ? 0 : chunks.nextChunk();
      if (chunks != null && rowCount > 0) {
        return chunks.toBatch(batch.types(), rowCount);
      }
      if (!batches.hasNext()) {
        return null;
      }
      batch = batches.next();
      if (chunks == null) {
        chunks =
            new BatchOperator(batch.types(), () -> BatchOperator.Rows.wrapBatch(batch), limits);
      }
      chunks.openCursor();
    }
  }
}
